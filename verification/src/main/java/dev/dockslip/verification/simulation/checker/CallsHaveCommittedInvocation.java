package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.history.History;
import java.util.function.Consumer;

/** Every request that left a node belongs to a committed invocation or is in a dead letter. */
final class CallsHaveCommittedInvocation implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (History.CallAttempt attempt : run.getHistory().callAttempts) {
      CommittedStep step = run.findStep(attempt.getStepId());
      boolean isCommitted =
          step != null
              ? step.getRequest().equals(attempt.request())
              : run.getInvocations(attempt.getCommandId()).stream()
                  .map(CommittedInvocation::deadLetter)
                  .anyMatch(
                      letter -> letter != null && letter.callIds().contains(attempt.callId()));
      if (!isCommitted) {
        violations.accept(
            attempt + " is not a call of " + run.getInvocations(attempt.getCommandId()));
      }
    }
  }
}
