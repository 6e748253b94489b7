package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * No input commits twice, except that a redriven dead letter may fail again or succeed once, and
 * every committed event is one that a producer submitted to that key.
 */
final class InputsExactlyOnce implements Checker {
  private record KeyedCommand(KeyId key, Command command) {}

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Set<KeyedCommand> submittedEvents = new HashSet<>();
    for (SubmittedEvent submission : run.getHistory().submissions) {
      submittedEvents.add(new KeyedCommand(submission.getKey(), submission.getCommand()));
    }
    for (List<CommittedInvocation> invocations : run.getInvocationsByCommand().values()) {
      CommittedInvocation first = invocations.getFirst();
      if (first.command().isExternal()
          && !submittedEvents.contains(new KeyedCommand(first.key(), first.command()))) {
        violations.accept(first + " was never submitted");
      }
      if (invocations.size() > 1
          && (invocations.stream().filter(invocation -> invocation.report() != null).count() > 1
              || invocations.stream()
                  .anyMatch(other -> other.invocationId() != first.invocationId())
              || !run.hasCommand("REDRIVE", first))) {
        violations.accept("one input committed as " + invocations);
      }
    }
  }
}
