package dev.dockslip.verification.simulation.history;

import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The intervals in which a quota or a full inbox refused a producer's batches for one partition.
 */
public final class Stalls {
  private final Map<Long, Long> endNanosByStartNanos = new LinkedHashMap<>();
  private @Nullable Long openStartNanos;

  public void recordRefusal(long nowNanos) {
    if (openStartNanos == null) {
      openStartNanos = nowNanos;
    }
    endNanosByStartNanos.put(openStartNanos, nowNanos);
  }

  public void recordAcceptance() {
    openStartNanos = null;
  }

  /**
   * Returns the start of the first stall that lasts over {@code durationNanos} from {@code
   * minNanos} on, or the maximum value.
   */
  public long findStartNanos(long minNanos, long durationNanos) {
    return endNanosByStartNanos.entrySet().stream()
        .filter(stall -> stall.getValue() - Math.max(stall.getKey(), minNanos) > durationNanos)
        .mapToLong(Map.Entry::getKey)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }
}
