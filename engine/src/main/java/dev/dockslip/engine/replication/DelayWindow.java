package dev.dockslip.engine.replication;

import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/**
 * The longest delay in each of the latest intervals that have a sample. One pause fills one
 * interval, however long it is, so it does not count as a lasting delay.
 */
final class DelayWindow {
  private static final int INTERVAL_COUNT = 5;
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final long[] maxDelays = new long[INTERVAL_COUNT];
  private int index;
  private long intervalStartNanos;

  DelayWindow(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  void addSample(long delayNanos, long nowNanos) {
    if (isExpired(nowNanos)) {
      Arrays.fill(maxDelays, 0);
    }
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      intervalStartNanos = nowNanos;
      index = (index + 1) % INTERVAL_COUNT;
      maxDelays[index] = 0;
    }
    maxDelays[index] = Math.max(maxDelays[index], delayNanos);
  }

  /** Returns the delay that every interval has had, except the open one. */
  long getLastingNanos(long nowNanos) {
    long minNanos = Long.MAX_VALUE;
    for (int age = 1; age < INTERVAL_COUNT; age++) {
      minNanos = Math.min(minNanos, maxDelays[(index + age) % INTERVAL_COUNT]);
    }
    return isExpired(nowNanos) ? 0 : minNanos;
  }

  /** Returns a delay that rises earlier than {@link #getLastingNanos}, and is at least as long. */
  long getMedianNanos(long nowNanos) {
    long[] sortedDelays = maxDelays.clone();
    Arrays.sort(sortedDelays);
    return isExpired(nowNanos) ? 0 : sortedDelays[INTERVAL_COUNT / 2];
  }

  /** Returns whether a busy node's window would still hold the latest sample in its median. */
  boolean hasRecentSample(long nowNanos) {
    return nowNanos - intervalStartNanos < 2 * INTERVAL_NANOS;
  }

  private boolean isExpired(long nowNanos) {
    return nowNanos - intervalStartNanos > EXPIRY_NANOS;
  }
}
