package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.concurrent.TimeUnit;

/**
 * A node's concurrency limit for one service, which doubles as a circuit breaker. Each failure
 * lowers the limit by one and each definite result raises it by one, so it stays at its maximum
 * unless most attempts fail. At one, the circuit is open: single probes go out, spaced apart, until
 * one succeeds.
 */
final class ServiceLimiter {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final int maxConcurrency;
  private int concurrencyLimit;
  private boolean isCircuitOpen;
  private long nextProbeNanos;

  ServiceLimiter(ServicePolicy policy, long nowNanos) {
    maxConcurrency = policy.maxConcurrency();
    concurrencyLimit = maxConcurrency;

    nextProbeNanos = nowNanos;
  }

  /** Returns how many more attempts may start. */
  int countAllowedAttempts(int inFlightCount, long nowNanos) {
    return nowNanos - nextProbeNanos >= 0 ? Math.max(0, concurrencyLimit - inFlightCount) : 0;
  }

  boolean isCircuitOpen() {
    return isCircuitOpen;
  }

  void onDefiniteResult() {
    isCircuitOpen = false;
    concurrencyLimit = Math.min(maxConcurrency, concurrencyLimit + 1);
  }

  void onAmbiguousResult(long nowNanos) {
    if (concurrencyLimit > 1) {
      concurrencyLimit--;
    } else {
      isCircuitOpen = true;
      nextProbeNanos = nowNanos + PROBE_INTERVAL_NANOS;
    }
  }
}
