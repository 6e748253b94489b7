package dev.dockslip.protocol.message;

/** What a node can run out of, so that its partitions refuse work. The ordinal is sent. */
public enum Shortage {
  /** The free space is below {@code limits.min-free-disk}. */
  DISK_SPACE,
  /** Most of the space below {@code limits.min-free-disk} is used too. */
  DISK_RESERVE
}
