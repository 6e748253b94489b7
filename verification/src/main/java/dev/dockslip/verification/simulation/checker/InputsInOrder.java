package dev.dockslip.verification.simulation.checker;

import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.history.SubmittedEvent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A key consumes a producer's events in position order, and skips none that was not refused. */
final class InputsInOrder implements Checker {
  private record Stream(String producer, KeyId key) {}

  @Override
  public void check(CompletedRun run, Consumer<String> violations) {
    Map<Stream, SubmittedEvent> lastConsumed = new HashMap<>();
    for (List<CommittedInvocation> keyHistory : run.getKeyHistories().values()) {
      for (CommittedInvocation invocation : keyHistory) {
        SubmittedEvent submission = run.findFirstSubmission(invocation.command().id());
        if (submission != null && !invocation.isRedriven()) {
          SubmittedEvent previous = lastConsumed.put(getStream(submission), submission);
          if (previous != null && previous.getPosition() > submission.getPosition()) {
            violations.accept(invocation + " ran after " + previous);
          }
        }
      }
    }
    for (SubmittedEvent submission : run.getHistory().submissions) {
      SubmittedEvent last = lastConsumed.get(getStream(submission));
      if (last != null
          && last.getPosition() > submission.getPosition()
          && submission.getOutcome() != SubmittedEvent.Outcome.NOT_APPLIED
          && run.getInvocations(submission.getCommand().id()).isEmpty()) {
        violations.accept(submission + " was skipped, although " + last + " committed");
      }
    }
  }

  private static Stream getStream(SubmittedEvent submission) {
    return new Stream(submission.getProducer(), submission.getKey());
  }
}
