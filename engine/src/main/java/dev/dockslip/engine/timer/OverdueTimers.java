package dev.dockslip.engine.timer;

import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.InvocationStarter;
import dev.dockslip.engine.metrics.BacklogPacer;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.scheduler.ResendDetector;
import org.jspecify.annotations.Nullable;

/**
 * Works off the timers that were overdue at the end of an outage. A storm of them waits for the
 * producers' resend. Meanwhile their keys are read into memory, and the hints of postponed timers
 * leave the backlog. They then fire at a pace that leaves CPU for live input. See
 * journal/timer-storm.md.
 */
public final class OverdueTimers {
  /** Pacing always lets this many timers fire in time: 2 million on 12 partitions. */
  private static final double GUARANTEED_FIRING_COUNT = 170_000;

  /** That time, after the deadline of the resend. */
  private static final double DRAIN_SECONDS = 10;

  /** Fewer timers drain within 4 s, and are not worth delaying their keys' later timers for. */
  private static final int MIN_STORM_SIZE = 32_000;

  private final TimerIndex timers;
  private final LeaderContext context;
  private final ResendDetector resendDetector;
  private final InvocationStarter starter;
  private final TimerIndex.Cursor cursor;
  private final TimerIndex.Cursor countCursor;
  private final TimerIndex.Cursor preloadCursor;
  private final BacklogPacer pacer;
  private int hintCount;
  private boolean isDraining;

  public OverdueTimers(LeaderContext context, TimerIndex timers, InvocationStarter starter) {
    this.timers = timers;
    this.context = context;
    this.starter = starter;
    resendDetector = context.clock().getResendDetector();
    cursor = timers.getOverdueCursor();
    countCursor = timers.createOverdueLookahead();
    preloadCursor = timers.createOverdueLookahead();
    pacer =
        new BacklogPacer(
            context.host().getMetrics(), computeMinDrainRate(), context.clock().getNanoTime());
  }

  /** Returns whether it matters, and is still unknown, if the timers are a storm. */
  public boolean needsCounting() {
    return resendDetector.isResendLikely() && !isStorm() && countCursor.hasHintUpTo(Long.MAX_VALUE);
  }

  /** Counts the next hint, which needs no handler run. */
  public @Nullable Execution countNext() {
    countCursor.advance();
    hintCount++;
    return null;
  }

  public boolean canPreload() {
    return hintCount > 0 && preloadCursor.hasLoadedHintUpTo(Long.MAX_VALUE);
  }

  /** Checks the next loaded key, which needs no handler run. */
  public @Nullable Execution preloadNext() {
    starter.movePostponedHint(preloadCursor.getHint().keyId(), preloadCursor.lastTime);
    preloadCursor.advance();
    return null;
  }

  public boolean canFire() {
    return cursor.hasHint() && !isStormDeferred() && pacer.hasToken(context.clock().getNanoTime());
  }

  public @Nullable Execution fireNext() {
    Execution run = starter.startTimer(cursor);
    if (run != null) {
      isDraining = true;
      resendDetector.excludeInvocation();
      pacer.takeToken();
    }
    return run;
  }

  public void tick(long nowNanos) {
    timers.backfillBlockedTimers();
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
    return hintCount >= MIN_STORM_SIZE;
  }
}
