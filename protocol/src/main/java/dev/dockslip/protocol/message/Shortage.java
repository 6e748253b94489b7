package dev.dockslip.protocol.message;

/** What a node can run out of, so that its partitions refuse work. The ordinal is sent. */
public enum Shortage {
  /** The free space is below {@code limits.min-free-disk}. */
  DISK_SPACE,
  /** The index of the stored rows has reached {@code limits.row-index}. */
  ROW_INDEX_MEMORY,
  /** Most of the space below {@code limits.min-free-disk} is used too. */
  DISK_RESERVE,
  /** The index has reached twice {@code limits.row-index}. */
  ROW_INDEX_RESERVE
}
