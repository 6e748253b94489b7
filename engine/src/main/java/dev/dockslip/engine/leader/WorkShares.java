package dev.dockslip.engine.leader;

import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves several sources of work in turn, each for a number of steps, so that none starves. */
final class WorkShares {
  /** {@code step} does one unit of work, and returns the handler run that it needs, if any. */
  record Share(IntSupplier stepCount, BooleanSupplier hasWork, Supplier<@Nullable Execution> step) {
    Share(int stepCount, BooleanSupplier hasWork, Supplier<@Nullable Execution> step) {
      this(() -> stepCount, hasWork, step);
    }

    /** Returns a share that does one page of housekeeping per turn. */
    static Share ofHousekeeping(BooleanSupplier hasWork, Runnable page) {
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

  private final List<Share> shares;
  private int shareIndex;
  private int usedStepCount;
  private long nowNanos;
  private long turnStartNanos;

  WorkShares(List<Share> shares) {
    this.shares = shares;
  }

  /** Ends a turn that has lasted too long, because its steps are large or the log is congested. */
  void advanceTime(long nowNanos) {
    this.nowNanos = nowNanos;
    if (usedStepCount > 0 && nowNanos - turnStartNanos >= MAX_TURN_NANOS) {
      endTurn();
    }
  }

  /** Moves on to a share that has work and steps left. Returns false if none has work. */
  boolean selectShare() {
    for (int visitCount = 0; visitCount <= shares.size(); visitCount++) {
      Share share = shares.get(shareIndex);
      if (usedStepCount < share.stepCount().getAsInt() && share.hasWork().getAsBoolean()) {
        return true;
      }
      endTurn();
    }
    return false;
  }

  /** Takes one step of the selected share. */
  @Nullable Execution runStep() {
    if (usedStepCount++ == 0) {
      turnStartNanos = nowNanos;
    }
    return shares.get(shareIndex).step().get();
  }

  private void endTurn() {
    shareIndex = (shareIndex + 1) % shares.size();
    usedStepCount = 0;
  }
}
