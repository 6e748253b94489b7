package dev.dockslip.verification.simulation;

import dev.dockslip.verification.simulation.checker.Violation;
import java.util.List;
import java.util.SortedMap;

/**
 * The outcome of one seed.
 *
 * @param counters how often each fault and each rare path occurred
 */
public record RunResult(long seed, List<Violation> violations, SortedMap<String, Long> counters) {}
