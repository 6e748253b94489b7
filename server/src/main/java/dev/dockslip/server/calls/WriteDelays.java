package dev.dockslip.server.calls;

import java.util.concurrent.TimeUnit;

/**
 * Decides whether an attempt of a rate-limited service needs a new permit before its write. A delay
 * that every attempt has changes no rate, so the shortest observed preparation, which is the time
 * for headers and a connection, does not count. Used on the service's event loop.
 */
final class WriteDelays {
  /** Attempts that are delayed for longer could be written together. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final long NO_SAMPLE = Long.MAX_VALUE;

  /**
   * An attempt that gets its headers and its connection.
   *
   * @param expectedNanos fixed at the start, so attempts that one stall releases excuse no other
   */
  record Preparation(long startNanos, long expectedNanos) {}

  private long minPreparationNanos = NO_SAMPLE;

  Preparation startPreparation(long nowNanos) {
    return new Preparation(nowNanos, minPreparationNanos == NO_SAMPLE ? 0 : minPreparationNanos);
  }

  /** Returns whether the permit that the attempt has used at {@code permitNanos} is stale. */
  boolean finishPreparation(Preparation preparation, long permitNanos, long nowNanos) {
    minPreparationNanos = Math.min(minPreparationNanos, nowNanos - preparation.startNanos());
    return nowNanos - permitNanos - preparation.expectedNanos() > MAX_DELAY_NANOS;
  }

  /**
   * Forgets the shorter preparations, after an attempt has got no new permit before its timeout or
   * the end of its connection. Its retry needs a new connection too, and would otherwise end in the
   * same way.
   */
  void recordRenewalTimeout(long preparationNanos) {
    minPreparationNanos = preparationNanos;
  }
}
