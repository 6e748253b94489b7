package dev.dockslip.benchmarks.load;

/**
 * Decides when the events of one phase are due, and releases them to the senders in sequence order.
 * Times are nanoseconds since the phase started. Thread-safe.
 */
abstract sealed class Schedule {
  /** Bounds the generator's memory, and the time to drain an overloaded cluster. */
  static final int MAX_IN_FLIGHT_COUNT = 1 << 20;

  private final long durationNanos;
  private final int maxCount;
  private int releasedCount;
  private boolean isClosed;

  private Schedule(long durationNanos, int maxCount) {
    this.durationNanos = durationNanos;
    this.maxCount = maxCount;
  }

  /** Returns the time from which the latency of the phase's event {@code index} counts. */
  abstract long getDueNanos(int index);

  /** Returns the number of events that are due at {@code nowNanos}, whether released or not. */
  abstract long getDueCount(long nowNanos);

  /** Returns the number of events that may have been released by {@code nowNanos}. */
  abstract long computeReleaseLimit(long nowNanos, long acknowledgedCount);

  /** Releases the events that may be sent now, and returns the number released so far. */
  final synchronized int releaseEvents(long nowNanos, long acknowledgedCount) {
    if (!isClosed) {
      long limit = computeReleaseLimit(Math.min(nowNanos, durationNanos), acknowledgedCount);
      releasedCount = Math.clamp(limit, releasedCount, maxCount);
      isClosed = nowNanos >= durationNanos || releasedCount == maxCount;
    }
    return releasedCount;
  }

  /** Returns whether {@code count} is the final number of events of this phase. */
  final synchronized boolean isFinalCount(long count) {
    return isClosed && count == releasedCount;
  }

  /** Events are due at a fixed rate, whether or not the cluster keeps up. */
  static final class OpenLoop extends Schedule {
    private final int eventsPerSecond;

    OpenLoop(int eventsPerSecond, long durationNanos, int maxCount) {
      super(durationNanos, maxCount);
      this.eventsPerSecond = eventsPerSecond;
    }

    @Override
    long getDueNanos(int index) {
      return (index + 1L) * 1_000_000_000 / eventsPerSecond;
    }

    @Override
    long getDueCount(long nowNanos) {
      return nowNanos / 1_000 * eventsPerSecond / 1_000_000;
    }

    @Override
    long computeReleaseLimit(long nowNanos, long acknowledgedCount) {
      return Math.min(getDueCount(nowNanos), acknowledgedCount + MAX_IN_FLIGHT_COUNT);
    }
  }

  /** Events are due, in chunks, whenever fewer than {@code inFlightCount} are unacknowledged. */
  static final class ClosedLoop extends Schedule {
    private static final int CHUNK_SIZE = 512;

    private final int inFlightCount;

    /** An element is written before its chunk is released, and read only afterwards. */
    private final long[] chunkDueNanos;

    private int chunkCount;

    ClosedLoop(int inFlightCount, long durationNanos, int maxCount) {
      super(durationNanos, maxCount);
      this.inFlightCount = inFlightCount;
      chunkDueNanos = new long[Math.ceilDiv(maxCount, CHUNK_SIZE)];
    }

    @Override
    long getDueNanos(int index) {
      return chunkDueNanos[index / CHUNK_SIZE];
    }

    @Override
    synchronized long getDueCount(long nowNanos) {
      return (long) chunkCount * CHUNK_SIZE;
    }

    @Override
    long computeReleaseLimit(long nowNanos, long acknowledgedCount) {
      while (chunkCount < chunkDueNanos.length
          && getDueCount(nowNanos) < acknowledgedCount + inFlightCount) {
        chunkDueNanos[chunkCount++] = nowNanos;
      }
      return getDueCount(nowNanos);
    }
  }
}
