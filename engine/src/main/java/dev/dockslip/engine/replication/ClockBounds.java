package dev.dockslip.engine.replication;

/**
 * Bounds on the true time that hold if a majority of the replicas' clocks is right. Adding an
 * offset to the event loop's monotonic time gives nanoseconds since the Unix epoch.
 *
 * @param earliestOffsetNanos a majority of the clocks shows this time or a later one
 * @param latestOffsetNanos a majority of the clocks shows this time or an earlier one
 */
public record ClockBounds(long earliestOffsetNanos, long latestOffsetNanos) {
  /** Returns the lower bound in epoch milliseconds, at monotonic time {@code nanoTime}. */
  public long getEarliestMillis(long nanoTime) {
    return Math.floorDiv(nanoTime + earliestOffsetNanos, 1_000_000);
  }

  /** Returns the upper bound in epoch milliseconds, at monotonic time {@code nanoTime}. */
  public long getLatestMillis(long nanoTime) {
    return Math.ceilDiv(nanoTime + latestOffsetNanos, 1_000_000);
  }
}
