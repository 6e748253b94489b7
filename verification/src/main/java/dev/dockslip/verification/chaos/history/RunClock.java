package dev.dockslip.verification.chaos.history;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/** Monotonic microseconds since the epoch. They follow the wall clock unless that is stepped. */
public final class RunClock {
  private static final int CALIBRATION_SAMPLE_COUNT = 100;

  /** A delay between the two readings of a sample only lowers it, so the highest is the best. */
  private static final long OFFSET_NANOS =
      LongStream.generate(RunClock::sampleOffsetNanos)
          .limit(CALIBRATION_SAMPLE_COUNT)
          .max()
          .orElseThrow();

  private RunClock() {}

  public static long getTimeUs() {
    return (System.nanoTime() + OFFSET_NANOS) / 1000;
  }

  /** Returns the time at which {@code delay} will have passed. */
  public static long computeDeadlineUs(Duration delay) {
    return getTimeUs() + TimeUnit.MICROSECONDS.convert(delay);
  }

  public static void sleepUntil(long timeUs) {
    for (long nowUs = getTimeUs(); nowUs < timeUs; nowUs = getTimeUs()) {
      LockSupport.parkNanos((timeUs - nowUs) * 1000);
    }
  }

  public static void sleepFor(Duration duration) {
    sleepUntil(computeDeadlineUs(duration));
  }

  /** Polls {@code condition}, and returns whether it held before {@code timeout}. */
  public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineUs = computeDeadlineUs(timeout);
    while (!condition.getAsBoolean()) {
      if (getTimeUs() > deadlineUs) {
        return false;
      }
      sleepFor(Duration.ofMillis(50));
    }
    return true;
  }

  private static long sampleOffsetNanos() {
    Instant wallTime = Instant.now();
    long nanoTime = System.nanoTime();
    return ChronoUnit.NANOS.between(Instant.EPOCH, wallTime) - nanoTime;
  }
}
