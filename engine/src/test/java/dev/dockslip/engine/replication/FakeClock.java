package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The simulated time and task queue that all nodes of a test share. */
final class FakeClock implements EventLoop {
  static final long MILLISECOND = 1_000_000;

  private record Task(long time, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::time).thenComparingLong(Task::sequence));
  private long now;
  private long taskCount;

  @Override
  public long getNanoTime() {
    return now;
  }

  @Override
  public void execute(Runnable action) {
    schedule(0, action);
  }

  @Override
  public void schedule(long delayNanos, Runnable action) {
    tasks.add(new Task(now + delayNanos, taskCount++, action));
  }

  void runFor(long millis) {
    long end = now + millis * MILLISECOND;
    while (!tasks.isEmpty() && tasks.peek().time() <= end) {
      Task task = tasks.remove();
      now = task.time();
      task.action().run();
    }
    now = end;
  }

  /**
   * Runs until {@code condition} holds, and fails after {@code timeoutMillis} of simulated time.
   */
  void runUntil(String description, long timeoutMillis, BooleanSupplier condition) {
    for (long elapsedMillis = 0; !condition.getAsBoolean(); elapsedMillis++) {
      assertThat(elapsedMillis).as("milliseconds until %s", description).isLessThan(timeoutMillis);
      runFor(1);
    }
  }
}
