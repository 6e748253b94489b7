package dev.dockslip.server.scheduling;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.server.containment.HeapShare;
import dev.dockslip.server.containment.RunningInputs;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Samples the threads that run handlers. It counts its own ticks instead of reading a clock, so a
 * pause of the whole JVM counts as one tick. While no handler runs, it does not tick.
 */
final class Watchdog {
  private static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  /** Only a restart frees the threads of abandoned runs that never return. */
  private static final int MAX_ABANDONED_RUN_COUNT = 8192;

  private final RunAdmission admission = new RunAdmission(MAX_ABANDONED_RUN_COUNT);
  private final Duration handlerTimeout;
  private final RunningInputs runningInputs;
  private final Set<RunMonitor> monitors = ConcurrentHashMap.newKeySet();

  /** The monitors of abandoned runs that have not been interrupted yet. */
  private final Set<RunMonitor> abandonedMonitors = ConcurrentHashMap.newKeySet();

  private final SlowRunPredictor predictor;
  private final int maxThreadCount;
  private volatile boolean wasUsedSinceTick;
  private volatile @Nullable Thread parkedThread;

  /**
   * Creates a watchdog that reports no slow run while over {@code maxThreadCount} are monitored.
   */
  Watchdog(
      SlowRunPredictor predictor,
      int maxThreadCount,
      Duration handlerTimeout,
      RunningInputs runningInputs) {
    this.runningInputs = runningInputs;
    this.handlerTimeout = handlerTimeout;
    this.predictor = predictor;
    this.maxThreadCount = maxThreadCount;
  }

  /** Monitors the calling thread until the result is closed. */
  RunMonitor monitorCurrentThread(PartitionWorker worker, RunMonitor.Listener listener) {
    RunMonitor monitor =
        new RunMonitor(
            worker,
            predictor,
            handlerTimeout,
            runningInputs.acquireSlot(),
            listener,
            this::removeMonitor);
    monitors.add(monitor);
    resumeTicks();
    return monitor;
  }

  /** See {@link RunAdmission#isRestricted}. */
  boolean isRestricted(HandlerRun run) {
    return admission.isRestricted(run);
  }

  /** See {@link RunAdmission#tryAdmit}. The watchdog's thread runs {@code continuation}. */
  HeapShare.@Nullable Lease tryAdmit(HandlerRun run, Consumer<HeapShare.Lease> continuation) {
    HeapShare.Lease lease = admission.tryAdmit(run, continuation);
    if (lease == null) {
      resumeTicks();
    }
    return lease;
  }

  /** The body of the watchdog's thread, which also runs {@code tickListener} in each tick. */
  void inspectUntilInterrupted(Runnable tickListener) {
    while (!Thread.currentThread().isInterrupted()) {
      wasUsedSinceTick = false;
      LockSupport.parkNanos(this, TICK_NANOS);
      tickListener.run();
      boolean mayReport = monitors.size() <= maxThreadCount;
      monitors.forEach(monitor -> inspectMonitor(monitor, mayReport));
      abandonedMonitors.removeIf(RunMonitor::interruptIfTimedOut);
      admission.admitWaitingRuns();
      if (monitors.isEmpty() && abandonedMonitors.isEmpty() && !admission.hasWaitingRuns()) {
        parkWhileUnused();
      }
    }
  }

  private void inspectMonitor(RunMonitor monitor, boolean mayReport) {
    monitor.inspect(mayReport);
    HandlerRun slowRun = monitor.getSlowRun();
    if (slowRun == null) {
      return;
    }
    if (!monitor.hasLease()) {
      monitor.holdLease(admission.chargeRun(slowRun));
    }
    if (monitor.isAbandoned() && monitors.remove(monitor)) {
      admission.addAbandonedRuns(slowRun, 1);
      abandonedMonitors.add(monitor);
    }
  }

  private void removeMonitor(RunMonitor monitor) {
    if (!monitors.remove(monitor)) {
      admission.addAbandonedRuns(requireNonNull(monitor.getSlowRun()), -1);
    }
  }

  /** Causes at least one more tick. */
  void resumeTicks() {
    wasUsedSinceTick = true;
    LockSupport.unpark(parkedThread);
  }

  private void parkWhileUnused() {
    parkedThread = Thread.currentThread();
    if (!wasUsedSinceTick && !monitors.iterator().hasNext()) {
      LockSupport.park(this);
    }
    parkedThread = null;
  }
}
