package dev.dockslip.benchmarks.load;

import dev.dockslip.benchmarks.resources.ResourceUsage;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Everything that was measured at one rate.
 *
 * @param usage null if the servers' processes were not observed
 */
public record RateResult(
    Measurement measurement, Map<String, Number> secondaryFigures, @Nullable ResourceUsage usage) {
  /** Returns this result with more secondary figures. */
  public RateResult addFigures(Map<String, Number> figures) {
    Map<String, Number> merged = new LinkedHashMap<>(secondaryFigures);
    merged.putAll(figures);
    return new RateResult(measurement, merged, usage);
  }
}
