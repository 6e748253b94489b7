package dev.dockslip.api;

import java.time.Duration;

/**
 * Limits on the calls of one service.
 *
 * @param timeout the time after which one attempt counts as unanswered and is retried
 * @param idempotencyWindow how long the service remembers a call id. Sending stops after nine
 *     tenths of it, and the key pauses until an operator resolves the call
 * @param maxConcurrency the attempts in flight on one node
 * @param maxRatePerSecond the most attempts that the whole cluster starts in any one second.
 *     Sustained, it reaches about 89% of that
 */
public record ServicePolicy(
    Duration timeout, Duration idempotencyWindow, int maxConcurrency, double maxRatePerSecond) {
  /** A 10 s timeout, a 24 h window, 1,024 attempts in flight per node and no rate limit. */
  public static final ServicePolicy DEFAULT =
      new ServicePolicy(
          Duration.ofSeconds(10), Duration.ofHours(24), 1024, Double.POSITIVE_INFINITY);

  public ServicePolicy {
    if (timeout.toMillis() < 1 || idempotencyWindow.compareTo(timeout.multipliedBy(10)) < 0) {
      throw new IllegalArgumentException(
          "timeout "
              + timeout
              + " must be positive and at most a tenth of idempotencyWindow "
              + idempotencyWindow);
    }
    if (maxConcurrency < 1 || !(maxRatePerSecond > 0)) {
      throw new IllegalArgumentException(
          "maxConcurrency "
              + maxConcurrency
              + " and maxRatePerSecond "
              + maxRatePerSecond
              + " must be positive");
    }
  }

  public ServicePolicy withTimeout(Duration timeout) {
    return new ServicePolicy(timeout, idempotencyWindow, maxConcurrency, maxRatePerSecond);
  }

  public ServicePolicy withIdempotencyWindow(Duration idempotencyWindow) {
    return new ServicePolicy(timeout, idempotencyWindow, maxConcurrency, maxRatePerSecond);
  }

  public ServicePolicy withMaxConcurrency(int maxConcurrency) {
    return new ServicePolicy(timeout, idempotencyWindow, maxConcurrency, maxRatePerSecond);
  }

  public ServicePolicy withMaxRatePerSecond(double maxRatePerSecond) {
    return new ServicePolicy(timeout, idempotencyWindow, maxConcurrency, maxRatePerSecond);
  }
}
