package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.load.Rate;
import dev.dockslip.benchmarks.verify.Violations;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/** Starts reads at a fixed rate. A read's latency runs from its scheduled time. */
final class PacedReads implements SecondaryLoad {
  private static final int MAX_IN_FLIGHT_COUNT = 32_768;
  private static final long MIN_SLEEP_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  /** One kind of read. */
  interface Reader {
    /**
     * Starts a read and checks its answer. The result names the figures that its latency counts in.
     */
    CompletableFuture<String> startRead(RandomGenerator random);
  }

  private final int readsPerSecond;
  private final Reader reader;
  private final Violations violations;

  PacedReads(int readsPerSecond, Reader reader, Violations violations) {
    this.readsPerSecond = readsPerSecond;
    this.reader = reader;
    this.violations = violations;
  }

  @Override
  public Map<String, Number> measureLoad(Rate rate, Duration warmUp, Duration duration)
      throws InterruptedException {
    Map<String, Histogram> microsByName = new ConcurrentSkipListMap<>();
    Semaphore permits = new Semaphore(MAX_IN_FLIGHT_COUNT);
    RandomGenerator random = new SplittableRandom();
    long startNanos = System.nanoTime();
    long warmUpCount = warmUp.toSeconds() * readsPerSecond;
    for (long index = 0; index < warmUpCount + duration.toSeconds() * readsPerSecond; index++) {
      long dueNanos = startNanos + index * 1_000_000_000 / readsPerSecond;
      while (dueNanos - System.nanoTime() > 0) {
        LockSupport.parkNanos(Math.max(MIN_SLEEP_NANOS, dueNanos - System.nanoTime()));
      }
      boolean isMeasured = index >= warmUpCount;
      permits.acquire();
      var _ =
          reader
              .startRead(random)
              .whenComplete(
                  (name, failure) -> {
                    if (failure != null) {
                      violations.add("a read failed: " + failure);
                    } else if (isMeasured) {
                      microsByName
                          .computeIfAbsent(name, _ -> new ConcurrentHistogram(3))
                          .recordValue((System.nanoTime() - dueNanos) / 1_000);
                    }
                    permits.release();
                  });
    }
    permits.acquire(MAX_IN_FLIGHT_COUNT);

    Map<String, Number> figures = new LinkedHashMap<>();
    microsByName.forEach(
        (name, micros) -> {
          figures.put(name + "_count", micros.getTotalCount());
          figures.put(name + "_p50_ms", getMillis(micros, 50));
          figures.put(name + "_p90_ms", getMillis(micros, 90));
          figures.put(name + "_p99_ms", getMillis(micros, 99));
          figures.put(name + "_max_ms", getMillis(micros, 100));
        });
    return figures;
  }

  private static double getMillis(Histogram micros, double percentile) {
    return Math.round(micros.getValueAtPercentile(percentile) / 100.0) / 10.0;
  }
}
