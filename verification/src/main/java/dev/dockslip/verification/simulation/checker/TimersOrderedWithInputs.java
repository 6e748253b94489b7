package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.history.SubmittedEvent;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;

/**
 * An event that was accepted before a timer's due time runs before that timer. In a healthy
 * cluster, an event that was submitted after the due time of a timer runs after it.
 */
final class TimersOrderedWithInputs implements Checker {
  /** Covers the uncertainty between the replicas' clocks, which grows with network latency. */
  private static final long CLOCK_TOLERANCE_NANOS = Duration.ofMillis(200).toNanos();

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      KeyModel model = new KeyModel();
      KeyModel.Timer latestFired = null;
      for (CommittedInvocation invocation : keyHistory) {
        KeyModel.Timer fired = model.findFiredTimer(invocation);
        if (fired != null && (latestFired == null || fired.dueMillis() > latestFired.dueMillis())) {
          latestFired = fired;
        }
        SubmittedEvent submission = run.findFirstSubmission(invocation.command().id());
        if (submission != null && !invocation.isRedriven()) {
          if (latestFired != null && submission.getAcceptedNanos() < latestFired.getDueNanos()) {
            violations.accept(
                "%s was accepted at %s, but ran after %s"
                    .formatted(
                        invocation,
                        Simulator.formatTime(submission.getAcceptedNanos()),
                        latestFired));
          }
          for (KeyModel.Timer timer : model.getTimers()) {
            if (timer.getDueNanos() > run.getHealthySinceNanos()
                && timer.getDueNanos() + CLOCK_TOLERANCE_NANOS < submission.getSubmitNanos()) {
              violations.accept(
                  "%s was submitted at %s, but ran before %s"
                      .formatted(
                          invocation, Simulator.formatTime(submission.getSubmitNanos()), timer));
            }
          }
        }
        model.apply(run, invocation);
      }
    }
  }
}
