package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.ScriptedApplication;
import dev.dockslip.verification.simulation.history.History;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** A call to an at-most-once service has at most one attempt that the service did not throttle. */
final class CallsAtMostOnce implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Set<String> callIds = new HashSet<>();
    for (History.CallAttempt attempt : run.getHistory().callAttempts) {
      if (attempt.service().equals(ScriptedApplication.AT_MOST_ONCE_SERVICE)
          && !run.getHistory().throttledAttempts.contains(attempt)
          && !callIds.add(attempt.callId())) {
        violations.accept(attempt + " repeats an attempt that may have taken effect");
      }
    }
  }
}
