package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.Command;
import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.Step;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Exactly the messages of committed invocations arrive, once, in order between each two keys. */
final class MessagesExactlyOnce implements Checker {
  private record Route(KeyId source, KeyId target) {}

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<Route, List<Command>> sent = new LinkedHashMap<>();
    for (CommittedStep step : run.getSteps(Step.Kind.SEND)) {
      KeyId target = new KeyId(step.step().scope(), step.step().name());
      Command message = new Command(step.id(), Long.parseLong(step.result()));
      CompletedRun.append(sent, new Route(step.invocation().key(), target), message);
    }
    Map<Route, List<Command>> received = new HashMap<>();
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      for (CommittedInvocation invocation : keyHistory) {
        if (invocation.trigger() != InvocationReport.Trigger.EVENT
            || invocation.command().isExternal()
            || invocation.isRedriven()) {
          continue;
        }
        CommittedStep step = run.findStep(invocation.command().id());
        if (step == null || !step.step().name().equals(invocation.key().key())) {
          violations.accept(invocation + " received a message that no committed step sent to it");
        } else {
          Route route = new Route(step.invocation().key(), invocation.key());
          CompletedRun.append(received, route, invocation.command());
        }
      }
    }
    sent.forEach(
        (route, messages) ->
            Sequences.compare(
                "messages of " + route,
                messages,
                received.getOrDefault(route, List.of()),
                violations));
  }
}
