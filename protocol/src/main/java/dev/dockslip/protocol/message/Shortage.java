package dev.dockslip.protocol.message;

/** What a node can run out of, so that its partitions refuse work. The ordinal is sent. */
public enum Shortage {
  /** The free space is below {@code limits.min-free-disk}. */
  DISK_SPACE,
  /** The index of the stored rows has reached {@code limits.row-index}. */
  ROW_INDEX_MEMORY,
  /** Most of the space below {@code limits.min-free-disk} is used too. Since format 3. */
  DISK_RESERVE,
  /** The index has reached twice {@code limits.row-index}. Since format 3. */
  ROW_INDEX_RESERVE;

  /** Returns the first {@code Placement.formatVersion} at which all nodes can decode this value. */
  public int getMinFormatVersion() {
    return this == DISK_SPACE || this == ROW_INDEX_MEMORY ? 2 : 3;
  }
}
