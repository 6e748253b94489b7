package dev.dockslip.verification.simulation.restore;

import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;

/** Runs the simulator until a condition holds, for the sequential steps of a seeded run. */
public final class RunWaiter {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Simulator simulator;

  public RunWaiter(Simulator simulator) {
    this.simulator = simulator;
  }

  /** Returns the deadline of a wait that starts now, for {@link #checkDeadline}. */
  public long computeDeadlineNanos() {
    return simulator.getNowNanos() + TIMEOUT.toNanos();
  }

  public <T> T awaitResult(String description, CompletableFuture<T> future)
      throws TimeoutException {
    waitUntil(description, future::isDone);
    if (future.isCompletedExceptionally()) {
      throw new TimeoutException(
          "%s while waiting until %s".formatted(future.exceptionNow(), description));
    }
    return future.resultNow();
  }

  public void waitUntil(String description, BooleanSupplier condition) throws TimeoutException {
    if (!simulator.runUntil(condition, TIMEOUT)) {
      throw createTimeoutException(description);
    }
  }

  public void checkDeadline(long deadlineNanos, String description) throws TimeoutException {
    if (simulator.getNowNanos() >= deadlineNanos) {
      throw createTimeoutException(description);
    }
  }

  private static TimeoutException createTimeoutException(String description) {
    return new TimeoutException("timeout after " + TIMEOUT + " while waiting until " + description);
  }
}
