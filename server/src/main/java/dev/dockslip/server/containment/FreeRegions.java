package dev.dockslip.server.containment;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.util.List;

/**
 * Infers a lack of free regions in G1, which reports no count of them. After a collection, it gives
 * the young generation less than its minimum size only if no further region is free.
 */
final class FreeRegions {
  /** G1's minimum without {@code -XX:NewSize}. */
  private static final int DEFAULT_YOUNG_PERCENT = 5;

  /** Empty for other collectors. */
  private final List<MemoryPoolMXBean> youngPools =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(pool -> pool.getName().matches("G1 (Eden|Survivor) Space"))
          .toList();

  /** Below the minimum, which G1 rounds to whole regions. */
  private final long scarceYoungBytes = getMinYoungBytes() / 8 * 7;

  /**
   * Returns true only if the latest collection has left under {@code byteCount} in free regions.
   */
  boolean areFewerThan(long byteCount) {
    long youngBytes = 0;
    for (MemoryPoolMXBean pool : youngPools) {
      youngBytes += pool.getUsage().getCommitted();
    }
    return !youngPools.isEmpty() && youngBytes < Math.min(byteCount, scarceYoungBytes);
  }

  private static long getMinYoungBytes() {
    VMOption option =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class).getVMOption("NewSize");
    return switch (option.getOrigin()) {
      case DEFAULT, ERGONOMIC -> Runtime.getRuntime().maxMemory() / 100 * DEFAULT_YOUNG_PERCENT;
      default -> Long.parseLong(option.getValue());
    };
  }
}
