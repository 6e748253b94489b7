package dev.dockslip.verification.chaos.run;

import dev.dockslip.verification.chaos.checker.Violations;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/**
 * The figures of a run, and their limits. They are computed once the history is complete. A figure
 * that is measured several times reports its worst value.
 */
public final class Measurements {
  private record Measurement(
      String name, ToLongFunction<Statistics> function, long minValue, long maxValue) {}

  private final List<Measurement> measurements = new ArrayList<>();
  private final boolean enforcesSpeed;

  Measurements(boolean enforcesSpeed) {
    this.enforcesSpeed = enforcesSpeed;
  }

  /** Adds a figure without a limit. */
  public void addFigure(String name, ToLongFunction<Statistics> function) {
    measurements.add(new Measurement(name, function, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /** Adds a figure that must be 0 in runs of every size. */
  public void requireZero(String name, ToLongFunction<Statistics> function) {
    requireAlwaysAtMost(name, 0, function);
  }

  /** Adds a figure that runs of every size limit to {@code maxValue}. */
  public void requireAlwaysAtMost(String name, long maxValue, ToLongFunction<Statistics> function) {
    measurements.add(new Measurement(name, function, Long.MIN_VALUE, maxValue));
  }

  /** Adds a figure that must be above 0 in runs of every size. */
  public void requirePositive(String name, ToLongFunction<Statistics> function) {
    measurements.add(new Measurement(name, function, 1, Long.MAX_VALUE));
  }

  /** Adds a figure that full runs limit to {@code maxValue}. */
  public void requireAtMost(String name, long maxValue, ToLongFunction<Statistics> function) {
    measurements.add(
        new Measurement(name, function, Long.MIN_VALUE, enforcesSpeed ? maxValue : Long.MAX_VALUE));
  }

  /** Adds a figure that must reach {@code minValue} in full runs. It can be measured only once. */
  public void requireAtLeast(String name, long minValue, ToLongFunction<Statistics> function) {
    measurements.add(
        new Measurement(name, function, enforcesSpeed ? minValue : Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /** Returns the figures, and adds those outside their limits to {@code violations}. */
  Map<String, Long> computeFigures(Statistics statistics, Violations violations) {
    Map<String, Long> figures = new LinkedHashMap<>();
    long[] values =
        measurements.parallelStream()
            .mapToLong(measurement -> measurement.function().applyAsLong(statistics))
            .toArray();
    for (int index = 0; index < values.length; index++) {
      Measurement measurement = measurements.get(index);
      long value = values[index];
      figures.merge(measurement.name(), value, Math::max);
      if (value > measurement.maxValue()) {
        violations
            .createReporter(measurement.name())
            .report(value + " is above the limit", measurement.maxValue());
      } else if (value < measurement.minValue()) {
        violations
            .createReporter(measurement.name())
            .report(value + " is below the limit", measurement.minValue());
      }
    }
    return figures;
  }
}
