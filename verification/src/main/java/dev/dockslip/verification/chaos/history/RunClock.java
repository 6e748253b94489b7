package dev.dockslip.verification.chaos.history;

import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Monotonic microseconds since the epoch. They follow the wall clock unless that is stepped. */
public final class RunClock {
  @SuppressWarnings("TimeInStaticInitializer") // Any moment serves as the origin.
  private static final long ORIGIN_US = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());

  private static final long ORIGIN_NANOS = System.nanoTime();

  private RunClock() {}

  public static long getTimeUs() {
    return ORIGIN_US + (System.nanoTime() - ORIGIN_NANOS) / 1000;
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
}
