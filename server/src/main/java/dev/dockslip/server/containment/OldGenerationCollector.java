package dev.dockslip.server.containment;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Semaphore;

/**
 * Removes the old generation's garbage on request, so that its size shows what is retained. With a
 * node's options, that takes only short pauses: a full collection could cost the leaderships.
 */
final class OldGenerationCollector {
  /** G1 prepares the mixed collections in one young collection, and then runs at most eight. */
  private static final int MAX_YOUNG_COLLECTION_COUNT = 10;

  /** Far smaller than a region. */
  private static final int FILLER_BYTES = 32 << 10;

  /** Keeps the compiler from removing the allocations. */
  @SuppressWarnings({"unused", "VolatileArrayField"})
  private static volatile byte[] filler = {};

  private final HeapUsage heap;
  private final Thread thread;
  private final boolean needsMixedCollections =
      isOptionSet("UseG1GC") && isOptionSet("ExplicitGCInvokesConcurrent");
  private final Semaphore startPermits = new Semaphore(0);
  private volatile boolean isRunning;

  /** Whether the result of the latest collection is still of use. */
  private volatile boolean isNeeded;

  /** Whether a collection without a result, which only frees memory, is still of use. */
  private volatile boolean isOptionalRequested;

  OldGenerationCollector(HeapUsage heap) {
    this.heap = heap;
    thread = Thread.ofPlatform().name("heap-collector").daemon().start(this::collectForever);
  }

  long getThreadId() {
    return thread.threadId();
  }

  /** Starts a collection, unless one is running. */
  void requestCollection() {
    if (!isRunning) {
      isNeeded = true;
      isRunning = true;
      startPermits.release();
    }
  }

  /** Starts a collection that {@link #pollCompletion} does not report, unless one is running. */
  void requestOptionalCollection() {
    if (!isRunning) {
      isOptionalRequested = true;
      isRunning = true;
      startPermits.release();
    }
  }

  void cancelOptionalRequest() {
    isOptionalRequested = false;
  }

  boolean isRunning() {
    return isRunning;
  }

  void cancelRequest() {
    isNeeded = false;
  }

  /** Returns true once for each collection that has ended without being cancelled. */
  boolean pollCompletion() {
    boolean isComplete = isNeeded && !isRunning;
    isNeeded &= !isComplete;
    return isComplete;
  }

  private void collectForever() {
    while (true) {
      try {
        startPermits.acquireUninterruptibly();
        if (needsMixedCollections) {
          System.gc();
          runMixedCollections();
        } else if (isNeeded) {
          System.gc();
        } else {
          runYoungCollection(); // An optional collection does not justify a long pause.
        }
      } catch (OutOfMemoryError _) {
        // The JVM has collected everything before it threw this.
      }
      isRunning = false;
    }
  }

  /** A concurrent cycle frees only empty regions. Only allocation makes G1 compact the others. */
  private void runMixedCollections() {
    int unproductiveCount = 0;
    for (int count = 0; count < MAX_YOUNG_COLLECTION_COUNT && unproductiveCount < 2; count++) {
      long previousBytes = heap.getOldGenerationBytes();
      runYoungCollection();
      unproductiveCount = heap.getOldGenerationBytes() < previousBytes ? 0 : unproductiveCount + 1;
    }
  }

  private void runYoungCollection() {
    for (long startCount = heap.getCollectionCount();
        (isNeeded || isOptionalRequested) && heap.getCollectionCount() == startCount; ) {
      filler = new byte[FILLER_BYTES];
    }
  }

  private static boolean isOptionSet(String name) {
    return Boolean.parseBoolean(
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption(name)
            .getValue());
  }
}
