package dev.dockslip.verification.simulation.recovery;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HandlerRun;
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

  private record InvocationKey(String key, long id) {}

  /** The partition of each invocation's latest run. Parent and child continue from one counter. */
  private final Map<InvocationKey, Integer> partitionsByInvocation = new HashMap<>();

  private final Map<String, String> eventsById = new HashMap<>();
  private final Set<String> calledEvents = new HashSet<>();
  private final List<Violation> violations = new ArrayList<>();

  /** The acknowledged events that no loss so far may have removed. */
  private final Set<String> retainedEvents = new TreeSet<>();

  private Set<Integer> suspendedPartitions = Set.of();

  void recordRun(HandlerRun run, int partition) {
    if (partition >= 0) {
      partitionsByInvocation.put(new InvocationKey(run.getKey(), run.getInvocationId()), partition);
    }
  }

  /** An id is unique in the partition that has run it, and for its key across splits. */
  void recordAcknowledgement(String event, String key, long invocationId) {
    retainedEvents.add(event);
    int partition =
        requireNonNull(partitionsByInvocation.get(new InvocationKey(key, invocationId)));
    checkId("invocation id " + invocationId + " of partition " + partition, event);
    checkId("invocation id " + invocationId + " of key " + key, event);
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
