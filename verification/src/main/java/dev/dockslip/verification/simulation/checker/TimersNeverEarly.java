package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.History;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.function.Consumer;

/**
 * No handler runs for a timer before its due time on the true clock, and a timer that is set with a
 * delay is not due until that delay has truly passed since its event was submitted.
 */
final class TimersNeverEarly implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (History.Delivery<InvocationReport> delivery : run.getHistory().reports) {
      InvocationReport report = delivery.value();
      if (report.trigger() == InvocationReport.Trigger.TIMER) {
        String detail = report.triggerDetail();
        long dueNanos = toNanos(detail.substring(detail.lastIndexOf('@') + 1));
        if (report.runNanos() < dueNanos) {
          violations.accept(
              "timer %s of %s is due at %s, but ran at %s"
                  .formatted(
                      report.command().id(),
                      delivery.key(),
                      Simulator.formatTime(dueNanos),
                      Simulator.formatTime(report.runNanos())));
        }
      }
    }
    for (CommittedStep step : run.getSteps(Step.Kind.SET_TIMER)) {
      SubmittedEvent submission = run.findFirstSubmission(step.invocation().command().id());
      if (submission != null && !step.result().equals(InvocationReport.ABSENT)) {
        long earliestNanos = submission.getSubmitNanos() + step.step().amount() * 1_000_000L;
        if (toNanos(step.result()) < earliestNanos) {
          violations.accept(
              "%s set a due time of %s, expected %s or later"
                  .formatted(
                      step,
                      Simulator.formatTime(toNanos(step.result())),
                      Simulator.formatTime(earliestNanos)));
        }
      }
    }
  }

  private static long toNanos(String epochMillis) {
    return Simulator.toSimulationNanos(Long.parseLong(epochMillis));
  }
}
