package dev.dockslip.engine;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.partition.PartitionEnvironment;
import dev.dockslip.engine.spi.ApplicationStore;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.engine.spi.WorkerScheduler;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.StateStore;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything through which a node reaches the outside world.
 *
 * @param wallClockNanos nanoseconds since the Unix epoch
 * @param random used on the event loop only
 * @param backgroundExecutor runs checkpoints and snapshots, which block on the disk
 * @param scanExecutor runs journal reads, each on several threads if it has them
 * @param shortages polled on the event loop; see {@link ShortageReports}
 * @param maxRowBytes polled on the event loop; replaces {@link NodeSettings#maxDirtyBytes} while it
 *     is lower, because the disk or the heap has no room for that many rows
 * @param diskUsage polled on the event loop; empty if it has not been measured
 * @param archive null if the node has none
 * @param fatalErrorHandler must stop the node; called on any thread
 */
public record NodeEnvironment(
    EventLoop eventLoop,
    Network network,
    LongSupplier wallClockNanos,
    RandomGenerator random,
    LogStore logStore,
    StateStore stateStore,
    Executor backgroundExecutor,
    Executor scanExecutor,
    WorkerScheduler workerScheduler,
    ServiceTransport serviceTransport,
    ApplicationStore applicationStore,
    Supplier<Set<Shortage>> shortages,
    LongSupplier maxRowBytes,
    Supplier<Optional<Response.DiskUsage>> diskUsage,
    InvocationTracer tracer,
    @Nullable LogArchive archive,
    Consumer<Throwable> fatalErrorHandler)
    implements PartitionEnvironment {
  /** Creates an environment that does not measure {@code diskUsage}, and records no spans. */
  public NodeEnvironment(
      EventLoop eventLoop,
      Network network,
      LongSupplier wallClockNanos,
      RandomGenerator random,
      LogStore logStore,
      StateStore stateStore,
      Executor backgroundExecutor,
      Executor scanExecutor,
      WorkerScheduler workerScheduler,
      ServiceTransport serviceTransport,
      ApplicationStore applicationStore,
      Supplier<Set<Shortage>> shortages,
      LongSupplier maxRowBytes,
      @Nullable LogArchive archive,
      Consumer<Throwable> fatalErrorHandler) {
    this(
        eventLoop,
        network,
        wallClockNanos,
        random,
        logStore,
        stateStore,
        backgroundExecutor,
        scanExecutor,
        workerScheduler,
        serviceTransport,
        applicationStore,
        shortages,
        maxRowBytes,
        Optional::empty,
        InvocationTracer.OFF,
        archive,
        fatalErrorHandler);
  }
}
