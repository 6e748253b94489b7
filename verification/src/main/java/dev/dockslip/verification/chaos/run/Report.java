package dev.dockslip.verification.chaos.run;

import java.util.List;
import java.util.Map;

/**
 * The result of a run.
 *
 * @param violationCounts by promise or requirement
 * @param figures counts and measurements, by snake_case name
 */
public record Report(
    Map<String, Long> violationCounts, List<String> examples, Map<String, Long> figures) {
  public long countViolations() {
    return violationCounts.values().stream().mapToLong(count -> count).sum();
  }
}
