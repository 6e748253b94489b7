package dev.dockslip.server.containment;

import static dev.dockslip.server.containment.ResourceGuard.THREADS;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Stops an application's own threads, such as those of an executor or a parallel stream, from
 * exhausting the heap. Such a thread may not recover from the error, so the heap must be critical
 * first. The runtime's threads are sampled too, but never poll.
 */
final class UnguardedThreads {
  /** Short enough that the growth of the node's caches is not attributed to a busy thread. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final Set<Long> guardedThreadIds;
  private final Map<Long, ThreadWindow> windows = new HashMap<>();
  private long startNanos = System.nanoTime() - WINDOW_NANOS;
  private long lastRetainedBytes;

  UnguardedThreads(Set<Long> guardedThreadIds) {
    this.guardedThreadIds = guardedThreadIds;
  }

  void takeSample(long nowNanos, long retainedBytes) {
    if (nowNanos - startNanos >= WINDOW_NANOS) {
      startNanos = nowNanos;
      windows.clear();
    } else if (retainedBytes == lastRetainedBytes) {
      return;
    }
    lastRetainedBytes = retainedBytes;
    for (long threadId : THREADS.getAllThreadIds()) {
      windows.computeIfAbsent(threadId, _ -> new ThreadWindow(threadId, retainedBytes));
    }
    windows.keySet().removeAll(guardedThreadIds);
    var causes = AllocationWindow.findCausesOfGrowth(windows.values(), retainedBytes);
    if (retainedBytes >= HeapUsage.CRITICAL_BYTES) {
      causes.forEach(window -> window.requestStop(retainedBytes));
    }
  }

  private final class ThreadWindow extends AllocationWindow {
    private final long threadId;

    ThreadWindow(long threadId, long retainedBytes) {
      this.threadId = threadId;
      restartWindow(retainedBytes);
    }

    @Override
    long getAllocatedBytes() {
      return THREADS.getThreadAllocatedBytes(threadId);
    }

    void requestStop(long retainedBytes) {
      long endNanos = System.nanoTime() + WINDOW_NANOS;
      StopRequest.submitRequest(
          new StopRequest(
              threadId,
              createError(),
              StopRequest.Repetition.NEVER,
              () -> !guardedThreadIds.contains(threadId) && System.nanoTime() - endNanos < 0));
      restartWindow(retainedBytes);
    }
  }
}
