package dev.dockslip.benchmarks.secondary;

import dev.dockslip.benchmarks.load.Rate;
import java.time.Duration;
import java.util.Map;

/** Runs on a thread of its own during each rate. It reports wrong answers as violations. */
public interface SecondaryLoad {
  /**
   * Runs for about {@code warmUp} and {@code duration}, and returns the figures of the latter by
   * name.
   */
  Map<String, Number> measureLoad(Rate rate, Duration warmUp, Duration duration)
      throws InterruptedException;
}
