package dev.dockslip.engine.partition;

import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** The threads and the clock of a partition. */
public interface PartitionEnvironment {
  EventLoop eventLoop();

  /** Runs checkpoints. */
  Executor backgroundExecutor();

  /** Runs journal reads. */
  Executor scanExecutor();

  WorkerScheduler workerScheduler();

  /** Must stop the node. Called on any thread. */
  Consumer<Throwable> fatalErrorHandler();
}
