package dev.dockslip.engine.call;

import dev.dockslip.api.ServicePolicy;
import java.util.concurrent.TimeUnit;

/**
 * Decides when a service may get another attempt: a token bucket for the rate, and a concurrency
 * limit that doubles as a circuit breaker. Each failure lowers the limit by one and each definite
 * result raises it by one, so it stays at its maximum unless most attempts fail. At one, the
 * circuit is open: single probes go out, spaced apart, until one succeeds.
 */
final class ServiceLimiter {
  private static final long PROBE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final double BURST_SECONDS = 0.02;

  private final int maxConcurrency;
  private final double clusterRatePerSecond;
  private double tokensPerNano;
  private double maxTokens;
  private int concurrencyLimit;
  private boolean isCircuitOpen;
  private double tokens;
  private long refillNanos;
  private long nextProbeNanos;

  ServiceLimiter(ServicePolicy policy, long nowNanos) {
    clusterRatePerSecond = Math.min(policy.maxRatePerSecond(), 1e12);
    maxConcurrency = policy.maxConcurrency();
    concurrencyLimit = maxConcurrency;

    maxTokens = 1 + clusterRatePerSecond * BURST_SECONDS;
    tokens = maxTokens;
    refillNanos = nowNanos;
    nextProbeNanos = nowNanos;
  }

  void setRateShare(double share, long nowNanos) {
    refillTokens(nowNanos);
    tokensPerNano = clusterRatePerSecond * share / 1e9;
    maxTokens = 1 + clusterRatePerSecond * share * BURST_SECONDS;
  }

  boolean isAttemptAllowed(int inFlightCount, long nowNanos) {
    refillTokens(nowNanos);
    return tokens >= 1 && inFlightCount < concurrencyLimit && nowNanos - nextProbeNanos >= 0;
  }

  void onAttemptStarted() {
    tokens--;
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

  private void refillTokens(long nowNanos) {
    tokens = Math.min(maxTokens, tokens + (nowNanos - refillNanos) * tokensPerNano);
    refillNanos = nowNanos;
  }
}
