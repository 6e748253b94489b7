package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** A submission that the client reported as not applied never commits. */
final class RefusedInputsNotApplied implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    // Another instance may have submitted an equal command.
    Set<Command> possibleCommands =
        run.getHistory().submissions.stream()
            .filter(submission -> submission.getOutcome() != SubmittedEvent.Outcome.NOT_APPLIED)
            .map(SubmittedEvent::getCommand)
            .collect(Collectors.toSet());
    for (SubmittedEvent submission : run.getHistory().submissions) {
      if (!possibleCommands.contains(submission.getCommand())) {
        for (CommittedInvocation invocation : run.getInvocations(submission.getCommand().id())) {
          if (invocation.command().equals(submission.getCommand())) {
            violations.accept(submission + " committed as " + invocation);
          }
        }
      }
    }
  }
}
