package dev.dockslip.server;

import dev.dockslip.protocol.message.Shortage;
import java.util.EnumSet;
import java.util.Set;

/**
 * Derives a node's restrictions from its free disk space.
 *
 * @param minFreeDiskBytes {@code limits.min-free-disk}
 * @param maxDirtyBytes {@code limits.dirty-state}
 */
record ResourceLimits(long minFreeDiskBytes, long maxDirtyBytes) {
  /** The most that handlers must leave free, for checkpoints, commands and a restart. */
  private static final long MAX_FINAL_RESERVE_BYTES = 256L << 20;

  /** With less memory for rows, nearly every log entry would cause a checkpoint. */
  private static final long MIN_ROW_BYTES = 16L << 20;

  Set<Shortage> listShortages(long freeDiskBytes) {
    Set<Shortage> shortages = EnumSet.noneOf(Shortage.class);
    if (freeDiskBytes < minFreeDiskBytes) {
      shortages.add(Shortage.DISK_SPACE);
    }
    if (freeDiskBytes < Math.min(minFreeDiskBytes / 4, MAX_FINAL_RESERVE_BYTES)) {
      shortages.add(Shortage.DISK_RESERVE);
    }
    return shortages;
  }

  /**
   * Returns the bytes that the log's reserve may take. It leaves twice the minimum free space,
   * because a node with exactly the minimum would refuse input after its next write.
   */
  long computeSpareDiskBytes(long freeDiskBytes) {
    return Math.max(0, freeDiskBytes - 2 * minFreeDiskBytes);
  }

  /**
   * Returns the memory for rows. Those that are not yet checkpointed must fit on the disk, beside
   * the copies that their checkpoints make.
   */
  long computeMaxRowBytes(long freeDiskBytes) {
    return Math.max(
        Math.min(maxDirtyBytes, MIN_ROW_BYTES), Math.min(maxDirtyBytes, freeDiskBytes / 2));
  }
}
