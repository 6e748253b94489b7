package dev.dockslip.client;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Detects callers that submit their next input only after an outcome, and whose rate a delayed
 * write would therefore lower. Their pending inputs return to the same number again and again, and
 * never exceed it. Those of an open loop do not. See journal/write-schedule.md.
 */
final class ClosedLoopDetector {
  /** From here on, nothing waits at the peak. An open loop repeats a peak a few times by chance. */
  private static final int LIKELY_REPEAT_COUNT = 4;

  /** From here on, nothing waits below the peak either. */
  private static final int CERTAIN_REPEAT_COUNT = 16;

  /** After this long below the peak, the number of callers may have fallen. */
  private static final long PEAK_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final AtomicLong submittedCount = new AtomicLong();
  private long completedCount;
  private long peakPendingCount;
  private long peakCompletedCount;
  private long peakNanos;
  private long peakRepeatCount;

  /** Thread-safe. */
  void countSubmission() {
    submittedCount.incrementAndGet();
  }

  void countCompletion() {
    completedCount++;
  }

  /** Samples the pending inputs at a new batch, and returns whether that batch must not wait. */
  boolean pollClosedLoop(long nowNanos) {
    long pendingCount = submittedCount.get() - completedCount;
    if (pendingCount > peakPendingCount || nowNanos - peakNanos >= PEAK_LIFETIME_NANOS) {
      peakPendingCount = pendingCount;
      peakRepeatCount = 0;
    } else if (pendingCount < peakPendingCount) {
      return peakRepeatCount >= CERTAIN_REPEAT_COUNT;
    } else if (completedCount != peakCompletedCount) {
      peakRepeatCount++;
    }
    peakCompletedCount = completedCount;
    peakNanos = nowNanos;
    return pendingCount <= 1 || peakRepeatCount >= LIKELY_REPEAT_COUNT;
  }
}
