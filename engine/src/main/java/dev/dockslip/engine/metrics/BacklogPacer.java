package dev.dockslip.engine.metrics;

import java.util.concurrent.TimeUnit;

/**
 * Limits how fast a backlog of calls or timers shrinks, while the node's commits are slow. After an
 * outage it would otherwise drain until the CPUs saturate, and delay every key.
 *
 * <p>Each item of the backlog needs a token. Tokens come at the drain rate, which falls by a factor
 * in each window with slow commits and rises by a smaller one in the others. An owner whose backlog
 * gets new items adds a token for each, so pacing never makes a backlog grow. See
 * journal/backlog-pacing.md.
 */
public final class BacklogPacer {
  /** More than one owner can drain. */
  private static final double MAX_DRAIN_RATE = 200_000;

  /** Covers a refill of several partitions' windows. */
  private static final double MAX_TOKEN_COUNT = 512;

  private static final long WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final double MAX_SLOW_COMMIT_SHARE = 0.05;
  private static final double DECREASE_FACTOR = 0.6;
  private static final double INCREASE_FACTOR = 1.04;

  private final EngineMetrics metrics;
  private double minDrainRate;
  private double drainRate = MAX_DRAIN_RATE;
  private double tokenCount = MAX_TOKEN_COUNT;
  private long refillNanos;
  private long windowStartNanos;
  private long windowItemCount;
  private long previousCommitCount;
  private long previousSlowCommitCount;

  /** Creates a pacer that always allows {@code minDrainRate} items per second. */
  public BacklogPacer(EngineMetrics metrics, double minDrainRate, long nowNanos) {
    this.minDrainRate = minDrainRate;
    this.metrics = metrics;
    refillNanos = nowNanos;
    windowStartNanos = nowNanos;
  }

  /** Returns whether an item of the backlog may start. */
  public boolean hasToken(long nowNanos) {
    addTokens((nowNanos - refillNanos) / 1e9 * drainRate);
    refillNanos = nowNanos;
    return tokenCount >= 1 || drainRate == MAX_DRAIN_RATE;
  }

  public void addTokens(double count) {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + count);
  }

  public void takeToken() {
    tokenCount = Math.max(0, tokenCount - 1);
    windowItemCount++;
  }

  public void setMinDrainRate(double minDrainRate) {
    this.minDrainRate = minDrainRate;
  }

  /** Makes the drain start again from its minimum rate. */
  public void resetDrainRate() {
    drainRate = minDrainRate;
  }

  public void tick(long nowNanos) {
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    long commitCount = metrics.getCommitCount();
    long slowCommitCount = metrics.getSlowCommitCount();
    if (slowCommitCount - previousSlowCommitCount
        > MAX_SLOW_COMMIT_SHARE * (commitCount - previousCommitCount)) {
      double itemRate = windowItemCount * 1e9 / (nowNanos - windowStartNanos);
      drainRate = Math.max(minDrainRate, DECREASE_FACTOR * Math.min(drainRate, itemRate));
    } else {
      drainRate = Math.min(MAX_DRAIN_RATE, INCREASE_FACTOR * drainRate);
    }
    previousCommitCount = commitCount;
    previousSlowCommitCount = slowCommitCount;
    windowStartNanos = nowNanos;
    windowItemCount = 0;
  }
}
