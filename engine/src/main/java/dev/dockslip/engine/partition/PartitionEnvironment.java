package dev.dockslip.engine.partition;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The threads and the clock of a partition. */
public interface PartitionEnvironment {
  EventLoop eventLoop();

  /** Runs checkpoints. */
  Executor backgroundExecutor();

  /** Runs journal reads, and the reads of rows that are about to be used. */
  Executor scanExecutor();

  /** Returns false if the order of invocations must not depend on which rows are in memory. */
  default boolean loadsRowsInAdvance() {
    return true;
  }

  default @Nullable LogArchive archive() {
    return null;
  }

  WorkerScheduler workerScheduler();

  default InvocationTracer tracer() {
    return InvocationTracer.OFF;
  }

  /** Must stop the node. Called on any thread. */
  Consumer<Throwable> fatalErrorHandler();
}
