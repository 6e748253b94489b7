package dev.dockslip.api;

import java.time.Duration;

/**
 * Thrown by a {@link ServiceFunction} whose attempt has certainly had no effect, as after status
 * 429 or a failed connect. The call is retried, also if its service is at-most-once.
 */
public final class CallNotProcessedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final Duration retryAfter;

  /** Asks for a retry after the usual backoff. Operators see {@code reason}. */
  public CallNotProcessedException(String reason) {
    this(reason, Duration.ZERO);
  }

  /** Asks for a retry after {@code retryAfter}, of which up to 10 minutes count. */
  public CallNotProcessedException(String reason, Duration retryAfter) {
    super(reason);
    this.retryAfter = retryAfter.isNegative() ? Duration.ZERO : retryAfter;
  }

  /** Returns zero for the usual backoff. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
