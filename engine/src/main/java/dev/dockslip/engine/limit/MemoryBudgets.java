package dev.dockslip.engine.limit;

import static java.util.Objects.requireNonNull;

import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds each {@link MemoryUse} over all partitions of a node. Any account may use one half of a
 * budget. The other half is reserved in equal shares, so that a stalled partition cannot starve the
 * others. Thread-safe.
 */
public final class MemoryBudgets {
  record Budget(long sharedBytes, AtomicLong usedBytes, AtomicInteger accountCount) {}

  private final Map<MemoryUse, Budget> budgets = new EnumMap<>(MemoryUse.class);

  public MemoryBudgets(long totalBytes) {
    for (MemoryUse use : MemoryUse.values()) {
      long sharedBytes = totalBytes / 100 * use.percentage / 2;
      budgets.put(use, new Budget(sharedBytes, new AtomicLong(), new AtomicInteger()));
    }
  }

  public MemoryAccount openAccount(MemoryUse use) {
    return new MemoryAccount(requireNonNull(budgets.get(use)), use.maxAccountBytes);
  }
}
