package dev.dockslip.client;

import dev.dockslip.protocol.transport.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;

/** An event loop on virtual time, which the test's thread drives. */
final class ManualEventLoop implements EventLoop {
  private record Task(long timeNanos, long sequence, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::timeNanos).thenComparingLong(Task::sequence));
  private long nowNanos;
  private long taskCount;

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  void runDueTasks() {
    advanceTime(Duration.ZERO);
  }

  void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().timeNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.timeNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }
}
