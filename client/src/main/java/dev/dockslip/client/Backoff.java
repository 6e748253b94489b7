package dev.dockslip.client;

import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/** Retry delays that double up to a limit, each shortened at random by up to half. */
final class Backoff {
  private final RandomGenerator random;
  private final long minNanos;
  private final long maxNanos;
  private long ceilingNanos;

  Backoff(RandomGenerator random, Duration minDelay, Duration maxDelay) {
    this.random = random;
    minNanos = minDelay.toNanos();
    maxNanos = maxDelay.toNanos();
    ceilingNanos = minNanos;
  }

  /** Returns the backoff for requests that a partition refuses as overloaded. */
  static Backoff createForOverload(RandomGenerator random) {
    return new Backoff(random, Duration.ofMillis(5), Duration.ofMillis(500));
  }

  long nextDelayNanos() {
    long delayNanos = ceilingNanos - random.nextLong(ceilingNanos / 2);
    ceilingNanos = Math.min(2 * ceilingNanos, maxNanos);
    return delayNanos;
  }

  /** Returns the next delay, or the one that {@code refusal} asks for if that is longer. */
  long nextDelayNanos(Response.Failure refusal) {
    return Math.max(nextDelayNanos(), TimeUnit.MILLISECONDS.toNanos(refusal.retryAfterMillis()));
  }

  void reset() {
    ceilingNanos = minNanos;
  }
}
