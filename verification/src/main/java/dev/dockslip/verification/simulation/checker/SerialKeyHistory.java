package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.Step;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A key's invocations form one serial history: each read exactly what its predecessors wrote, and a
 * failed one left nothing behind. Invocation ids grow, time does not go back, and ids are unique.
 * The key's journal shows the values of that history.
 */
final class SerialKeyHistory implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      KeyModel model = new KeyModel();
      long previousId = 0;
      long previousNowMillis = 0;
      for (CommittedInvocation invocation : keyHistory) {
        model.apply(run, invocation, violations);
        if (invocation.isRedriven()) {
          continue;
        }
        if (invocation.invocationId() <= previousId) {
          violations.accept(invocation + " follows invocation " + previousId);
        }
        previousId = invocation.invocationId();
        InvocationReport report = invocation.report();
        if (report != null) {
          if (report.nowMillis() < previousNowMillis) {
            violations.accept(
                "%s has time %d, after a predecessor with time %d"
                    .formatted(invocation, report.nowMillis(), previousNowMillis));
          }
          previousNowMillis = report.nowMillis();
        }
      }
    }
    JournalValues.checkRecords(run, violations);
    Set<String> ids = new HashSet<>();
    for (CommittedStep step : run.getSteps(Step.Kind.NEW_ID)) {
      if (!ids.add(step.result())) {
        violations.accept(step + " repeated id " + step.result());
      }
    }
  }
}
