package dev.dockslip.benchmarks.resources;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The growth of counters since their first sample. A counter that appears later started at 0, and
 * one that disappears, with its thread or connection, keeps its last value.
 */
final class CounterSet<K> {
  private final Map<K, Long> initialValues;
  private final Map<K, Long> increases = new HashMap<>();

  CounterSet(Map<K, Long> initialValues) {
    this.initialValues = initialValues;
  }

  void addSample(Map<K, Long> values) {
    values.forEach((key, value) -> increases.put(key, value - initialValues.getOrDefault(key, 0L)));
  }

  Map<K, Long> getIncreases() {
    return increases;
  }

  /** Returns the sum of the increases over {@code divisor}, or null if there was no counter. */
  @Nullable Long divideTotal(double divisor) {
    return increases.isEmpty()
        ? null
        : Math.round(increases.values().stream().mapToLong(Long::longValue).sum() / divisor);
  }
}
