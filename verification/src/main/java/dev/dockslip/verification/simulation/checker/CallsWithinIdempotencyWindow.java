package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * No attempt is sent once the service may have forgotten the call's first attempt, or an operator
 * has stopped or resolved the call.
 */
final class CallsWithinIdempotencyWindow implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<String, Long> firstAttemptNanos = new HashMap<>();
    for (History.CallAttempt attempt : run.getHistory().callAttempts) {
      if (attempt.timeNanos()
          > run.getHistory().resolutionNanos.getOrDefault(attempt.callId(), Long.MAX_VALUE)) {
        violations.accept(attempt + " was sent after an operator had stopped or resolved the call");
      }
      long firstNanos =
          firstAttemptNanos.computeIfAbsent(attempt.callId(), _ -> attempt.timeNanos());
      if (attempt.timeNanos() - firstNanos >= run.getIdempotencyWindow().toNanos()) {
        violations.accept(
            "%s was sent outside the window of %s from %s"
                .formatted(attempt, run.getIdempotencyWindow(), Simulator.formatTime(firstNanos)));
      }
    }
  }
}
