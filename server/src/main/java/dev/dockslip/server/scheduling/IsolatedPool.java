package dev.dockslip.server.scheduling;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.server.containment.HeapReserve;
import dev.dockslip.server.containment.HeapShare;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Executes detached runs in the order of {@link WaitingRuns}, a limited number at once. An
 * abandoned run stops counting against the limit, because it may never return.
 *
 * <p>The engine bounds the queue: a key has one open run, which counts against the backlog quota.
 */
final class IsolatedPool {
  /** What the limit bounds. */
  enum Resource {
    THREADS,

    /** A run also stops counting once it blocks or may be an endless loop. */
    CORES
  }

  private final Resource resource;
  private final Executor threads;
  private final Watchdog watchdog;
  private final SlowRunPredictor predictor;
  private final WaitingRuns<IsolatedRun> waitingRuns = new WaitingRuns<>();

  /**
   * Further threads, for the runs that a due timer waits for. Blocked runs may free none in time.
   */
  private final int reservedSlotCount;

  /** Negative while reserved slots are in use. */
  private int freeSlotCount;

  IsolatedPool(
      Resource resource,
      int maxRunCount,
      Executor threads,
      Watchdog watchdog,
      SlowRunPredictor predictor) {
    this.resource = resource;
    this.freeSlotCount = maxRunCount;
    reservedSlotCount = resource == Resource.THREADS ? maxRunCount / 4 : 0;
    this.threads = threads;
    this.watchdog = watchdog;
    this.predictor = predictor;
  }

  void submit(PartitionWorker worker, HandlerRun run) {
    startRun(enqueueAndAcquireSlot(new IsolatedRun(worker, run, /* lease= */ null)));
  }

  private void startRun(@Nullable IsolatedRun run) {
    if (run != null) {
      threads.execute(run::execute);
    }
  }

  private synchronized @Nullable IsolatedRun enqueueAndAcquireSlot(IsolatedRun run) {
    waitingRuns.addRun(run, run.run.getTimerDelayMillis(), run.run.followsCall(), getNowMillis());
    return acquireSlot();
  }

  private synchronized @Nullable IsolatedRun freeAndAcquireSlot() {
    freeSlotCount++;
    return acquireSlot();
  }

  /** Returns the run that gets a slot, or null if none does. */
  private @Nullable IsolatedRun acquireSlot() {
    if (freeSlotCount <= -reservedSlotCount) {
      return null;
    }
    IsolatedRun run =
        freeSlotCount > 0
            ? waitingRuns.pollRun(getNowMillis())
            : waitingRuns.pollDueRun(getNowMillis());
    if (run != null) {
      freeSlotCount--;
    }
    return run;
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class IsolatedRun implements RunMonitor.Listener {
    private final PartitionWorker worker;
    private final HandlerRun run;
    private final HeapShare.@Nullable Lease lease;
    private final AtomicBoolean holdsSlot = new AtomicBoolean(true);

    IsolatedRun(PartitionWorker worker, HandlerRun run, HeapShare.@Nullable Lease lease) {
      this.lease = lease;
      this.worker = worker;
      this.run = run;
    }

    void execute() {
      HeapShare.Lease grantedLease = lease != null ? lease : watchdog.tryAdmit(run, this::resubmit);
      if (grantedLease == null) {
        releaseSlot();
        return;
      }
      if (run.isSuspect()) {
        HeapReserve.collectGarbageIfFreed();
      }
      try (RunMonitor monitor = watchdog.monitorCurrentThread(worker, this)) {
        monitor.holdLease(grantedLease);
        if (monitor.execute(run)) {
          predictor.recordFastIsolatedRun(run);
        }
      }
      releaseSlot();
      worker.complete(run);
    }

    @Override
    public void onUnboundedRun() {
      if (resource == Resource.CORES) {
        releaseSlot();
      }
    }

    @Override
    public void onAbandonedRun() {
      releaseSlot();
    }

    private void resubmit(HeapShare.Lease grantedLease) {
      startRun(enqueueAndAcquireSlot(new IsolatedRun(worker, run, grantedLease)));
    }

    private void releaseSlot() {
      if (holdsSlot.getAndSet(false)) {
        startRun(freeAndAcquireSlot());
      }
    }
  }
}
