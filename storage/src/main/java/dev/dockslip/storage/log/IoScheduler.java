package dev.dockslip.storage.log;

import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs the log's tasks on its three executors, until the first failure or until it is stopped. */
final class IoScheduler {
  @FunctionalInterface
  interface IoTask {
    void run() throws IOException;
  }

  private final Executor eventLoop;
  private final Executor syncExecutor;
  private final Executor backgroundExecutor;
  private Consumer<Throwable> failureHandler = _ -> {};
  private @Nullable Throwable failure;
  private volatile boolean isStopped;

  IoScheduler(Executor eventLoop, Executor syncExecutor, Executor backgroundExecutor) {
    this.eventLoop = eventLoop;
    this.syncExecutor = syncExecutor;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Sets the receiver of the first failure, which may already have happened. */
  void setFailureHandler(Consumer<Throwable> handler) {
    failureHandler = handler;
    Throwable cause = failure;
    if (cause != null) {
      eventLoop.execute(() -> handler.accept(cause));
    }
  }

  void runOnEventLoop(Runnable task) {
    executeUnlessStopped(eventLoop, task);
  }

  void runOnSyncThread(IoTask task) {
    executeUnlessStopped(syncExecutor, () -> runReportingFailure(task));
  }

  void runInBackground(IoTask task) {
    executeUnlessStopped(backgroundExecutor, () -> runReportingFailure(task));
  }

  boolean isStopped() {
    return isStopped;
  }

  void stop() {
    isStopped = true;
  }

  private void executeUnlessStopped(Executor executor, Runnable task) {
    if (!isStopped) {
      executor.execute(
          () -> {
            if (!isStopped) {
              task.run();
            }
          });
    }
  }

  /** Runs {@code task} on the calling thread. */
  void runReportingFailure(IoTask task) {
    try {
      task.run();
    } catch (IOException | RuntimeException | Error cause) {
      runOnEventLoop(
          () -> {
            stop();
            failure = cause;
            failureHandler.accept(cause);
          });
    }
  }
}
