package dev.dockslip.engine.call;

import dev.dockslip.engine.scheduler.BackgroundBudget;
import java.util.concurrent.TimeUnit;

/**
 * Turns the node's {@link BackgroundBudget} into attempts for a service's old calls, whose time on
 * the event loop and the transport's threads no partition measures. Each new call and retry adds
 * one attempt, so the budget limits how fast a backlog shrinks, and never makes it grow.
 */
final class BacklogAllowance {
  /** About the CPU time of an attempt, with the record of its result and the resumed run. */
  private static final long CALL_COST_NANOS = TimeUnit.MICROSECONDS.toNanos(200);

  /** Covers a refill of several partitions' windows. */
  private static final double MAX_ATTEMPT_COUNT = 512;

  private final BackgroundBudget budget;
  private double attemptCount = MAX_ATTEMPT_COUNT;
  private long tickNanos;
  private boolean wasCircuitOpen;

  BacklogAllowance(BackgroundBudget budget, long nowNanos) {
    this.budget = budget;
    tickNanos = nowNanos;
  }

  boolean allowsAttempt() {
    return attemptCount >= 1 || (Double.isInfinite(budget.getCoreCount()) && !wasCircuitOpen);
  }

  void addCalls(double count) {
    attemptCount = Math.min(MAX_ATTEMPT_COUNT, attemptCount + count);
  }

  void countAttempt() {
    attemptCount = Math.max(0, attemptCount - 1);
  }

  /** The drain after an outage starts at the floor, since its first results would delay input. */
  void tick(long nowNanos, boolean isCircuitOpen) {
    if (wasCircuitOpen && !isCircuitOpen) {
      budget.resetToFloor();
    }
    wasCircuitOpen = isCircuitOpen;
    addCalls(Math.max(1, nowNanos - tickNanos) * budget.getCoreCount() / CALL_COST_NANOS);
    tickNanos = nowNanos;
  }
}
