package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.application.Step;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Every subscription gets exactly the emits of committed invocations, in each key's order. */
final class EmitsExactlyOnce implements Checker {
  private record Note(long invocationId, String digest) {}

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<KeyId, List<Note>> emitted = new LinkedHashMap<>();
    for (CommittedStep step : run.getSteps(Step.Kind.EMIT)) {
      CommittedInvocation invocation = step.invocation();
      CompletedRun.append(
          emitted, invocation.key(), new Note(invocation.invocationId(), step.result()));
    }
    for (String subscription :
        List.of(ScriptedApplication.AUDIT_SUBSCRIPTION, ScriptedApplication.SINK_SUBSCRIPTION)) {
      Map<KeyId, List<Note>> delivered = new LinkedHashMap<>();
      emitted.keySet().forEach(key -> delivered.put(key, new ArrayList<>()));
      for (var delivery : run.getHistory().notes.getOrDefault(subscription, List.of())) {
        CompletedRun.append(
            delivered, delivery.key(), new Note(delivery.invocationId(), delivery.value()));
      }
      delivered.forEach(
          (key, notes) ->
              Sequences.compare(
                  "emits of " + key + " in subscription " + subscription,
                  emitted.getOrDefault(key, List.of()),
                  notes,
                  violations));
    }
  }
}
