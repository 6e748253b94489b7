package dev.dockslip.verification.simulation.checker;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.verification.simulation.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An input becomes a dead letter only if the service refuses its calls, and the call whose result
 * it is, or else the handler or an operator has abandoned them.
 */
final class CallsAbandonedExplicitly implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<String, String> callIdsByStep = new HashMap<>();
    for (History.CallAttempt attempt : run.getHistory().callAttempts) {
      if (!attempt.isRefused()) {
        callIdsByStep.put(attempt.getStepId(), attempt.callId());
      }
    }

    for (List<CommittedInvocation> invocations : run.getInvocationsByCommand().values()) {
      for (CommittedInvocation invocation : invocations) {
        DeadLetter letter = invocation.deadLetter();
        if (letter == null
            || invocation.command().abandonsCalls()
            || run.hasCommand("ABANDON", invocation)) {
          continue;
        }
        String triggerCallId = callIdsByStep.get(invocation.command().id());
        if (triggerCallId != null) {
          violations.accept(invocation + " has discarded the result of call " + triggerCallId);
        }
        letter.callIds().stream()
            .filter(callIdsByStep::containsValue)
            .forEach(callId -> violations.accept(invocation + " has discarded call " + callId));
      }
    }
  }
}
