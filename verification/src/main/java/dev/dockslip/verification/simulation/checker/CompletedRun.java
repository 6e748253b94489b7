package dev.dockslip.verification.simulation.checker;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.Script;
import dev.dockslip.verification.simulation.application.ScriptGenerator;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A run's history, with each key's committed invocations rebuilt from the audit subscription. */
public final class CompletedRun {
  private static final Pattern FAILURE_TIME =
      Pattern.compile(ScriptedApplication.INJECTED_FAILURE + "(\\d+)");

  private final History history;
  private final ScriptGenerator scripts;
  private final ServicePolicy servicePolicy;
  private final boolean hasWrongClocks;
  private final long healthySinceNanos;
  private final long endNanos;
  private final Map<KeyId, List<CommittedInvocation>> keyHistories = new LinkedHashMap<>();
  private final Map<String, List<CommittedInvocation>> invocationsByCommand = new LinkedHashMap<>();
  private final Map<String, List<History.HandlerStart>> startsByCommand = new HashMap<>();
  private final Map<String, SubmittedEvent> firstSubmissions = new HashMap<>();
  private final Map<String, CommittedStep> steps = new LinkedHashMap<>();

  /**
   * Indexes {@code history}.
   *
   * @param hasWrongClocks whether the run has moved wall clocks
   * @param healthySinceNanos the time from which the cluster had no fault and no backlog of one
   */
  public CompletedRun(
      History history,
      ScriptGenerator scripts,
      ServicePolicy servicePolicy,
      boolean hasWrongClocks,
      long healthySinceNanos,
      long endNanos) {
    this.history = history;
    this.scripts = scripts;
    this.servicePolicy = servicePolicy;
    this.hasWrongClocks = hasWrongClocks;
    this.healthySinceNanos = healthySinceNanos;
    this.endNanos = endNanos;
    history.submissions.forEach(
        submission -> firstSubmissions.putIfAbsent(submission.getCommand().id(), submission));
    history.handlerStarts.forEach(start -> append(startsByCommand, start.command().id(), start));
    buildKeyHistories();
  }

  /**
   * Merges reports and dead letters. Invocation ids grow in execution order, except that a redriven
   * input keeps its id. A dead letter of a redriven input changes nothing, so its index is unknown
   * and it is left out of the key's history.
   */
  private void buildKeyHistories() {
    Set<String> failedIds = new HashSet<>();
    Map<KeyId, List<CommittedInvocation>> unmergedLetters = new LinkedHashMap<>();
    for (History.Delivery<DeadLetter> delivery : history.deadLetters) {
      CommittedInvocation letter = CommittedInvocation.fromDeadLetter(delivery, failedIds);
      append(invocationsByCommand, letter.command().id(), letter);
      if (!letter.isRedriven()) {
        append(unmergedLetters, letter.key(), letter);
      }
    }
    for (History.Delivery<InvocationReport> delivery : history.reports) {
      String commandId = delivery.value().command().id();
      var invocation = CommittedInvocation.fromReport(delivery, failedIds.contains(commandId));
      List<CommittedInvocation> letters = unmergedLetters.get(invocation.key());
      while (letters != null && !letters.isEmpty() && isBefore(letters.getFirst(), invocation)) {
        append(keyHistories, invocation.key(), letters.removeFirst());
      }
      append(keyHistories, invocation.key(), invocation);
      append(invocationsByCommand, commandId, invocation);
      getSteps(invocation).forEach(step -> steps.put(step.id(), step));
    }
    unmergedLetters.forEach(
        (key, letters) -> letters.forEach(letter -> append(keyHistories, key, letter)));
  }

  private boolean isBefore(CommittedInvocation letter, CommittedInvocation invocation) {
    return letter.invocationId() <= invocation.invocationId()
        || (invocation.isRedriven()
            && findRunNanos(letter) < requireNonNull(invocation.report()).runNanos());
  }

  /** Returns a time at which the failed invocation was open, or the maximum if none is known. */
  private long findRunNanos(CommittedInvocation letter) {
    Matcher matcher = FAILURE_TIME.matcher(requireNonNull(letter.deadLetter()).error());
    if (matcher.find()) {
      return Long.parseLong(matcher.group(1));
    }
    return history.operatorCommands.stream()
        .filter(command -> command.isAbout("SKIP", letter.key(), letter.invocationId()))
        .mapToLong(History.OperatorCommand::timeNanos)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  static <K, V> void append(Map<K, List<V>> lists, K key, V value) {
    lists.computeIfAbsent(key, _ -> new ArrayList<>()).add(value);
  }

  History getHistory() {
    return history;
  }

  Duration getIdempotencyWindow() {
    return servicePolicy.idempotencyWindow();
  }

  Duration getAttemptTimeout() {
    return servicePolicy.timeout();
  }

  boolean hasWrongClocks() {
    return hasWrongClocks;
  }

  long getHealthySinceNanos() {
    return healthySinceNanos;
  }

  long getEndNanos() {
    return endNanos;
  }

  Script getScript(String commandId) {
    return scripts.getScript(commandId);
  }

  /** Returns each key's invocations in commit order. */
  Map<KeyId, List<CommittedInvocation>> getKeyHistories() {
    return keyHistories;
  }

  /** Returns the dead letters, followed by the reports, of each command id. */
  Map<String, List<CommittedInvocation>> getInvocationsByCommand() {
    return invocationsByCommand;
  }

  List<CommittedInvocation> getInvocations(String commandId) {
    return invocationsByCommand.getOrDefault(commandId, List.of());
  }

  /** Returns the handler runs of {@code commandId}, in order of time. */
  List<History.HandlerStart> getHandlerStarts(String commandId) {
    return startsByCommand.getOrDefault(commandId, List.of());
  }

  @Nullable SubmittedEvent findFirstSubmission(String commandId) {
    return firstSubmissions.get(commandId);
  }

  /** Returns the steps of {@code invocation}; a dead letter has none. */
  List<CommittedStep> getSteps(CommittedInvocation invocation) {
    List<CommittedStep> result = new ArrayList<>();
    InvocationReport report = invocation.report();
    if (report != null) {
      for (Step step : getScript(report.command().id()).steps()) {
        int index = result.size();
        result.add(
            new CommittedStep(
                invocation, report.command().getStepId(index), step, report.results().get(index)));
      }
    }
    return result;
  }

  /** Returns the committed steps of {@code kind}, in commit order within each key. */
  List<CommittedStep> getSteps(Step.Kind kind) {
    return steps.values().stream().filter(step -> step.step().kind() == kind).toList();
  }

  @Nullable CommittedStep findStep(String stepId) {
    return steps.get(stepId);
  }

  /** Returns whether an operator sent {@code action} for {@code invocation}. */
  boolean hasCommand(String action, CommittedInvocation invocation) {
    return history.operatorCommands.stream()
        .anyMatch(command -> command.isAbout(action, invocation.key(), invocation.invocationId()));
  }
}
