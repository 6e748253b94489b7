package dev.dockslip.verification.simulation.restore;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.verification.simulation.checker.Violation;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Checks the promises that hold across a restore. */
final class RestoreHistory {
  private static final String CONSISTENT_PREFIX = "ConsistentPrefix";
  private static final String LOST_INTERVAL = "LostIntervalIsComplete";
  private static final String ONE_ID_PER_HOLD = "OneIdPerHold";
  private static final String LOST_CALL_PAUSES = "LostCallPausesItsKey";
  private static final String IDS_NEVER_REUSED = "IdsNeverReused";
  private static final String CALLS_SUSPENDED = "CallsSuspended";
  private static final String JOURNAL_MATCHES_STATE = "JournalMatchesState";

  private final Map<String, String> requestsByCallId = new HashMap<>();
  private final Map<String, String> callIdsByHold = new HashMap<>();
  private final Set<String> heldSteps = new HashSet<>();

  /** By request, the calls that had a record when they were sent, until their key is resumed. */
  private final Map<String, RecordedCall> recordedCalls = new HashMap<>();

  private record RecordedCall(String key, String callId) {}

  /** The first acknowledgement of each event that no restore has reported as possibly lost. */
  private final Map<String, Instant> acknowledgementTimes = new TreeMap<>();

  /** By id, the first attempt of each call that no restore has reported as possibly lost. */
  private final Map<String, Instant> keptCallTimes = new TreeMap<>();

  /** A call that started in the last millisecond of a cut may count as lost. */
  private final Set<Instant> cutTimes = new HashSet<>();

  private final List<Violation> violations = new ArrayList<>();
  private Set<String> suspendedServices = Set.of();

  void recordAcknowledgement(String event, Instant time) {
    acknowledgementTimes.putIfAbsent(event, time);
  }

  void recordCall(String service, String step, String callId, boolean hasRecord, Instant time) {
    String request = service + " " + step;
    RecordedCall earlier = recordedCalls.get(request);
    if (earlier != null && !earlier.callId().equals(callId)) {
      addViolation(
          LOST_CALL_PAUSES,
          "%s has the ids %s and %s".formatted(request, earlier.callId(), callId));
    } else if (hasRecord) {
      recordedCalls.put(request, new RecordedCall(RestoreApplication.getKey(step), callId));
    }
    String firstRequest = requestsByCallId.putIfAbsent(callId, request);
    if (firstRequest == null) {
      keptCallTimes.put(callId, time);
    } else if (!firstRequest.equals(request)) {
      addViolation(
          IDS_NEVER_REUSED, "%s is the id of %s and %s".formatted(callId, firstRequest, request));
    }
    if (suspendedServices.contains(service)) {
      addViolation(CALLS_SUSPENDED, request + " was sent before enable-calls");
    }
    if (service.equals(RestoreApplication.HOLDS.name())) {
      heldSteps.add(step);
      String firstId = callIdsByHold.putIfAbsent(step, callId);
      if (firstId != null && !firstId.equals(callId)) {
        addViolation(
            ONE_ID_PER_HOLD, "%s has the ids %s and %s".formatted(request, firstId, callId));
      }
    }
  }

  void recordRestore(RestorePlan plan) {
    acknowledgementTimes.values().removeIf(time -> !time.isBefore(plan.getCompleteTime()));
    keptCallTimes.values().removeIf(time -> !time.isBefore(plan.getCompleteTime()));
    plan.partitions()
        .forEach(cut -> cutTimes.add(Instant.ofEpochMilli(cut.point().summary().getTimeMillis())));
    if (plan.isComplete()) {
      suspendedServices = Set.of(RestoreApplication.TEXTS.name());
    } else {
      suspendedServices = Set.of(RestoreApplication.TEXTS.name(), RestoreApplication.HOLDS.name());
      callIdsByHold.clear();
    }
  }

  /** Notes that an operator lets {@code key} repeat the calls that {@code error} names. */
  void recordResumedKey(String key, String error) {
    keptCallTimes.forEach(
        (callId, time) -> {
          if (error.contains(callId)
              && cutTimes.stream().noneMatch(cut -> error.contains(callId + " at " + cut))) {
            addViolation(
                LOST_CALL_PAUSES,
                "call %s, sent at %s, is not lost, but has paused key %s"
                    .formatted(callId, time, key));
          }
        });
    recordedCalls.values().removeIf(call -> call.key().equals(key));
  }

  void recordCallsEnabled() {
    suspendedServices = Set.of();
  }

  /**
   * Checks a cluster that has finished its work.
   *
   * @param steps those of all keys, each key's in their order
   * @param sources the events of each producer, in their order
   * @param isResent whether every event has been sent again, so that none may be missing
   */
  List<Violation> checkSteps(List<String> steps, List<List<String>> sources, boolean isResent) {
    List<Violation> found = new ArrayList<>();
    Map<String, Long> counts =
        steps.stream().collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    for (List<String> source : sources) {
      for (String event : source) {
        boolean isExpected = isResent || counts.containsKey(event);
        for (String step : RestoreApplication.listSteps(event)) {
          if (counts.getOrDefault(step, 0L) != (isExpected ? 1 : 0)) {
            found.add(
                new Violation(
                    CONSISTENT_PREFIX,
                    "%s is applied %d times, expected %d"
                        .formatted(step, counts.getOrDefault(step, 0L), isExpected ? 1 : 0)));
          }
        }
        if (isExpected
            && !heldSteps.containsAll(
                List.of(event, RestoreApplication.listSteps(event).getLast()))) {
          found.add(new Violation(ONE_ID_PER_HOLD, "a hold of " + event + " is missing"));
        }
        if (!counts.containsKey(event) && acknowledgementTimes.containsKey(event)) {
          found.add(
              new Violation(
                  LOST_INTERVAL,
                  "%s, acknowledged at %s, is lost"
                      .formatted(event, acknowledgementTimes.get(event))));
        }
      }
      found.addAll(checkPrefixes(steps, source));
    }
    return found;
  }

  /** Checks that a key's journal has its {@code steps}, or the last ones if it is truncated. */
  void checkJournal(List<String> steps, List<String> recordedSteps, boolean isTruncated) {
    int firstIndex = isTruncated ? Math.max(0, steps.size() - recordedSteps.size()) : 0;
    if (!recordedSteps.equals(steps.subList(firstIndex, steps.size()))) {
      addViolation(
          JOURNAL_MATCHES_STATE,
          "the journal has %s, and the state %s".formatted(recordedSteps, steps));
    }
  }

  void addViolation(String checker, String description) {
    violations.add(new Violation(checker, description));
  }

  List<Violation> getViolations() {
    return violations;
  }

  private static List<Violation> checkPrefixes(List<String> steps, List<String> source) {
    List<Violation> found = new ArrayList<>();
    for (String key : RestoreApplication.KEYS) {
      List<String> sent =
          source.stream().filter(event -> RestoreApplication.getKey(event).equals(key)).toList();
      List<String> applied = steps.stream().filter(Set.copyOf(sent)::contains).toList();
      if (applied.size() > sent.size() || !applied.equals(sent.subList(0, applied.size()))) {
        found.add(
            new Violation(
                CONSISTENT_PREFIX,
                "key %s has %s, which is no prefix of %s".formatted(key, applied, sent)));
      }
    }
    return found;
  }
}
