package dev.dockslip.server.scheduling;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.engine.spi.PartitionWorker;
import dev.dockslip.server.containment.HeapReserve;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Executes detached runs in order of arrival, a limited number at once. An abandoned run stops
 * counting against the limit, because it may never return.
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
  private final Queue<IsolatedRun> waitingRuns = new ArrayDeque<>();
  private int freeSlotCount;

  IsolatedPool(
      Resource resource,
      int maxRunCount,
      Executor threads,
      Watchdog watchdog,
      SlowRunPredictor predictor) {
    this.resource = resource;
    this.freeSlotCount = maxRunCount;
    this.threads = threads;
    this.watchdog = watchdog;
    this.predictor = predictor;
  }

  void submit(PartitionWorker worker, HandlerRun run) {
    IsolatedRun isolatedRun = new IsolatedRun(worker, run);
    if (acquireSlotOrEnqueue(isolatedRun)) {
      threads.execute(isolatedRun::execute);
    }
  }

  private synchronized boolean acquireSlotOrEnqueue(IsolatedRun run) {
    if (freeSlotCount == 0) {
      waitingRuns.add(run);
      return false;
    }
    freeSlotCount--;
    return true;
  }

  private synchronized @Nullable IsolatedRun dequeueOrFreeSlot() {
    IsolatedRun nextRun = waitingRuns.poll();
    if (nextRun == null) {
      freeSlotCount++;
    }
    return nextRun;
  }

  private final class IsolatedRun implements RunMonitor.Listener {
    private final PartitionWorker worker;
    private final HandlerRun run;
    private final AtomicBoolean holdsSlot = new AtomicBoolean(true);

    IsolatedRun(PartitionWorker worker, HandlerRun run) {
      this.worker = worker;
      this.run = run;
    }

    void execute() {
      if (run.isSuspect()) {
        HeapReserve.collectGarbageIfFreed();
      }
      try (RunMonitor monitor = watchdog.monitorCurrentThread(worker, this)) {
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

    private void releaseSlot() {
      IsolatedRun nextRun = holdsSlot.getAndSet(false) ? dequeueOrFreeSlot() : null;
      if (nextRun != null) {
        threads.execute(nextRun::execute);
      }
    }
  }
}
