package dev.dockslip.engine.spi;

import org.jspecify.annotations.Nullable;

/** A partition's state machine, as its {@link WorkerScheduler} drives it. Thread-safe. */
public interface PartitionWorker {
  /**
   * Does pending work until a handler has to run, and returns that run. Returns null when idle, and
   * also after each batch, having woken itself, so that partitions share threads fairly.
   */
  @Nullable HandlerRun poll();

  /**
   * Lets the partition continue while {@code run} has not completed. Its input becomes durable, and
   * later inputs of its key wait in the inbox. Does nothing if the run has completed.
   */
  void detach(HandlerRun run);

  /** Takes the result of {@code run}. If the run was detached, this also wakes the worker. */
  void complete(HandlerRun run);

  /** Returns the id of the partition, or -1 for a worker that commits nothing. */
  default int getPartitionId() {
    return -1;
  }

  /** Returns whether a handler on {@code threadId} is inside a read of state. Never blocks. */
  boolean isReadingState(long threadId);
}
