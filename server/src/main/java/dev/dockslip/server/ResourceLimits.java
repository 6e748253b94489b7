package dev.dockslip.server;

import dev.dockslip.protocol.message.Shortage;
import java.util.EnumSet;
import java.util.Set;

/**
 * Derives a node's restrictions from its free disk space and the size of its row index.
 *
 * @param minFreeDiskBytes {@code limits.min-free-disk}
 * @param maxRowIndexBytes {@code limits.row-index}
 * @param maxDirtyBytes {@code limits.dirty-state}
 */
record ResourceLimits(long minFreeDiskBytes, long maxRowIndexBytes, long maxDirtyBytes) {
  /** The most that handlers must leave free, for checkpoints, commands and a restart. */
  private static final long MAX_FINAL_RESERVE_BYTES = 256L << 20;

  /** With less memory for rows, nearly every log entry would cause a checkpoint. */
  private static final long MIN_ROW_BYTES = 16L << 20;

  Set<Shortage> listShortages(long freeDiskBytes, long rowIndexBytes) {
    Set<Shortage> shortages = EnumSet.noneOf(Shortage.class);
    if (freeDiskBytes < minFreeDiskBytes) {
      shortages.add(Shortage.DISK_SPACE);
    }
    if (freeDiskBytes < Math.min(minFreeDiskBytes / 4, MAX_FINAL_RESERVE_BYTES)) {
      shortages.add(Shortage.DISK_RESERVE);
    }
    if (rowIndexBytes >= maxRowIndexBytes) {
      shortages.add(Shortage.ROW_INDEX_MEMORY);
    }
    if (rowIndexBytes / 2 >= maxRowIndexBytes) {
      shortages.add(Shortage.ROW_INDEX_RESERVE);
    }
    return shortages;
  }

  /**
   * Returns the memory for rows. Those that are not yet checkpointed must fit on the disk, beside
   * the copies that their checkpoints make. An index above its limit takes its memory from them.
   */
  long computeMaxRowBytes(long freeDiskBytes, long rowIndexBytes) {
    long excessIndexBytes = Math.max(0, rowIndexBytes - maxRowIndexBytes);
    return Math.max(
        Math.min(maxDirtyBytes, MIN_ROW_BYTES),
        Math.min(maxDirtyBytes - excessIndexBytes, freeDiskBytes / 2));
  }
}
