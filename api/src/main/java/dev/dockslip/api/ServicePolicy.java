package dev.dockslip.api;

import java.time.Duration;

/**
 * How the calls of one service are sent.
 *
 * @param timeout the time after which one attempt counts as unanswered; from 1 ms to 365 days. A
 *     planned change of leader waits up to this long for the attempts in flight
 * @param idempotencyWindow how long the service remembers a call id. Sending stops after nine
 *     tenths of it, and the key pauses until an operator resolves the call
 * @param maxConcurrency the attempts in flight on one node
 * @param maxRatePerSecond the most attempts that the whole cluster starts in any one second.
 *     Sustained, it reaches about 89% of that
 * @param maxProcessingTime how long the service may still process an attempt after it has timed
 *     out, failed with an unknown outcome or lost its node. Until then, the refusal of a retry may
 *     only mean "duplicate in progress", so the call is retried. Afterwards such a refusal ends the
 *     call as unknown. Zero declares that every refusal holds for all attempts of its call
 * @param isAtMostOnce see {@link #withAtMostOnceDelivery}
 * @param requiresArchivedIntents see {@link #withArchivedIntents}
 */
public record ServicePolicy(
    Duration timeout,
    Duration idempotencyWindow,
    int maxConcurrency,
    double maxRatePerSecond,
    Duration maxProcessingTime,
    boolean isAtMostOnce,
    boolean requiresArchivedIntents) {
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(1);
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  /**
   * A 10 s timeout, a 24 h window, 1,024 attempts in flight per node, no rate limit, and 5 minutes
   * of processing time.
   */
  public static final ServicePolicy DEFAULT =
      new ServicePolicy(
          Duration.ofSeconds(10), Duration.ofHours(24), 1024, Double.POSITIVE_INFINITY);

  /** Creates the policy of a service that deduplicates, with 5 minutes of processing time. */
  public ServicePolicy(
      Duration timeout, Duration idempotencyWindow, int maxConcurrency, double maxRatePerSecond) {
    this(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        Duration.ofMinutes(5),
        false,
        false);
  }

  public ServicePolicy {
    if (timeout.compareTo(MIN_TIMEOUT) < 0
        || timeout.compareTo(MAX_TIMEOUT) > 0
        || idempotencyWindow.compareTo(timeout.multipliedBy(10)) < 0) {
      throw new IllegalArgumentException(
          "timeout %s must be from 1 ms to 365 days, and at most a tenth of idempotencyWindow %s"
              .formatted(timeout, idempotencyWindow));
    }
    if (maxConcurrency < 1 || !(maxRatePerSecond > 0)) {
      throw new IllegalArgumentException(
          "maxConcurrency "
              + maxConcurrency
              + " and maxRatePerSecond "
              + maxRatePerSecond
              + " must be positive");
    }
    if (maxProcessingTime.isNegative()) {
      throw new IllegalArgumentException(
          "maxProcessingTime " + maxProcessingTime + " must not be negative");
    }
  }

  public ServicePolicy withTimeout(Duration timeout) {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        isAtMostOnce,
        requiresArchivedIntents);
  }

  public ServicePolicy withIdempotencyWindow(Duration idempotencyWindow) {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        isAtMostOnce,
        requiresArchivedIntents);
  }

  public ServicePolicy withMaxConcurrency(int maxConcurrency) {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        isAtMostOnce,
        requiresArchivedIntents);
  }

  public ServicePolicy withMaxRatePerSecond(double maxRatePerSecond) {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        isAtMostOnce,
        requiresArchivedIntents);
  }

  public ServicePolicy withMaxProcessingTime(Duration maxProcessingTime) {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        isAtMostOnce,
        requiresArchivedIntents);
  }

  /**
   * Declares a service that does not deduplicate by call id. A request that may have taken effect
   * is never sent again, by any node; the handler gets a {@link CallOutcomeUnknownException}
   * instead. Each attempt costs one more commit.
   */
  public ServicePolicy withAtMostOnceDelivery() {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        true,
        requiresArchivedIntents);
  }

  /**
   * Sends a call only once the cluster's archive has it, and everything that led to it. After a
   * restore at the latest point, no call is then repeated under a new id, and the service needs no
   * {@code enable-calls}. Each call waits for about one {@code archive.upload-interval}, and for as
   * long as the store or any partition is unavailable. A node without an archive refuses to start.
   */
  public ServicePolicy withArchivedIntents() {
    return new ServicePolicy(
        timeout,
        idempotencyWindow,
        maxConcurrency,
        maxRatePerSecond,
        maxProcessingTime,
        isAtMostOnce,
        true);
  }
}
