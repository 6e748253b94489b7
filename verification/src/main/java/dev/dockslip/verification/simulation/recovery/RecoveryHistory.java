package dev.dockslip.verification.simulation.recovery;

import dev.dockslip.verification.simulation.checker.Violation;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Checks the promises that hold across a loss of acknowledged events. Events have unique names. */
final class RecoveryHistory {
  private static final String IDS_NEVER_REUSED = "IdsNeverReused";
  private static final String CALLS_SUSPENDED = "CallsSuspended";
  private static final String RETAINED_EFFECTS_EXACTLY_ONCE = "RetainedEffectsExactlyOnce";

  private final Map<String, String> eventsById = new HashMap<>();
  private final Set<String> calledEvents = new HashSet<>();
  private final List<Violation> violations = new ArrayList<>();

  /** The acknowledged events that no loss so far may have removed. */
  private final Set<String> retainedEvents = new TreeSet<>();

  private Set<Integer> suspendedPartitions = Set.of();

  void recordAcknowledgement(String event, String idScope, String invocationId) {
    retainedEvents.add(event);
    checkId("invocation id " + invocationId + " of " + idScope, event);
  }

  void recordCall(String event, int partition, String callId) {
    calledEvents.add(event);
    checkId("call id " + callId, event);
    if (suspendedPartitions.contains(partition)) {
      violations.add(
          new Violation(
              CALLS_SUSPENDED,
              "partition %d called for %s before enable-calls".formatted(partition, event)));
    }
  }

  /**
   * Records that only {@code events} are certain to remain, and that {@code partitions} must not
   * call.
   */
  void recordLoss(Set<String> events, Set<Integer> partitions) {
    retainedEvents.clear();
    retainedEvents.addAll(events);
    suspendedPartitions = partitions;
  }

  void recordCallsEnabled() {
    suspendedPartitions = Set.of();
  }

  Set<String> copyRetainedEvents() {
    return Set.copyOf(retainedEvents);
  }

  /**
   * Describes an effect of a retained event that is missing or repeated, for each such effect.
   *
   * @param appliedInputs the events and messages in the state of all keys
   */
  List<Violation> checkEffects(List<String> appliedInputs) {
    List<String> problems = new ArrayList<>();
    for (String event : retainedEvents) {
      for (String input : List.of(event, RecoveryWorkload.MESSAGE_PREFIX + event)) {
        int count = Collections.frequency(appliedInputs, input);
        if (count != 1) {
          problems.add("%s is applied %d times".formatted(input, count));
        }
      }
      if (!calledEvents.contains(event)) {
        problems.add(event + " has made no call");
      }
    }
    return problems.stream()
        .map(problem -> new Violation(RETAINED_EFFECTS_EXACTLY_ONCE, problem))
        .toList();
  }

  List<Violation> getViolations() {
    return violations;
  }

  private void checkId(String id, String event) {
    String firstEvent = eventsById.putIfAbsent(id, event);
    if (firstEvent != null && !firstEvent.equals(event)) {
      violations.add(
          new Violation(
              IDS_NEVER_REUSED, "%s belongs to %s and to %s".formatted(id, firstEvent, event)));
    }
  }
}
