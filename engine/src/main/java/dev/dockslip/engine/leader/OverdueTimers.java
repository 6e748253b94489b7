package dev.dockslip.engine.leader;

import dev.dockslip.engine.metrics.BacklogPacer;
import org.jspecify.annotations.Nullable;

/**
 * Works off the timers that were overdue when this leader started. They wait for the grace period,
 * and a storm of them also for the producers' resend. Meanwhile their keys are read into memory,
 * which is a third of a firing's cost after a restart. They then fire at a pace that leaves CPU for
 * live input. See journal/timer-storm.md.
 */
final class OverdueTimers {
  /** Pacing always lets this many timers fire in time: 2 million on 12 partitions. */
  private static final double GUARANTEED_FIRING_COUNT = 170_000;

  /** That time, after the deadline of the resend. */
  private static final double DRAIN_SECONDS = 10;

  /** Fewer timers drain within 4 s, and are not worth delaying their keys' later timers for. */
  private static final int MIN_STORM_SIZE = OverdueKeyLoader.BATCH_SIZE;

  private final LeaderContext context;
  private final ResendDetector resendDetector;
  private final InvocationStarter starter;
  private final TimerIndex.Cursor cursor;
  private final OverdueKeyLoader keyLoader;
  private final BacklogPacer pacer;
  private boolean isDraining;

  OverdueTimers(LeaderContext context, TimerIndex timers, InvocationStarter starter) {
    this.context = context;
    this.starter = starter;
    resendDetector = context.clock().getResendDetector();
    cursor = timers.getOverdueCursor();
    keyLoader = new OverdueKeyLoader(context, timers, starter);
    pacer =
        new BacklogPacer(
            context.host().getMetrics(), computeMinDrainRate(), context.clock().getNanoTime());
  }

  /** Returns whether it matters, and is still unknown, if the timers are a storm. */
  boolean needsCounting() {
    return resendDetector.isResendLikely() && !isStorm() && keyLoader.canCollect();
  }

  boolean canPreload() {
    LeaderClock clock = context.clock();
    return (clock.isInGracePeriod(clock.getTime())
            ? !resendDetector.wasLastRateHigh()
            : keyLoader.getCollectedCount() > 0)
        && keyLoader.hasWork();
  }

  /** Counts or loads the next key, which needs no handler run. */
  @Nullable Execution preloadNext() {
    keyLoader.runStep();
    return null;
  }

  boolean canFire() {
    return cursor.hasHint() && !isStormDeferred() && pacer.hasToken(context.clock().getNanoTime());
  }

  @Nullable Execution fireNext() {
    Execution run = starter.startTimer(cursor);
    if (run != null) {
      isDraining = true;
      resendDetector.excludeInvocation();
      pacer.takeToken();
    }
    return run;
  }

  void tick(long nowNanos) {
    // A resend that starts late interrupts the drain, which then has less time.
    isDraining &= !isStormDeferred();
    if (!isDraining) {
      pacer.setMinDrainRate(computeMinDrainRate());
    }
    pacer.tick(nowNanos);
  }

  /** A drain that starts early may be slower, which leaves more CPU for live input. */
  private double computeMinDrainRate() {
    return GUARANTEED_FIRING_COUNT / (DRAIN_SECONDS + resendDetector.getRemainingMillis() / 1000.0);
  }

  private boolean isStormDeferred() {
    return needsCounting() || (isStorm() && resendDetector.isResendLikely());
  }

  private boolean isStorm() {
    return keyLoader.getCollectedCount() >= MIN_STORM_SIZE;
  }
}
