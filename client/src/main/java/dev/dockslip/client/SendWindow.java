package dev.dockslip.client;

import dev.dockslip.protocol.message.Credit;

/**
 * The number of inputs that a producer may have unanswered on one partition, by the leader's {@link
 * Credit}. The rest waits in the producer's buffer. See journal/credit.md.
 */
final class SendWindow {
  /** Applies until a leader has measured what an input costs. */
  static final int INITIAL_INPUT_COUNT = 64;

  /** The leader has one batch while the answer to another travels. */
  private static final int MIN_BATCH_COUNT = 2;

  private static final int MAX_BATCH_COUNT = 16;

  /**
   * A longer response time outside the leader's queue is a queue elsewhere, as in a client that is
   * short of CPU time. The leader's queries wait there too, and the client would seem silent.
   */
  private static final long MAX_PATH_NANOS = 1_000_000_000;

  private final Route route;
  private int inputCount;
  private int batchCount = MIN_BATCH_COUNT;

  /** Starts with the latest window of any producer on {@code route}. */
  SendWindow(Route route) {
    this.route = route;
    inputCount = route.getWindowInputCount();
  }

  /** Starts again, because a new leader may be slower, and all producers resend at once. */
  void reset() {
    setInputCount(INITIAL_INPUT_COUNT);
  }

  /**
   * Applies the credit of an answer that took {@code responseNanos}, to a batch with which {@code
   * unansweredCount} inputs were in flight.
   */
  void applyCredit(Credit credit, long responseNanos, int unansweredCount) {
    if (credit.inputIntervalNanos() == 0) {
      setInputCount(Integer.MAX_VALUE);
      return;
    }
    long cycleNanos = responseNanos - credit.queueNanos() + credit.targetQueueNanos();
    int grantedCount = clamp(cycleNanos / credit.inputIntervalNanos(), 1, Integer.MAX_VALUE);
    // A batch of more than half of the target would leave the queue long and empty by turns.
    batchCount =
        clamp(
            2 * cycleNanos / Math.max(1, credit.targetQueueNanos()),
            MIN_BATCH_COUNT,
            MAX_BATCH_COUNT);
    // Small batches on an idle partition understate its capacity, so only a queue lowers the
    // window.
    boolean isQueueLong = credit.queueNanos() > credit.targetQueueNanos();
    long pathNanos = responseNanos - credit.queueNanos();
    // The limit starts at half of that time, so that the window settles instead of jumping back.
    int maxCount =
        pathNanos < MAX_PATH_NANOS / 2
            ? Integer.MAX_VALUE
            : clamp(
                unansweredCount * MAX_PATH_NANOS / pathNanos,
                INITIAL_INPUT_COUNT,
                Integer.MAX_VALUE);
    setInputCount(
        Math.min(maxCount, isQueueLong ? grantedCount : Math.max(inputCount, grantedCount)));
  }

  /** Returns the number of batches into which the window is divided. */
  int getBatchCount() {
    return batchCount;
  }

  /** Returns the inputs that the next batch may have, which is not positive if it must wait. */
  int getMaxBatchInputCount(int unansweredCount) {
    return Math.min(inputCount - unansweredCount, (inputCount - 1) / batchCount + 1);
  }

  private static int clamp(long value, int min, int max) {
    return (int) Math.max(min, Math.min(value, max));
  }

  private void setInputCount(int count) {
    inputCount = count;
    route.setWindowInputCount(count);
  }
}
