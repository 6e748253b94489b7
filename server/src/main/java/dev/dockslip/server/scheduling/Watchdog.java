package dev.dockslip.server.scheduling;

import dev.dockslip.engine.spi.PartitionWorker;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Samples the threads that run handlers. It counts its own ticks instead of reading a clock, so a
 * pause of the whole JVM counts as one tick. While no handler runs, it does not tick.
 */
final class Watchdog {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Only a restart frees the threads of abandoned runs that never return. */
  private static final int MAX_ABANDONED_RUN_COUNT = 8192;

  private final AtomicInteger abandonedRunCount = new AtomicInteger();
  private final Duration handlerTimeout;
  private final Set<RunMonitor> monitors = ConcurrentHashMap.newKeySet();
  private final SlowRunPredictor predictor;
  private final int maxThreadCount;
  private volatile boolean wasUsedSinceTick;
  private volatile @Nullable Thread parkedThread;

  /**
   * Creates a watchdog that reports no slow run while over {@code maxThreadCount} are monitored.
   */
  Watchdog(SlowRunPredictor predictor, int maxThreadCount, Duration handlerTimeout) {
    this.handlerTimeout = handlerTimeout;
    this.predictor = predictor;
    this.maxThreadCount = maxThreadCount;
  }

  /** Monitors the calling thread until the result is closed. */
  RunMonitor monitorCurrentThread(PartitionWorker worker, RunMonitor.Listener listener) {
    RunMonitor monitor =
        new RunMonitor(worker, predictor, handlerTimeout, listener, this::removeMonitor);
    monitors.add(monitor);
    wasUsedSinceTick = true;
    LockSupport.unpark(parkedThread);
    return monitor;
  }

  /** The body of the watchdog's thread. */
  void inspectUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      wasUsedSinceTick = false;
      LockSupport.parkNanos(this, TICK_NANOS);
      boolean mayReport = monitors.size() <= maxThreadCount;
      monitors.forEach(monitor -> inspectMonitor(monitor, mayReport));
      if (monitors.isEmpty()) {
        parkWhileUnused();
      }
    }
  }

  private void inspectMonitor(RunMonitor monitor, boolean mayReport) {
    monitor.inspect(mayReport);
    if (monitor.isAbandoned()
        && monitors.remove(monitor)
        && abandonedRunCount.incrementAndGet() > MAX_ABANDONED_RUN_COUNT) {
      throw new IllegalStateException(
          "more than "
              + MAX_ABANDONED_RUN_COUNT
              + " abandoned handler runs ignore their interrupt; set a timeout on their blocking operations");
    }
  }

  private void removeMonitor(RunMonitor monitor) {
    if (!monitors.remove(monitor)) {
      abandonedRunCount.decrementAndGet();
    }
  }

  private void parkWhileUnused() {
    parkedThread = Thread.currentThread();
    if (!wasUsedSinceTick && !monitors.iterator().hasNext()) {
      LockSupport.park(this);
    }
    parkedThread = null;
  }
}
