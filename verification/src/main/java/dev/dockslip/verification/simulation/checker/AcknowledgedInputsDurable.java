package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.InvocationReport;
import dev.dockslip.verification.simulation.application.Step;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged event is in its key's history, with its content, and the outcome and reply that
 * were reported. The position of a conflicting one holds another event.
 */
final class AcknowledgedInputsDurable implements Checker {
  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    for (SubmittedEvent submission : run.getHistory().submissions) {
      if (submission.getAcceptedNanos() == Long.MAX_VALUE) {
        continue;
      }
      List<CommittedInvocation> invocations = run.getInvocations(submission.getCommand().id());
      if (invocations.isEmpty()) {
        violations.accept(submission + " was acknowledged, but never committed");
        continue;
      }
      CommittedInvocation first = invocations.getFirst();
      if (submission.getOutcome() != SubmittedEvent.Outcome.POSITION_USED
          && first.command().equals(submission.getCommand())
              == (submission.getOutcome() == SubmittedEvent.Outcome.CONFLICT)) {
        violations.accept(submission + " contradicts the content of " + first);
      }
      boolean isProcessed = submission.getOutcome() == SubmittedEvent.Outcome.PROCESSED;
      boolean isFailed = submission.getOutcome() == SubmittedEvent.Outcome.FAILED;
      CommittedInvocation last = invocations.getLast();
      if (isProcessed
          ? !hasSucceededBy(last, submission.getOutcomeNanos())
          : isFailed && first.report() != null) {
        violations.accept(submission + " committed as " + first);
      } else if (isFailed
          && last.report() != null
          && last.deliveryNanos() < submission.getSubmitNanos()) {
        violations.accept(submission + " was submitted after its redrive had committed as " + last);
      } else if (isProcessed) {
        String expectedReply = findReply(run, last);
        if (!Objects.equals(submission.getReplyDigest(), expectedReply)) {
          violations.accept(
              "%s got reply %s, expected %s"
                  .formatted(submission, submission.getReplyDigest(), expectedReply));
        }
      }
    }
  }

  /** A redrive's success explains only an outcome that was received after its run. */
  private static boolean hasSucceededBy(CommittedInvocation invocation, long timeNanos) {
    InvocationReport report = invocation.report();
    return report != null && (!invocation.isRedriven() || report.runNanos() <= timeNanos);
  }

  private static @Nullable String findReply(CompletedRun run, CommittedInvocation invocation) {
    return run.getSteps(invocation).reversed().stream()
        .filter(step -> step.step().kind() == Step.Kind.REPLY)
        .map(CommittedStep::result)
        .findFirst()
        .orElse(null);
  }
}
