package dev.dockslip.engine.leader;

import java.util.concurrent.TimeUnit;

/** Compares the recent time in inline handlers with the time for recording their results. */
final class RunCostMeter {
  /** A spill costs a few recordings. Preemption on busy cores can multiply the measured ratio. */
  private static final int MIN_SLOW_HANDLER_RATIO = 16;

  /** Both sums are halved whenever they reach this total. */
  private static final long MAX_TOTAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long handlerNanos;
  private long recordingNanos;

  void addRun(long runHandlerNanos, long runRecordingNanos) {
    handlerNanos += runHandlerNanos;
    recordingNanos += runRecordingNanos;
    while (handlerNanos + recordingNanos >= MAX_TOTAL_NANOS) {
      handlerNanos /= 2;
      recordingNanos /= 2;
    }
  }

  /**
   * Returns whether handlers would be slow even at {@code speedFactor} times their speed. Also
   * returns true before the first run.
   */
  boolean areHandlersSlow(int speedFactor) {
    return handlerNanos / speedFactor >= MIN_SLOW_HANDLER_RATIO * recordingNanos;
  }
}
