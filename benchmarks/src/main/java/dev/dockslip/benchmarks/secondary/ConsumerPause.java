package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Blocks the consumer's threads after the warm-up, and measures how they catch up with a fixed
 * rate.
 */
final class ConsumerPause implements SecondaryLoad {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final double MAX_CAUGHT_UP_LAG_SECONDS = 0.1;

  private final Duration pause;
  private final double eventShare;
  private final LongAdder emitCount = new LongAdder();
  private volatile CompletableFuture<Void> resumption = CompletableFuture.completedFuture(null);

  /** {@code eventShare} is the fraction of the rate that this generator sends. */
  ConsumerPause(Duration pause, double eventShare) {
    this.eventShare = eventShare;
    this.pause = pause;
  }

  /** Counts one consumed emit, and blocks during the pause. */
  void countEmit(Progress emit) {
    if (!emit.marksReminder()) {
      emitCount.increment();
    }
    resumption.join();
  }

  /** Returns no figures if the consumer has not caught up by the end of {@code duration}. */
  @Override
  public Map<String, Number> measureLoad(Rate rate, Duration warmUp, Duration duration)
      throws InterruptedException {
    emitCount.reset();
    long startNanos = System.nanoTime();
    Thread.sleep(warmUp);
    resumption = new CompletableFuture<>();
    Thread.sleep(pause);
    long resumeCount = emitCount.sum();
    long resumeNanos = System.nanoTime();
    resumption.complete(null);

    while (System.nanoTime() - startNanos < warmUp.plus(duration).toNanos()) {
      Thread.sleep(POLL_INTERVAL);
      long nowNanos = System.nanoTime();
      double lagSeconds =
          (nowNanos - startNanos) / 1e9
              - emitCount.doubleValue() / (rate.eventsPerSecond() * eventShare);
      if (lagSeconds <= MAX_CAUGHT_UP_LAG_SECONDS) {
        return new TreeMap<>(
            Map.of(
                "catch_up_ms", TimeUnit.NANOSECONDS.toMillis(nowNanos - resumeNanos),
                "catch_up_emits_per_second",
                    Math.round((emitCount.sum() - resumeCount) * 1e9 / (nowNanos - resumeNanos))));
      }
    }
    return Map.of();
  }
}
