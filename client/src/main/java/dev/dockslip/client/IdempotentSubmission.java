package dev.dockslip.client;

import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.InputResult;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One event that its partition deduplicates by an idempotency key, without a producer. */
final class IdempotentSubmission {
  private final CompletableFuture<Outcome> result;
  private final PartitionCall<Response.Submitted> call;

  private IdempotentSubmission(
      Router router, Request.SubmitEvent request, CompletableFuture<Outcome> result) {
    this.result = result;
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
      @Nullable String previousIdempotencyKey,
      Duration maxWait) {
    router.checkKeyType(submission.keyType());
    Limits.checkKey("idempotency key", idempotencyKey);
    if (previousIdempotencyKey != null) {
      Limits.checkKey("previous idempotency key", previousIdempotencyKey);
    }
    Ranges.checkRange("maxWait", maxWait, Duration.ZERO, DockslipClient.MAX_WAIT);
    if (submission.position() != Submission.NEXT_POSITION) {
      throw new IllegalArgumentException(
          "submission has position " + submission.position() + ", which only a producer can use");
    }
    var request =
        new Request.SubmitEvent(
            router.findPartition(submission.key()),
            submission.keyType(),
            submission.key(),
            idempotencyKey,
            previousIdempotencyKey == null ? "" : previousIdempotencyKey,
            submission.payload(),
            maxWait.toMillis(),
            submission.traceContext());
    Duration timeout = router.getRequestTimeout().plus(maxWait);
    return router
        .getLoop()
        .startOperation(
            result -> new IdempotentSubmission(router, request, result).call.start(timeout));
  }

  private void handleAnswer(Response.Submitted answer) {
    result.complete(Outcome.fromResult(new InputResult(0, answer.status(), answer.detail())));
  }

  private void handleFailure(DockslipException cause) {
    DockslipException.Reason reason = cause.getReason();
    if (reason != DockslipException.Reason.CONFLICT && call.hasUnansweredAttempt()) {
      result.complete(new Outcome(Outcome.Status.UNKNOWN, null, cause.getMessage()));
    } else if (reason == DockslipException.Reason.TIMEOUT) {
      result.complete(new Outcome(Outcome.Status.NOT_APPLIED, null, cause.getMessage()));
    } else {
      result.completeExceptionally(cause);
    }
  }
}
