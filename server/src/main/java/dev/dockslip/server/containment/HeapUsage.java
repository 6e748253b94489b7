package dev.dockslip.server.containment;

import com.sun.management.GarbageCollectorMXBean;
import com.sun.management.GcInfo;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Estimates the live heap without forcing a collection, whose pause could cost an election. */
final class HeapUsage {
  static final long MAX_BYTES = Runtime.getRuntime().maxMemory();

  /** From here on, callbacks that exceed their limit only together are stopped too. */
  static final long CONTENDED_BYTES = MAX_BYTES / 8 * 5;

  /** From here on, the heap may be exhausted before its next collection. */
  static final long CRITICAL_BYTES = MAX_BYTES / 4 * 3;

  /** Only the old generation supports a usage threshold. */
  private final List<MemoryPoolMXBean> oldPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && pool.isUsageThresholdSupported())
          .toList();

  private final List<MemoryPoolMXBean> youngPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getType() == MemoryType.HEAP && !pool.isUsageThresholdSupported())
          .toList();

  /** Omits G1's concurrent cycle, which counts the large arrays allocated during it as live. */
  private final List<GarbageCollectorMXBean> collectors =
      ManagementFactory.getPlatformMXBeans(GarbageCollectorMXBean.class).stream()
          .filter(collector -> collector.getMemoryPoolNames().length > 1)
          .toList();

  private long lastCollectionCount;
  private long bytesAfterCollection;
  private long survivorBytes;

  /**
   * Returns the size of the old generation after the latest collection. Large arrays enter it
   * without a collection, so its current size counts once that is critical.
   */
  long estimateRetainedBytes() {
    long collectionCount = getCollectionCount();
    if (collectionCount != lastCollectionCount) {
      bytesAfterCollection = readBytesAfterCollection(oldPools);
      survivorBytes = readBytesAfterCollection(youngPools);
      lastCollectionCount = collectionCount;
    }
    long currentBytes = getOldGenerationBytes();
    return currentBytes >= CRITICAL_BYTES
        ? currentBytes
        : Math.min(currentBytes, bytesAfterCollection);
  }

  /** Also counts the young objects that survived the latest collection. */
  long estimateSurvivingBytes() {
    long retainedBytes = estimateRetainedBytes();
    return retainedBytes + survivorBytes;
  }

  /** Returns the size of both generations, with their garbage. */
  static long getUsedBytes() {
    Runtime runtime = Runtime.getRuntime();
    return runtime.totalMemory() - runtime.freeMemory();
  }

  /** Thread-safe. */
  long getCollectionCount() {
    long collectionCount = 0;
    for (GarbageCollectorMXBean collector : collectors) {
      collectionCount += collector.getCollectionCount();
    }
    return collectionCount;
  }

  /** Thread-safe. */
  long getOldGenerationBytes() {
    long byteCount = 0;
    for (MemoryPoolMXBean pool : oldPools) {
      byteCount += pool.getUsage().getUsed();
    }
    return byteCount;
  }

  private long readBytesAfterCollection(List<MemoryPoolMXBean> pools) {
    return collectors.stream()
        .map(GarbageCollectorMXBean::getLastGcInfo)
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(GcInfo::getEndTime))
        .stream()
        .flatMap(
            info -> pools.stream().map(pool -> info.getMemoryUsageAfterGc().get(pool.getName())))
        .mapToLong(usage -> Objects.requireNonNull(usage).getUsed())
        .sum();
  }
}
