package dev.dockslip.verification.chaos.load;

import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * Waits for work whose duration depends on the machine's speed. Only a new minimum of the remaining
 * work restarts the timeout, so a wait also ends if the cluster keeps repeating work.
 */
public final class Progress {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final long timeoutUs;
  private long minRemainingCount = Long.MAX_VALUE;
  private long lastProgressUs;

  Progress(Duration timeout) {
    timeoutUs = timeout.toNanos() / 1000;
  }

  /** Waits until {@code remainingCount} is 0. See the other overload. */
  public static void awaitCompletion(LongSupplier remainingCount, Supplier<String> description) {
    awaitCompletion(() -> remainingCount.getAsLong() == 0, remainingCount, description);
  }

  /**
   * Waits until {@code isComplete}.
   *
   * @param description names the work, for the error message
   * @throws IllegalStateException if {@code remainingCount} reaches no new minimum for {@link
   *     Workload#PROGRESS_TIMEOUT}
   */
  public static void awaitCompletion(
      BooleanSupplier isComplete, LongSupplier remainingCount, Supplier<String> description) {
    Progress progress = new Progress(Workload.PROGRESS_TIMEOUT);
    while (!isComplete.getAsBoolean()) {
      if (progress.hasTimedOut(remainingCount.getAsLong(), RunClock.getTimeUs())) {
        throw new IllegalStateException(
            "no progress for %d s, with a remaining count of %d: %s"
                .formatted(
                    Workload.PROGRESS_TIMEOUT.toSeconds(),
                    progress.minRemainingCount,
                    description.get()));
      }
      RunClock.sleepFor(POLL_INTERVAL);
    }
  }

  /** Records {@code remainingCount}, and returns whether its minimum is older than the timeout. */
  boolean hasTimedOut(long remainingCount, long nowUs) {
    if (remainingCount < minRemainingCount) {
      minRemainingCount = remainingCount;
      lastProgressUs = nowUs;
    }
    return nowUs - lastProgressUs > timeoutUs;
  }
}
