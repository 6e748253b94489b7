package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.history.History;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** All attempts of a call have one id, one service and one body, and no other call has that id. */
final class OneIdPerCall implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<String, History.CallAttempt> firstByStep = new HashMap<>();
    Map<String, History.CallAttempt> firstById = new HashMap<>();
    for (History.CallAttempt attempt : run.getHistory().callAttempts) {
      for (History.CallAttempt first :
          List.of(
              firstByStep.computeIfAbsent(attempt.getStepId(), _ -> attempt),
              firstById.computeIfAbsent(attempt.callId(), _ -> attempt))) {
        if (!first.callId().equals(attempt.callId())
            || !first.service().equals(attempt.service())
            || !first.request().equals(attempt.request())) {
          violations.accept(attempt + " differs from " + first);
        }
      }
    }
  }
}
