package dev.dockslip.api;

import java.time.Duration;

/**
 * What happens when a handler throws anything but a {@link TerminalException}. Later inputs of the
 * key wait meanwhile; other keys are unaffected.
 *
 * @param maxAttempts the number of runs, including the first
 * @param initialBackoff the delay before the second run; it doubles up to one minute
 */
public record FailurePolicy(int maxAttempts, Duration initialBackoff, Action finalAction) {
  /** Five attempts within about 1.5 s, then the key pauses. */
  public static final FailurePolicy DEFAULT =
      new FailurePolicy(5, Duration.ofMillis(100), Action.PAUSE_KEY);

  /** What follows the last attempt. */
  public enum Action {
    /** The key keeps its inputs and runs nothing until an operator retries or skips. */
    PAUSE_KEY,
    /**
     * The input goes to {@link Output#DEAD_LETTERS}, and the key continues. The key pauses instead
     * if a call may have taken effect and is not {@linkplain Context#abandonCall abandoned}.
     */
    DEAD_LETTER
  }

  public FailurePolicy {
    if (maxAttempts < 1 || initialBackoff.isNegative()) {
      throw new IllegalArgumentException(
          "maxAttempts "
              + maxAttempts
              + " must be positive, and initialBackoff "
              + initialBackoff
              + " not negative");
    }
  }
}
