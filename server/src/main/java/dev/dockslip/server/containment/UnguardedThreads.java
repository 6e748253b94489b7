package dev.dockslip.server.containment;

import static dev.dockslip.server.containment.ResourceGuard.THREADS;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Stops an application's own threads, such as those of an executor or a parallel stream, from
 * exhausting the heap. Such a thread may not recover from the error, so the heap must be critical
 * first. The runtime's threads are sampled too, but never poll.
 */
final class UnguardedThreads {
  /** Short enough that the growth of the node's caches is not attributed to a busy thread. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  // Static, like the guard that owns the only instance.
  private static final Map<Long, ThreadWindow> WINDOWS = new ConcurrentHashMap<>();
  private static volatile boolean isCauseGuarded;

  private final Map<Long, GuardedThread> guardedThreads;
  private final long collectorThreadId;
  private long startNanos = System.nanoTime() - WINDOW_NANOS;
  private long lastRetainedBytes;
  private List<? extends AllocationWindow> causes = List.of();

  UnguardedThreads(Map<Long, GuardedThread> guardedThreads, long collectorThreadId) {
    this.collectorThreadId = collectorThreadId;
    this.guardedThreads = guardedThreads;
  }

  /** Returns how much the calling thread may have contributed to the heap's exhaustion. */
  static long estimateCurrentShare() {
    Thread thread = Thread.currentThread();
    if (isCauseGuarded) {
      return 0;
    }
    if (thread.isVirtual()) {
      return HeapReserve.BYTE_COUNT; // Unknown, so its further allocations decide.
    }
    ThreadWindow window = WINDOWS.get(thread.threadId());
    return window == null
        ? THREADS.getCurrentThreadAllocatedBytes()
        : window.getBytesAllocatedInWindow();
  }

  /**
   * Returns the threads that may have made the heap critical.
   *
   * @param hasGuardedCause whether a guarded callback accounts for the growth
   */
  List<? extends AllocationWindow> findCauses(
      long nowNanos, long retainedBytes, boolean hasGuardedCause) {
    isCauseGuarded = hasGuardedCause;
    if (hasGuardedCause) {
      causes = List.of();
      return causes;
    }
    if (causes.isEmpty() && nowNanos - startNanos >= WINDOW_NANOS) {
      startNanos = nowNanos;
      WINDOWS.clear();
    } else if (causes.isEmpty() && retainedBytes == lastRetainedBytes) {
      return causes;
    }
    lastRetainedBytes = retainedBytes;
    for (long threadId : THREADS.getAllThreadIds()) {
      WINDOWS.computeIfAbsent(threadId, _ -> new ThreadWindow(threadId, retainedBytes));
    }
    guardedThreads.values().forEach(guarded -> WINDOWS.remove(guarded.meteredThreadId));
    WINDOWS.remove(collectorThreadId);
    var largestWindows = AllocationWindow.findCausesOfGrowth(WINDOWS.values(), retainedBytes);
    causes = retainedBytes >= HeapUsage.CRITICAL_BYTES ? largestWindows : List.of();
    return causes;
  }

  private final class ThreadWindow extends AllocationWindow {
    private final long threadId;

    ThreadWindow(long threadId, long retainedBytes) {
      this.threadId = threadId;
      restartWindow(retainedBytes);
    }

    @Override
    long getThreadId() {
      return threadId;
    }

    @Override
    long getAllocatedBytes() {
      return THREADS.getThreadAllocatedBytes(threadId);
    }

    /** Throws one error, and only if the thread allocates further. */
    @Override
    void stopAllocation(long retainedBytes) {
      long endNanos = System.nanoTime() + WINDOW_NANOS;
      Error error = createError();
      AtomicBoolean isThrown = new AtomicBoolean();
      StopRequest.submitRequest(
          threadId,
          new StopRequest(
              StopPointSelector.Trigger.ALLOCATION,
              () ->
                  !isThrown.get()
                      && !guardedThreads.containsKey(threadId)
                      && System.nanoTime() - endNanos < 0,
              () -> {
                isThrown.set(true);
                return (Error) error.fillInStackTrace();
              }));
      restartWindow(retainedBytes);
    }
  }
}
