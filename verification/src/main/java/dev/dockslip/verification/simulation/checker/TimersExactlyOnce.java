package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import java.util.List;
import java.util.function.Consumer;

/**
 * Only a timer that is set fires, with its name and due time, and not before an earlier one of its
 * key. At the end, every timer has fired or was cancelled, except those that are still far ahead.
 */
final class TimersExactlyOnce implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      KeyModel model = new KeyModel();
      for (CommittedInvocation invocation : keyHistory) {
        if (invocation.firesTimer()) {
          checkFiring(model, invocation, violations);
        }
        model.apply(run, invocation);
      }
      for (KeyModel.Timer timer : model.getTimers()) {
        if (timer.getDueNanos() + TimersTimely.MAX_LATENESS.toNanos() < run.getEndNanos()) {
          violations.accept(timer + " of " + keyHistory.getFirst().key() + " never fired");
        }
      }
    }
  }

  private static void checkFiring(
      KeyModel model, CommittedInvocation invocation, Consumer<String> violations) {
    KeyModel.Timer timer = model.findFiredTimer(invocation);
    InvocationReport report = invocation.report();
    if (timer == null) {
      violations.accept(invocation + " fired a timer that was not set, replaced or already fired");
    } else if (report != null
        && !report.triggerDetail().equals(timer.name() + "@" + timer.dueMillis())) {
      violations.accept(invocation + " got " + report.triggerDetail() + ", expected " + timer);
    } else if (model.getTimers().getFirst().dueMillis() < timer.dueMillis()) {
      violations.accept(invocation + " fired before " + model.getTimers().getFirst());
    }
  }
}
