package dev.dockslip.testkit;

import dev.dockslip.engine.partition.PartitionEnvironment;
import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** The threads of one run of a node, as tasks on the test's thread. A crash drops them all. */
final class VirtualProcess implements EventLoop, PartitionEnvironment {
  private record Task(long dueNanos, long sequence, Runnable action) {}

  private final Queue<Task> tasks =
      new PriorityQueue<>(
          Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::sequence));
  private final LongSupplier clock;
  private final Executor handlerExecutor;
  private long nextSequence;

  VirtualProcess(LongSupplier clock, Executor handlerExecutor) {
    this.handlerExecutor = handlerExecutor;
    this.clock = clock;
  }

  /** Runs the next task that is due, and returns whether there was one. */
  boolean runNextTask() {
    if (tasks.isEmpty() || tasks.element().dueNanos() > getNanoTime()) {
      return false;
    }
    tasks.remove().action().run();
    return true;
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(getNanoTime() + delayNanos, nextSequence++, task));
  }

  @Override
  public long getNanoTime() {
    return clock.getAsLong();
  }

  @Override
  public EventLoop eventLoop() {
    return this;
  }

  @Override
  public Executor backgroundExecutor() {
    return this;
  }

  @Override
  public Executor scanExecutor() {
    return this;
  }

  @Override
  public boolean loadsRowsInAdvance() {
    return false;
  }

  @Override
  public WorkerScheduler workerScheduler() {
    return worker -> () -> execute(() -> runRound(worker));
  }

  @Override
  public Consumer<Throwable> fatalErrorHandler() {
    return failure -> {
      throw new AssertionError("the engine failed", failure);
    };
  }

  private void runRound(PartitionWorker worker) {
    for (HandlerRun run = worker.poll(); run != null; run = worker.poll()) {
      handlerExecutor.execute(run::execute);
      worker.complete(run);
    }
  }
}
