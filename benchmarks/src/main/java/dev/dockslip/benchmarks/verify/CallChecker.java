package dev.dockslip.benchmarks.verify;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.examples.freight.mock.Attempt;
import java.util.HashMap;
import java.util.Map;

/** Checks that the service saw exactly one id for each event that makes a call, and no other. */
public final class CallChecker {
  private final ExpectedResults expected;
  private final Violations violations;
  private final Map<Integer, String> idsBySequence = new HashMap<>();
  private final Map<Integer, String> resultsBySequence = new HashMap<>();

  public CallChecker(ExpectedResults expected, Violations violations) {
    this.expected = expected;
    this.violations = violations;
  }

  /** Checks the next attempt in the service's log. */
  public void checkAttempt(Attempt attempt) {
    String eventId = attempt.decodeRequest(WorkloadApplication.PAYMENTS).eventId();
    int sequence = expected.workload.parseSequence(eventId);
    if (sequence < 0 || !expected.callSequences.get(sequence)) {
      violations.add("event " + eventId + " must make no call, but made " + attempt.id());
      return;
    }
    String firstId = idsBySequence.putIfAbsent(sequence, attempt.id());
    if (firstId != null && !firstId.equals(attempt.id())) {
      violations.add(
          "event %s made a duplicate call: ids %s and %s"
              .formatted(eventId, firstId, attempt.id()));
    }
    if (attempt.executed()) {
      resultsBySequence.put(sequence, attempt.decodeResponse(WorkloadApplication.PAYMENTS).id());
    }
  }

  /**
   * Checks that no call is missing, and returns the call result that each key index must have
   * stored.
   */
  public Map<Integer, String> collectLastResults() {
    Map<Integer, String> resultsByKeyIndex = new HashMap<>();
    expected.callSequences.stream()
        .forEach(
            sequence -> {
              String result = resultsBySequence.get(sequence);
              if (result == null) {
                violations.add(
                    "the call of event "
                        + expected.workload.formatEventId(sequence)
                        + " was never executed");
              } else {
                resultsByKeyIndex.compute(
                    expected.workload.getKeyIndex(sequence),
                    (_, stored) ->
                        expected.workload.getVariation().callsAsynchronously()
                            ? Workload.addCallResult(stored, result)
                            : result);
              }
            });
    return resultsByKeyIndex;
  }
}
