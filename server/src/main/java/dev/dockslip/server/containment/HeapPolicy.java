package dev.dockslip.server.containment;

import java.lang.management.ThreadInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which threads are stopped for the heap's growth. The estimate of that growth includes
 * garbage, so they are first suspended, and are stopped only if a collection confirms it.
 */
final class HeapPolicy {
  /** A collection for waiting callbacks that leaves more than this is not repeated at once. */
  private static final long PRODUCTIVE_COLLECTION_BYTES = HeapUsage.MAX_BYTES / 16 * 7;

  private static final long COLLECTION_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** How long a collection waits for the suspects to reach a poll. */
  private static final long SUSPENSION_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final HeapUsage heap = new HeapUsage();
  private final OldGenerationCollector collector = new OldGenerationCollector(heap);
  private final UnguardedThreads unguardedThreads;
  private boolean hasCollected;
  private long suspensionNanos = System.nanoTime();
  private long retainedBytes;
  private long lastCollectionNanos = System.nanoTime() - COLLECTION_BACKOFF_NANOS;

  /** Whether a collection has confirmed that such callbacks fill the heap, and they still do. */
  private volatile boolean isShedding;

  HeapPolicy(Map<Long, GuardedThread> guardedThreads) {
    unguardedThreads = new UnguardedThreads(guardedThreads, collector.getThreadId());
  }

  /** Starts a sample, and returns its estimate. */
  long updateRetainedBytes() {
    hasCollected = collector.pollCompletion();
    retainedBytes = heap.estimateRetainedBytes();
    return retainedBytes;
  }

  void checkThreads(List<ObservedCallback> callbacks, long nowNanos) {
    List<ObservedCallback> causes = AllocationWindow.findCausesOfGrowth(callbacks, retainedBytes);
    List<ObservedCallback> largeCauses = causes.stream().filter(AllocationWindow::isLarge).toList();
    boolean isContended =
        retainedBytes >= HeapUsage.CONTENDED_BYTES && causes.size() > largeCauses.size();
    boolean hasKnownCause =
        !largeCauses.isEmpty() || callbacks.stream().anyMatch(ObservedCallback::hasHeapViolation);
    List<AllocationWindow> suspects =
        new ArrayList<>(unguardedThreads.findCauses(nowNanos, retainedBytes, hasKnownCause));
    largeCauses.stream()
        .filter(callback -> !callback.hasConclusiveHeapViolation())
        .forEach(suspects::add);
    isShedding = isContended && (isShedding || hasCollected);

    Set<Long> suspendedIds = new HashSet<>();
    if (hasCollected) {
      suspects.forEach(suspect -> suspect.stopAllocation(retainedBytes));
      suspensionNanos = nowNanos;
    } else if (suspects.isEmpty() && !isContended) {
      collector.cancelRequest();
      suspensionNanos = nowNanos;
    } else {
      // A collection counts whatever is alive at its start, such as the result of a JDK call.
      if (nowNanos - suspensionNanos >= SUSPENSION_TIMEOUT_NANOS
          || suspects.stream().noneMatch(HeapPolicy::isRunnable)) {
        collector.requestCollection();
      }
      suspects.forEach(suspect -> suspendedIds.add(suspect.getThreadId()));
      if (isContended && !isShedding) {
        callbacks.forEach(callback -> suspendedIds.add(callback.getThreadId()));
      }
    }
    for (ObservedCallback callback : callbacks) {
      callback.checkUnpolledAllocation(!hasCollected && suspects.contains(callback), retainedBytes);
      if (isShedding) {
        callback.requestShedding(() -> isShedding);
      }
    }
    StopRequest.setSuspendedThreads(suspendedIds);
    collectForAdmission(suspects.isEmpty() && !isContended && HeapShare.isRefusing(), nowNanos);
  }

  /**
   * Waiting callbacks allocate nothing, so nothing else may remove the garbage that delays them.
   */
  private void collectForAdmission(boolean isNeeded, long nowNanos) {
    if (!isNeeded) {
      collector.cancelOptionalRequest();
    } else if (collector.isRunning()) {
      lastCollectionNanos = nowNanos;
    } else if ((retainedBytes <= PRODUCTIVE_COLLECTION_BYTES
            && HeapShare.hasUncollectedAllocations())
        || nowNanos - lastCollectionNanos >= COLLECTION_BACKOFF_NANOS) {
      lastCollectionNanos = nowNanos;
      collector.requestOptionalCollection();
    }
  }

  private static boolean isRunnable(AllocationWindow window) {
    ThreadInfo info = ResourceGuard.THREADS.getThreadInfo(window.getThreadId());
    return info != null && info.getThreadState() == Thread.State.RUNNABLE;
  }
}
