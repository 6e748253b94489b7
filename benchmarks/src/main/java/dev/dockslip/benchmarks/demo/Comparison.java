package dev.dockslip.benchmarks.demo;

import dev.dockslip.examples.freight.SnakeCaseJson;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * One row of the demo's table: the expected and the observed items of each shipment. They are
 * compared item by item, so a duplicate cannot make up for a loss.
 */
final class Comparison {
  /** The totals of a comparison. */
  @SnakeCaseJson
  record Summary(String name, int expectedCount, int observedCount, boolean matches) {}

  private final String name;
  private final Map<String, List<String>> expected = new TreeMap<>();
  private final Map<String, List<String>> observed = new TreeMap<>();

  Comparison(String name) {
    this.name = name;
  }

  void addExpected(String key, String item, int count) {
    addItems(expected, key, item, count);
  }

  void addObserved(String key, String item, int count) {
    addItems(observed, key, item, count);
  }

  Summary summarize() {
    return new Summary(name, countItems(expected), countItems(observed), expected.equals(observed));
  }

  /** Describes the first key whose items differ. */
  Optional<String> findMismatch() {
    return Stream.concat(expected.keySet().stream(), observed.keySet().stream())
        .filter(key -> !Objects.equals(expected.get(key), observed.get(key)))
        .findFirst()
        .map(
            key ->
                "%s of %s: expected %s, observed %s"
                    .formatted(
                        name,
                        key,
                        expected.getOrDefault(key, List.of()),
                        observed.getOrDefault(key, List.of())));
  }

  private static void addItems(
      Map<String, List<String>> itemsByKey, String key, String item, int count) {
    if (count > 0) {
      itemsByKey
          .computeIfAbsent(key, _ -> new ArrayList<>())
          .addAll(Collections.nCopies(count, item));
    }
  }

  private static int countItems(Map<String, List<String>> itemsByKey) {
    return itemsByKey.values().stream().mapToInt(List::size).sum();
  }
}
