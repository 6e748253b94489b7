package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.invocation.Execution;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves several sources of work in turn, each for a number of steps, so that none starves. Steps
 * differ in cost, so while one share has priority, turns are measured in time instead.
 */
public final class WorkShares {
  /** {@code step} does one unit of work, and returns the handler run that it needs, if any. */
  public record Share(int stepCount, BooleanSupplier hasWork, Supplier<@Nullable Execution> step) {
    /** Returns a share that does one page of housekeeping per turn. */
    public static Share ofHousekeeping(BooleanSupplier hasWork, Runnable page) {
      return new Share(
          1,
          hasWork,
          () -> {
            page.run();
            return null;
          });
    }
  }

  /** Keeps a cycle through all shares well within the 5 s in which a timer has to fire. */
  private static final long MAX_TURN_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** Shortens the cycle, and so the latency of the other shares, if the steps are cheap. */
  private static final int MAX_PRIORITY_STEP_COUNT = 4096;

  /** The duration of the priority share's turn, divided by that of each other turn. */
  private static final int PRIORITY_TIME_RATIO = 5;

  private final List<Share> shares;
  private int priorityIndex = -1;
  private long lastPriorityTurnNanos;
  private int shareIndex;
  private int usedStepCount;
  private long nowNanos;
  private long turnStartNanos;

  public WorkShares(List<Share> shares) {
    this.shares = shares;
  }

  /** Gives priority to {@code share}, or to no share if it is null. */
  public void setPriorityShare(@Nullable Share share) {
    priorityIndex = share == null ? -1 : shares.indexOf(share);
    if (share == null) {
      lastPriorityTurnNanos = 0;
    }
  }

  /** Ends a turn that has lasted too long, because its steps are large or the log is congested. */
  public void advanceTime(long nowNanos) {
    this.nowNanos = nowNanos;
    if (getTurnNanos() >= MAX_TURN_NANOS) {
      endTurn();
    }
  }

  /** Moves on to a share that has work and steps left. Returns false if none has work. */
  public boolean selectShare() {
    for (int visitCount = 0; visitCount <= shares.size(); visitCount++) {
      if (!isTurnOver() && shares.get(shareIndex).hasWork().getAsBoolean()) {
        return true;
      }
      endTurn();
    }
    return false;
  }

  /** Takes one step of the selected share. */
  public @Nullable Execution runStep() {
    if (usedStepCount++ == 0) {
      turnStartNanos = nowNanos;
    }
    return shares.get(shareIndex).step().get();
  }

  private boolean isTurnOver() {
    if (shareIndex == priorityIndex) {
      return usedStepCount >= MAX_PRIORITY_STEP_COUNT;
    }
    boolean hasUsedSteps = usedStepCount >= shares.get(shareIndex).stepCount();
    if (priorityIndex < 0) {
      return hasUsedSteps;
    }
    // The time advances once per round, so the steps bound a turn that is shorter than a round.
    return getTurnNanos() >= lastPriorityTurnNanos / PRIORITY_TIME_RATIO
        && (hasUsedSteps || getTurnNanos() > 0);
  }

  private long getTurnNanos() {
    return usedStepCount == 0 ? 0 : nowNanos - turnStartNanos;
  }

  private void endTurn() {
    if (shareIndex == priorityIndex) {
      lastPriorityTurnNanos = Math.min(getTurnNanos(), MAX_TURN_NANOS);
    }
    shareIndex = (shareIndex + 1) % shares.size();
    usedStepCount = 0;
  }
}
