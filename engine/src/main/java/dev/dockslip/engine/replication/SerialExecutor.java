package dev.dockslip.engine.replication;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Runs blocking tasks on a shared executor, one at a time and in order. Thread-safe. */
public final class SerialExecutor implements Executor {
  private final Executor delegate;
  private final Consumer<Throwable> failureHandler;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final AtomicInteger unfinishedCount = new AtomicInteger();

  public SerialExecutor(Executor delegate, Consumer<Throwable> failureHandler) {
    this.delegate = delegate;
    this.failureHandler = failureHandler;
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
    if (unfinishedCount.getAndIncrement() == 0) {
      delegate.execute(this::runTasks);
    }
  }

  /** Returns whether a task waits for its turn. */
  public boolean hasWaitingTask() {
    return !tasks.isEmpty();
  }

  private void runTasks() {
    do {
      try {
        tasks.remove().run();
      } catch (RuntimeException | Error cause) {
        failureHandler.accept(cause);
      }
    } while (unfinishedCount.decrementAndGet() > 0);
  }
}
