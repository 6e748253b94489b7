package dev.dockslip.engine.call;

import dev.dockslip.engine.metrics.EngineMetrics;
import java.util.concurrent.TimeUnit;

/**
 * Limits how fast one service's backlog shrinks, while the node's commits are slow. A service that
 * returns after an outage would otherwise get calls until the CPUs saturate, and delay every key.
 *
 * <p>An attempt of an old call needs a token. Each new call and each failed attempt adds one, so
 * pacing never makes a backlog grow. Further tokens come at the drain rate, which falls by a factor
 * in each window with slow commits and rises by a smaller one in the others. See
 * journal/backlog-pacing.md.
 */
final class BacklogPacer {
  static final double MIN_DRAIN_RATE = 1_000;

  /** More than one node can send. */
  private static final double MAX_DRAIN_RATE = 200_000;

  /** Covers a refill of several partitions' windows. */
  private static final double MAX_TOKEN_COUNT = 512;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final double MAX_SLOW_COMMIT_SHARE = 0.05;
  private static final double DECREASE_FACTOR = 0.6;
  private static final double INCREASE_FACTOR = 1.04;

  private final EngineMetrics metrics;
  private double drainRate = MAX_DRAIN_RATE;
  private double tokenCount = MAX_TOKEN_COUNT;
  private long refillNanos;
  private long windowStartNanos;
  private long windowAttemptCount;
  private long previousCommitCount;
  private long previousSlowCommitCount;

  BacklogPacer(EngineMetrics metrics, long nowNanos) {
    this.metrics = metrics;
    refillNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  /** Returns whether an attempt of an old call may start. */
  boolean hasToken(long nowNanos) {
    addTokens((nowNanos - refillNanos) / 1e9 * drainRate);
    refillNanos = nowNanos;
    return tokenCount >= 1 || drainRate == MAX_DRAIN_RATE;
  }

  void addTokens(double count) {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + count);
  }

  void onAttemptStarted() {
    tokenCount = Math.max(0, tokenCount - 1);
    windowAttemptCount++;
  }

  void tick(long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    long commitCount = metrics.getCommitCount();
    long slowCommitCount = metrics.getSlowCommitCount();
    if (slowCommitCount - previousSlowCommitCount
        > MAX_SLOW_COMMIT_SHARE * (commitCount - previousCommitCount)) {
      double attemptRate = windowAttemptCount * 1e9 / (nowNanos - windowStartNanos);
      drainRate = Math.max(MIN_DRAIN_RATE, DECREASE_FACTOR * Math.min(drainRate, attemptRate));
    } else {
      drainRate = Math.min(MAX_DRAIN_RATE, INCREASE_FACTOR * drainRate);
    }
    previousCommitCount = commitCount;
    previousSlowCommitCount = slowCommitCount;
    windowStartNanos = nowNanos;
    windowAttemptCount = 0;
  }
}
