package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.load.RateResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A kill and a restart that take place during the first rate. */
interface Restart {
  /** Waits until the cluster has recovered. */
  void awaitRecovery() throws InterruptedException;

  /** Returns {@code results} with the figures of the restart added to the first one. */
  List<RateResult> addFigures(List<RateResult> results);

  static List<RateResult> extendFirstResult(List<RateResult> results, Map<String, Number> figures) {
    List<RateResult> extendedResults = new ArrayList<>(results);
    extendedResults.set(0, results.getFirst().addFigures(figures));
    return extendedResults;
  }
}
