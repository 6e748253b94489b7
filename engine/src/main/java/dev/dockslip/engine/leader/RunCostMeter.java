package dev.dockslip.engine.leader;

import java.util.concurrent.TimeUnit;

/** Compares the recent time in inline handlers with the time for recording their results. */
final class RunCostMeter {
  /** A spill loads and writes rows too, so it saves little time below this ratio. */
  private static final int MIN_SLOW_HANDLER_RATIO = 4;

  /** Both sums are halved whenever they reach this total. */
  private static final long MAX_TOTAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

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

  /** Also returns true before the first run. */
  boolean areHandlersSlow() {
    return handlerNanos >= MIN_SLOW_HANDLER_RATIO * recordingNanos;
  }
}
