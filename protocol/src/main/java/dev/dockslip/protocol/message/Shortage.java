package dev.dockslip.protocol.message;

/** What a node can run out of, so that its partitions refuse external input. */
public enum Shortage {
  /** The free space is below {@code limits.min-free-disk}. */
  DISK_SPACE,
  /** The index of the stored rows has reached {@code limits.row-index}. */
  ROW_INDEX_MEMORY
}
