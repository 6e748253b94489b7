package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.metrics.BacklogPacer;
import org.jspecify.annotations.Nullable;

/**
 * Works off the timers that were overdue when this leader started. While they wait for the grace
 * period, their keys are read into memory, which is a third of a firing's cost after a restart.
 * They then fire at a pace that leaves CPU for live input. See journal/timer-storm.md.
 */
final class OverdueTimers {
  /** The firings per second that pacing always allows: 2 million in 10 s, on 12 partitions. */
  private static final double MIN_DRAIN_RATE = 17_000;

  private final LeaderContext context;
  private final InvocationStarter starter;
  private final TimerIndex.Cursor cursor;
  private final TimerIndex.Cursor preloadCursor;
  private final BacklogPacer pacer;
  private boolean isCacheFull;

  OverdueTimers(LeaderContext context, TimerIndex timers, InvocationStarter starter) {
    this.context = context;
    this.starter = starter;
    cursor = timers.getOverdueCursor();
    preloadCursor = timers.createOverdueLookahead();
    pacer =
        new BacklogPacer(
            context.host().getMetrics(), MIN_DRAIN_RATE, context.clock().getNanoTime());
  }

  boolean canPreload() {
    return context.clock().getGracePeriod().isIdle()
        && !isCacheFull
        && preloadCursor.hasHintUpTo(Long.MAX_VALUE);
  }

  /** Loads the next key, which needs no handler run. */
  @Nullable Execution preloadNext() {
    KeyId keyId = preloadCursor.getHint().keyId();
    isCacheFull = !context.journal().preloadKey(keyId, context.host().getMaxCleanBytes());
    preloadCursor.advance();
    return null;
  }

  boolean canFire() {
    return cursor.hasHint() && pacer.hasToken(context.clock().getNanoTime());
  }

  @Nullable Execution fireNext() {
    Execution run = starter.startTimer(cursor);
    if (run != null) {
      pacer.takeToken();
    }
    return run;
  }

  void tick(long nowNanos) {
    pacer.tick(nowNanos);
  }
}
