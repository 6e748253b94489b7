package dev.dockslip.server.containment;

import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Detects a JVM that does little but collect a full heap. Code that cannot be stopped, such as a
 * loop on a thread of the JDK, keeps it in that state for minutes before any allocation fails. Its
 * samples allocate nothing.
 */
public final class ThrashingDetector {
  private static final Set<String> FULL_COLLECTOR_NAMES =
      Set.of("G1 Old Generation", "MarkSweepCompact", "PS MarkSweep");
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long MIN_WINDOW_MILLIS = 5000;

  /** A run that can be stopped is so after one, and the next one frees its memory. */
  private static final int MIN_COLLECTING_SAMPLE_COUNT = 4;

  private static final double MIN_PAUSE_RATIO = 0.75;

  private long lastFullCollectionCount;
  private long windowStartMillis;
  private long windowStartPauseMillis;

  /** The samples of the window that have found further full collections. */
  private int collectingSampleCount;

  ThrashingDetector() {}

  /** Starts a thread that runs {@code action} once the JVM thrashes. That must not need heap. */
  public static void startThread(Runnable action) {
    GarbageCollectorMXBean[] collectors =
        ManagementFactory.getGarbageCollectorMXBeans().toArray(GarbageCollectorMXBean[]::new);
    for (GarbageCollectorMXBean collector : collectors) {
      if (FULL_COLLECTOR_NAMES.contains(collector.getName())) {
        Thread.ofPlatform()
            .name("thrashing-detector")
            .daemon()
            .start(
                () -> {
                  new ThrashingDetector().waitUntilThrashing(collectors, collector);
                  action.run();
                });
      }
    }
  }

  private void waitUntilThrashing(
      GarbageCollectorMXBean[] collectors, GarbageCollectorMXBean fullCollector) {
    long pauseMillis;
    do {
      LockSupport.parkNanos(SAMPLE_INTERVAL_NANOS);
      pauseMillis = 0;
      for (GarbageCollectorMXBean collector : collectors) {
        pauseMillis += collector.getCollectionTime();
      }
    } while (!addSample(
        System.nanoTime() / 1_000_000,
        pauseMillis,
        fullCollector.getCollectionCount(),
        HeapUsage.getUsedBytes() >= HeapUsage.CRITICAL_BYTES));
  }

  /** Takes the JVM's totals, and returns whether it thrashes. */
  boolean addSample(
      long nowMillis, long pauseMillis, long fullCollectionCount, boolean isHeapCritical) {
    boolean hasCollected = fullCollectionCount != lastFullCollectionCount;
    lastFullCollectionCount = fullCollectionCount;
    long windowMillis = nowMillis - windowStartMillis;
    boolean isWindowComplete = windowMillis >= MIN_WINDOW_MILLIS;
    if (!isHeapCritical
        || (isWindowComplete
            && pauseMillis - windowStartPauseMillis < MIN_PAUSE_RATIO * windowMillis)) {
      collectingSampleCount = 0;
    }
    if (isHeapCritical && hasCollected && collectingSampleCount++ == 0) {
      windowStartMillis = nowMillis;
      windowStartPauseMillis = pauseMillis;
    }
    return isWindowComplete && collectingSampleCount >= MIN_COLLECTING_SAMPLE_COUNT;
  }
}
