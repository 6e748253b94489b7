package dev.dockslip.verification.simulation;

import dev.dockslip.verification.simulation.checker.Violation;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The outcome of one seed.
 *
 * @param counters how often each fault and each rare path occurred
 */
public record RunResult(long seed, List<Violation> violations, SortedMap<String, Long> counters) {
  /** Returns the violations of both runs, and the sums of their counters. */
  RunResult merge(RunResult other) {
    SortedMap<String, Long> sums = new TreeMap<>(counters);
    other.counters.forEach((name, count) -> sums.merge(name, count, Long::sum));
    return new RunResult(
        seed, Stream.concat(violations.stream(), other.violations.stream()).toList(), sums);
  }
}
