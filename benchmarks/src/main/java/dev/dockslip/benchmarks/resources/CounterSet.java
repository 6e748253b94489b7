package dev.dockslip.benchmarks.resources;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;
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

  /** Returns the sums of the increases by {@code classifier}. */
  Map<String, Long> sumIncreases(Function<K, String> classifier) {
    Map<String, Long> sums = new HashMap<>();
    increases.forEach((key, increase) -> sums.merge(classifier.apply(key), increase, Long::sum));
    return sums;
  }

  /** Returns the sum of the increases over {@code divisor}, or null if there was no counter. */
  @Nullable Long divideTotal(double divisor) {
    return increases.isEmpty()
        ? null
        : Math.round(increases.values().stream().mapToLong(Long::longValue).sum() / divisor);
  }
}
