package dev.dockslip.verification.simulation.checker;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.History;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A key pauses, an input is dead-lettered, and a client fails only for a cause that the run
 * injected. In particular, the replay of a deterministic script never diverges from its journal.
 */
final class FailuresHaveCause implements Checker {
  private static final Pattern CALL_EXPIRY =
      Pattern.compile("with id (\\S+) (?:reached its deadline|has ended) with an unknown outcome");

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (List<CommittedInvocation> invocations : run.getInvocationsByCommand().values()) {
      for (CommittedInvocation invocation : invocations) {
        DeadLetter letter = invocation.deadLetter();
        if (letter != null
            && !isInjected(letter.error())
            && run.getScript(invocation.command().id()).isDecodable()
            && !run.hasCommand("SKIP", invocation)
            && !isDivergentRedrive(run, invocation, letter.error())) {
          violations.accept(invocation + " failed with: " + letter.error());
        }
      }
    }
    run.getHistory().clientErrors.forEach(violations);
    for (History.Pause pause : run.getHistory().pauses) {
      if (!isInjected(pause.error()) && !isExplained(run, pause)) {
        violations.accept(pause + " has no injected cause");
      }
    }
  }

  private static boolean isInjected(String error) {
    return error.contains(ScriptedApplication.INJECTED_FAILURE);
  }

  /** A redrive that diverges at a refused call returns to the dead letters instead of pausing. */
  private static boolean isDivergentRedrive(
      CompletedRun run, CommittedInvocation invocation, String error) {
    return error.contains("nondeterministic")
        && run.hasCommand("REDRIVE", invocation)
        && run.getScript(invocation.command().id()).hasStep(Step.Kind.DIVERGENT_CALL)
        && run.getHistory().callAttempts.stream()
            .anyMatch(attempt -> error.contains(attempt.callId()) && attempt.isRefused());
  }

  private static boolean hasTimedOut(CompletedRun run, History.Pause pause) {
    return run.getHistory().handlerTimeouts.stream()
        .anyMatch(
            timeout ->
                timeout.key().equals(pause.key())
                    && timeout.invocationId() == pause.invocationId()
                    && timeout.timeNanos() < pause.timeNanos());
  }

  /** The operator may have retried the key without having seen that earlier pause. */
  private static boolean hasPausedAfterRefusal(CompletedRun run, History.Pause pause) {
    return run.getHistory().pauses.stream()
            .anyMatch(
                earlier ->
                    earlier.key().equals(pause.key())
                        && earlier.invocationId() == pause.invocationId()
                        && earlier.timeNanos() < pause.timeNanos()
                        && earlier.error().contains("refused call; the key does not continue"))
        || (run.getHistory().callAttempts.stream()
                .anyMatch(attempt -> hasFailedInvocation(run, attempt, pause))
            && mayHaveBeenRetried(run.getHistory(), pause));
  }

  /**
   * Returns whether the refusal of {@code attempt} has failed the paused invocation before {@code
   * pause}. The call that diverges afterwards can be any of its script, and may have had no
   * attempt.
   */
  private static boolean hasFailedInvocation(
      CompletedRun run, History.CallAttempt attempt, History.Pause pause) {
    if (!attempt.isRefused()
        || attempt.timeNanos() >= pause.timeNanos()
        || run.getHistory().handlerStarts.stream()
            .noneMatch(
                start ->
                    start.key().equals(pause.key())
                        && start.invocationId() == pause.invocationId()
                        && start.command().id().equals(attempt.getCommandId()))) {
      return false;
    }
    int stepIndex =
        Integer.parseInt(attempt.getStepId().substring(attempt.getCommandId().length() + 1));
    return run.getScript(attempt.getCommandId()).steps().get(stepIndex).failsAtRefusal();
  }

  /**
   * Returns whether a retry was outstanding between the invocation's first run and {@code pause}.
   */
  private static boolean mayHaveBeenRetried(History history, History.Pause pause) {
    long firstRunNanos =
        history.handlerStarts.stream()
            .filter(
                start ->
                    start.key().equals(pause.key()) && start.invocationId() == pause.invocationId())
            .mapToLong(History.HandlerStart::timeNanos)
            .findFirst()
            .orElse(Long.MAX_VALUE);
    return history.operatorCommands.stream()
        .filter(command -> command.key().equals(pause.key()) && command.action().equals("RETRY"))
        .filter(command -> command.timeNanos() < pause.timeNanos())
        .anyMatch(
            command ->
                history.commandEndNanos.getOrDefault(command, Long.MAX_VALUE) > firstRunNanos);
  }

  private static boolean isExplained(CompletedRun run, History.Pause pause) {
    if (pause.error().contains("did not return within")) {
      return hasTimedOut(run, pause);
    }
    // A retry after a pause uses the current version, whose calls may differ.
    if (pause.error().contains("made the call and version")
        && (hasTimedOut(run, pause) || hasPausedAfterRefusal(run, pause))) {
      return true;
    }
    if (pause.error().contains("3 leaders were lost")) {
      long startCount =
          run.getHistory().handlerStarts.stream()
              .filter(start -> start.invocationId() == pause.invocationId())
              .filter(start -> start.key().equals(pause.key()))
              .filter(start -> start.timeNanos() < pause.timeNanos())
              .count();
      // The runs of an undecodable event never reach the handler.
      return startCount >= 3 || startCount == 0;
    }
    if (pause.error().contains("nondeterministic")) {
      return run.getHistory().handlerStarts.stream()
          .filter(start -> start.invocationId() == pause.invocationId())
          .filter(start -> start.key().equals(pause.key()))
          .anyMatch(start -> run.getScript(start.command().id()).hasStep(Step.Kind.DIVERGENT_CALL));
    }
    if (pause.error().contains("was stopped by an operator")) {
      return run.getHistory().stopRequestNanos.entrySet().stream()
          .anyMatch(
              stop -> pause.error().contains(stop.getKey()) && stop.getValue() < pause.timeNanos());
    }
    Matcher expiry = CALL_EXPIRY.matcher(pause.error());
    if (expiry.find()) {
      return hasReachedDeadline(run, pause, expiry.group(1));
    }
    return pause.error().endsWith("paused by an operator");
  }

  /**
   * Returns whether the handler that made the call started a deadline before {@code pause}. Only an
   * attempt names that handler's command; without one, any command of the key counts. A window
   * starts at the lower bound of the time, which lags while the replicas' clocks disagree.
   */
  private static boolean hasReachedDeadline(CompletedRun run, History.Pause pause, String callId) {
    Optional<String> commandId =
        run.getHistory().callAttempts.stream()
            .filter(attempt -> attempt.callId().equals(callId))
            .map(History.CallAttempt::getCommandId)
            .findFirst();
    long deadlineNanos = run.getIdempotencyWindow().toNanos() / 10 * 9;
    return run.getHistory().handlerStarts.stream()
        .filter(start -> start.key().equals(pause.key()))
        .filter(start -> commandId.map(start.command().id()::equals).orElse(true))
        .anyMatch(start -> pause.timeNanos() - start.invocationTimeNanos() >= deadlineNanos);
  }
}
