package dev.dockslip.benchmarks.verify;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication.State;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Checks the stored state of keys. Thread-safe.
 *
 * @param lastCallResults the result of each key index's last call, as the service logged it
 */
public record StateChecker(
    ExpectedResults expected, Map<Integer, String> lastCallResults, Violations violations) {
  /** Checks one key. An absent {@code stored} value counts as no events. */
  public void checkState(int keyIndex, Optional<State> stored) {
    State state = stored.orElseGet(State::new);
    expected.checkTotals("state", keyIndex, state.eventCount, state.checksum, violations);
    String expectedResult = lastCallResults.get(keyIndex);
    if (!Objects.equals(state.callResult, expectedResult)) {
      violations.add(
          "state of %s: call_result %s, expected %s"
              .formatted(Workload.formatKey(keyIndex), state.callResult, expectedResult));
    }
  }
}
