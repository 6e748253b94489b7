package dev.dockslip.client;

import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One event that its partition deduplicates by an idempotency key, without a producer. */
final class IdempotentSubmission {
  private final Router router;
  private final InputReporter reporter;
  private final Request.SubmitEvent request;
  private final CompletableFuture<Outcome> result;
  private final PartitionCall<Response.Submitted> call;

  private IdempotentSubmission(
      Router router, Request.SubmitEvent request, CompletableFuture<Outcome> result) {
    this.router = router;
    this.request = request;
    this.result = result;
    reporter = router.getInputReporter();
    reporter.start();
    call =
        new PartitionCall<>(
            router, request, Response.Submitted.class, this::handleAnswer, this::handleFailure);
    call.disableOverloadRetries();
  }

  /** Thread-safe. */
  static CompletableFuture<Outcome> start(
      Router router,
      Submission submission,
      String idempotencyKey,
      List<String> previousIdempotencyKeys,
      Duration maxWait) {
    router.checkKeyType(submission.keyType());
    Limits.checkKey("idempotency key", idempotencyKey);
    Limits.checkPreviousIdempotencyKeys(previousIdempotencyKeys);
    Ranges.checkRange("maxWait", maxWait, Duration.ZERO, DockslipClient.MAX_WAIT);
    if (submission.position() != Submission.NEXT_POSITION) {
      throw new IllegalArgumentException(
          "submission has position " + submission.position() + ", which only a producer can use");
    }
    int partition = router.findPartition(submission.key());
    InputReporter reporter = router.getInputReporter();
    Object id = new Object();
    var request =
        new Request.SubmitEvent(
            partition,
            submission.keyType(),
            submission.key(),
            idempotencyKey,
            List.copyOf(previousIdempotencyKeys),
            submission.payload(),
            maxWait.toMillis(),
            submission.traceContext(),
            reporter.addSingleEvent(id, submission));
    Duration timeout = router.getRequestTimeout().plus(maxWait);
    CompletableFuture<Outcome> outcome =
        router
            .getLoop()
            .startOperation(
                result -> new IdempotentSubmission(router, request, result).call.start(timeout));
    var unused =
        outcome.whenComplete((value, failure) -> reporter.removeSingleEvent(id, submission.key()));
    return outcome;
  }

  private void handleAnswer(Response.Submitted answer) {
    result.complete(Outcome.fromResult(new InputResult(0, answer.status(), answer.detail())));
  }

  private void handleFailure(DockslipException cause) {
    DockslipException.Reason reason = cause.getReason();
    if (reason == DockslipException.Reason.OVERLOADED
        || reason == DockslipException.Reason.TIMEOUT) {
      reporter.recordDelay(router.findPartition(request.key()), request.submitNanos());
    }
    if (reason != DockslipException.Reason.CONFLICT && call.hasUnansweredAttempt()) {
      result.complete(new Outcome(Outcome.Status.UNKNOWN, null, cause.getMessage()));
    } else if (reason == DockslipException.Reason.TIMEOUT) {
      result.complete(new Outcome(Outcome.Status.NOT_APPLIED, null, cause.getMessage()));
    } else {
      result.completeExceptionally(cause);
    }
  }
}
