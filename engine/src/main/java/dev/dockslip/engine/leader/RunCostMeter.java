package dev.dockslip.engine.leader;

import java.util.concurrent.TimeUnit;

/**
 * Compares the recent time in inline handlers with that for recording and storing their results.
 */
final class RunCostMeter {
  /** A spill costs a few recordings. Preemption on busy cores can multiply the measured ratio. */
  private static final int MIN_SLOW_HANDLER_RATIO = 16;

  /** A handler this slow needs no ratio. Its few runs leave the code that records them cold. */
  private static final long MIN_SLOW_HANDLER_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  /** A spill writes a few hundred bytes, so it relieves the checkpoints only of larger results. */
  private static final long MIN_LARGE_RESULT_BYTES = 2 << 10;

  /** The sums are halved whenever they reach this total. */
  private static final long MAX_TOTAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long handlerNanos;
  private long recordingNanos;
  private long checkpointWaitNanos;
  private long resultBytes;
  private double runCount;

  void addRun(long runHandlerNanos, long runRecordingNanos, long runResultBytes) {
    resultBytes += runResultBytes;
    handlerNanos += runHandlerNanos;
    recordingNanos += runRecordingNanos;
    runCount++;
    limitSums();
  }

  void addCheckpointWait(long waitNanos) {
    checkpointWaitNanos += waitNanos;
    limitSums();
  }

  /**
   * Also returns true before the first run. Handlers with small results are not slow while
   * checkpoints take longer, since a spill would add to the rows that those write.
   */
  boolean areHandlersSlow() {
    if (checkpointWaitNanos > handlerNanos && resultBytes < MIN_LARGE_RESULT_BYTES * runCount) {
      return false;
    }
    return handlerNanos
        >= Math.min(
            MIN_SLOW_HANDLER_RATIO * recordingNanos, (long) (MIN_SLOW_HANDLER_NANOS * runCount));
  }

  private void limitSums() {
    while (handlerNanos + recordingNanos + checkpointWaitNanos >= MAX_TOTAL_NANOS) {
      handlerNanos /= 2;
      recordingNanos /= 2;
      checkpointWaitNanos /= 2;
      resultBytes /= 2;
      runCount /= 2;
    }
  }
}
