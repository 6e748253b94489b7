package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Every committed call was sent, and its invocation holds an answer to that call. Services vary
 * their answer with each attempt, and later requests depend on earlier results, so a replay that
 * saw another result has sent a request that differs from the committed one.
 */
final class CallResultsStable implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    History history = run.getHistory();
    Map<String, String> callIdsByRequest = new HashMap<>();
    history.callAttempts.forEach(
        attempt -> callIdsByRequest.put(attempt.request(), attempt.callId()));
    for (CommittedStep step : run.getSteps(Step.Kind.CALL)) {
      checkResult(run, step, callIdsByRequest.get(step.getRequest()), violations);
    }
    for (CommittedStep step : run.getSteps(Step.Kind.BOUNDED_CALL)) {
      String sentId = callIdsByRequest.get(step.getRequest());
      if (step.getReturnValue().startsWith(InvocationReport.TIMEOUT_PREFIX)) {
        checkAsyncResult(run, step, sentId, violations);
      } else {
        checkResult(run, step, sentId, violations);
      }
    }
    for (CommittedStep step : run.getSteps(Step.Kind.DIVERGENT_CALL)) {
      violations.accept(step + " committed although its replay changed the request");
    }
    for (CommittedStep step : run.getSteps(Step.Kind.CALL_ASYNC)) {
      checkAsyncResult(run, step, callIdsByRequest.get(step.getRequest()), violations);
    }
    for (List<CommittedInvocation> invocations : run.getInvocationsByCommand().values()) {
      CommittedInvocation first = invocations.getFirst();
      if (first.trigger() == InvocationReport.Trigger.CALL_RESULT
          && run.findStep(first.command().id()) == null
          && !isLateResultOfDeadLetter(run, first)) {
        violations.accept(first + " received the result of a call that never committed");
      }
    }
  }

  private static void checkResult(
      CompletedRun run, CommittedStep step, @Nullable String callId, Consumer<String> violations) {
    if (!isAnswer(run, step, callId, step.getReturnValue())) {
      violations.accept(step + " holds " + step.result() + ", which is no answer to " + callId);
    }
    if (!run.getInvocations(step.id()).isEmpty()) {
      violations.accept(step + " returned its result, which also reached onCallResult");
    }
  }

  /** A call whose wait has timed out continues even if its invocation fails afterwards. */
  private static boolean isLateResultOfDeadLetter(CompletedRun run, CommittedInvocation result) {
    String stepId = result.command().id();
    InvocationReport report = result.report();
    int separatorIndex = stepId.lastIndexOf('/');
    String commandId = stepId.substring(0, separatorIndex);
    Step step =
        run.getScript(commandId)
            .steps()
            .get(Integer.parseInt(stepId.substring(separatorIndex + 1)));
    return step.kind() == Step.Kind.BOUNDED_CALL
        && run.getInvocations(commandId).stream()
            .map(CommittedInvocation::deadLetter)
            .filter(Objects::nonNull)
            .flatMap(letter -> letter.callIds().stream())
            .anyMatch(callId -> report == null || report.triggerDetail().contains(callId));
  }

  private static void checkAsyncResult(
      CompletedRun run, CommittedStep step, @Nullable String sentId, Consumer<String> violations) {
    List<CommittedInvocation> invocations = run.getInvocations(step.id());
    if (invocations.isEmpty() || !invocations.getLast().key().equals(step.invocation().key())) {
      violations.accept("the result of " + step + " never reached its key");
      return;
    }
    String callId = step.getReturnValue().replace(InvocationReport.TIMEOUT_PREFIX, "");
    if (sentId != null && !sentId.equals(callId)) {
      violations.accept(step + " returned id " + callId + ", but was sent with id " + sentId);
    }
    InvocationReport report = invocations.getLast().report();
    String prefix = callId + InvocationReport.CALL_SEPARATOR;
    if (report != null
        && !(report.triggerDetail().startsWith(prefix)
            && isAnswer(run, step, sentId, report.triggerDetail().substring(prefix.length())))) {
      violations.accept(step + " got " + report.triggerDetail() + ", which is no answer to it");
    }
  }

  /** An operator may resolve a call that was never sent, in which case {@code callId} is null. */
  private static boolean isAnswer(
      CompletedRun run, CommittedStep step, @Nullable String callId, String body) {
    History history = run.getHistory();
    if (body.equals(ScriptedApplication.UNKNOWN_OUTCOME)) {
      List<History.CallAttempt> attempts =
          history.callAttempts.stream().filter(attempt -> attempt.callId().equals(callId)).toList();
      // The refusal of a retry says nothing about an earlier attempt.
      return (step.step().scope().equals(ScriptedApplication.AT_MOST_ONCE_SERVICE)
              || attempts.stream().anyMatch(History.CallAttempt::isRefused))
          && mayHaveLostAnswer(run, step, attempts);
    }
    String answeredId = callId != null ? callId : body.replaceFirst("^resolved ", "");
    return history.callAnswers.contains(new History.CallAnswer(answeredId, body));
  }

  /**
   * Returns whether the leader changed while the call was open, or an attempt up to the first
   * answer failed or was not followed by another attempt or a run within the timeout.
   */
  private static boolean mayHaveLostAnswer(
      CompletedRun run, CommittedStep step, List<History.CallAttempt> attempts) {
    List<History.HandlerStart> callerStarts =
        run.getHandlerStarts(step.invocation().command().id());
    List<History.HandlerStart> resultStarts = run.getHandlerStarts(step.id());
    History.HandlerStart first = callerStarts.getFirst();
    History.HandlerStart last =
        resultStarts.isEmpty() ? callerStarts.getLast() : resultStarts.getLast();
    if (first.term() != last.term() || first.process() != last.process()) {
      return true;
    }
    for (int index = 0; index < attempts.size(); index++) {
      History.CallAttempt attempt = attempts.get(index);
      long nextNanos =
          index + 1 < attempts.size() ? attempts.get(index + 1).timeNanos() : last.timeNanos();
      if (run.getHistory().failedAttempts.contains(attempt)
          || nextNanos - attempt.timeNanos() >= run.getAttemptTimeout().toNanos()) {
        return true;
      }
      if (!run.getHistory().throttledAttempts.contains(attempt)) {
        break;
      }
    }
    return false;
  }
}
