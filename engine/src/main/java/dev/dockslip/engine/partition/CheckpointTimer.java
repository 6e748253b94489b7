package dev.dockslip.engine.partition;

import dev.dockslip.raft.Entry;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a replica checkpoints only to shorten the replay of a restart. The bounds on memory
 * and on the log suit a saturated node, whose checkpoints cost throughput. A node that keeps up has
 * the time for more. See journal/startup.md.
 */
final class CheckpointTimer {
  static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(20);

  /** A log below this fraction of the rows' memory is replayed faster than a JVM starts. */
  private static final int MAX_DIRTY_BYTES_PER_LOG_BYTE = 32;

  private long dueNanos;
  private long checkpointIndex;
  private long committedIndex;
  private long logBytes;

  /** {@code phase}, from 0 to 1, spreads the checkpoints of the replicas over the interval. */
  CheckpointTimer(long nowNanos, double phase) {
    dueNanos = nowNanos + (long) ((1 + phase) * INTERVAL_NANOS);
  }

  void onCommitted(List<Entry> entries) {
    committedIndex = entries.isEmpty() ? committedIndex : entries.getLast().index();
    logBytes += Entry.sumSizes(entries);
  }

  /**
   * Returns the index for which a checkpoint is due, or 0. {@code storedIndex} is that of the
   * latest checkpoint, whatever has caused it.
   */
  long pollDueIndex(long nowNanos, long storedIndex, long maxDirtyBytes, boolean isSaturated) {
    boolean isDue =
        storedIndex == checkpointIndex
            && nowNanos - dueNanos >= 0
            && logBytes >= maxDirtyBytes / MAX_DIRTY_BYTES_PER_LOG_BYTE
            && !isSaturated;
    if (isDue || storedIndex != checkpointIndex) {
      checkpointIndex = storedIndex;
      dueNanos = nowNanos + Math.max(dueNanos - nowNanos, INTERVAL_NANOS);
      logBytes = 0;
    }
    return isDue ? committedIndex : 0;
  }
}
