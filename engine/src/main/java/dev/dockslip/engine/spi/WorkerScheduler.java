package dev.dockslip.engine.spi;

/** Runs partitions off the event loop. */
public interface WorkerScheduler {
  /**
   * Registers {@code worker}, and returns a thread-safe action that wakes it. After each wake-up,
   * the scheduler runs this loop at least once more, on one thread at a time:
   *
   * <pre>{@code
   * while ((run = worker.poll()) != null) {
   *   run.execute();
   *   worker.complete(run);
   * }
   * }</pre>
   *
   * <p>Between {@code poll} and {@code complete}, it may {@link PartitionWorker#detach} a run that
   * is slow or expected to be. The loop then continues without that run, which completes on its
   * own. An exception from the worker is fatal to the node.
   */
  Runnable register(PartitionWorker worker);

  /** Returns how many partitions can run at the same time. */
  default int getThreadCount() {
    return 1;
  }

  /**
   * Returns the id of the calling thread, as {@link PartitionWorker#isReadingState} takes it. The
   * default suits a scheduler that has one thread.
   */
  default long getCurrentThreadId() {
    return 0;
  }
}
