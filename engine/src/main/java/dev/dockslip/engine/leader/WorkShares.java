package dev.dockslip.engine.leader;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves several sources of work in turn, each for a number of steps, so that none starves. */
final class WorkShares {
  /** {@code step} does one unit of work, and returns the handler run that it needs, if any. */
  record Share(int stepCount, BooleanSupplier hasWork, Supplier<@Nullable Execution> step) {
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

  private final List<Share> shares;
  private int shareIndex;
  private int usedStepCount;

  WorkShares(List<Share> shares) {
    this.shares = shares;
  }

  /** Moves on to a share that has work and steps left. Returns false if none has work. */
  boolean selectShare() {
    for (int visitCount = 0; visitCount <= shares.size(); visitCount++) {
      Share share = shares.get(shareIndex);
      if (usedStepCount < share.stepCount() && share.hasWork().getAsBoolean()) {
        return true;
      }
      shareIndex = (shareIndex + 1) % shares.size();
      usedStepCount = 0;
    }
    return false;
  }

  /** Takes one step of the selected share. */
  @Nullable Execution runStep() {
    usedStepCount++;
    return shares.get(shareIndex).step().get();
  }
}
