package dev.dockslip.engine.scheduler;

import java.util.concurrent.TimeUnit;

/** Compares the recent time in inline handlers with the time for recording their results. */
public final class RunCostMeter {
  /** A spill costs a few recordings. Preemption on busy cores can multiply the measured ratio. */
  private static final int MIN_SLOW_HANDLER_RATIO = 16;

  /** A handler this slow needs no ratio. Its few runs leave the code that records them cold. */
  private static final long MIN_SLOW_HANDLER_NANOS = TimeUnit.MICROSECONDS.toNanos(150);

  /** Both sums are halved whenever they reach this total. */
  private static final long MAX_TOTAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private long handlerNanos;
  private long recordingNanos;
  private double runCount;

  public void addRun(long runHandlerNanos, long runRecordingNanos) {
    handlerNanos += runHandlerNanos;
    recordingNanos += runRecordingNanos;
    runCount++;
    while (handlerNanos + recordingNanos >= MAX_TOTAL_NANOS) {
      handlerNanos /= 2;
      recordingNanos /= 2;
      runCount /= 2;
    }
  }

  /** Also returns true before the first run. */
  public boolean areHandlersSlow() {
    return handlerNanos
        >= Math.min(
            MIN_SLOW_HANDLER_RATIO * recordingNanos, (long) (MIN_SLOW_HANDLER_NANOS * runCount));
  }
}
