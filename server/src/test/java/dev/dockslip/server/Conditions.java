package dev.dockslip.server;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** Waits in tests. The timeout only turns a hang into a failure. */
public final class Conditions {
  public static final Duration TIMEOUT = Duration.ofSeconds(60);

  private Conditions() {}

  public static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("timed out waiting until " + description);
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
  }

  public static <T> T awaitResult(CompletableFuture<T> future) {
    return future.copy().orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
