package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.util.function.Consumer;

/** A submission that the client reported as not applied never commits. */
final class RefusedInputsNotApplied implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (SubmittedEvent submission : run.getHistory().submissions) {
      if (submission.getOutcome() == SubmittedEvent.Outcome.NOT_APPLIED) {
        for (CommittedInvocation invocation : run.getInvocations(submission.getCommand().id())) {
          if (invocation.command().equals(submission.getCommand())) {
            violations.accept(submission + " committed as " + invocation);
          }
        }
      }
    }
  }
}
