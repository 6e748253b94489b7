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
  private final Request.SubmitEvent request;
  private final CompletableFuture<Outcome> result;
  private final PartitionCall<Response.Submitted> call;

  /** Ends the timers' wait for the event. */
  private final Runnable release;

  private boolean isAccepted;

  private IdempotentSubmission(
      Router router,
      Request.SubmitEvent request,
      CompletableFuture<Outcome> result,
      Runnable release,
      Runnable onAcceptance) {
    this.router = router;
    this.request = request;
    this.result = result;
    this.release = release;
    call =
        new PartitionCall<>(
            router, request, Response.Submitted.class, this::handleAnswer, this::handleFailure);
    call.disableOverloadRetries();
    call.setAcceptanceListener(
        () -> {
          if (!isAccepted) {
            isAccepted = true;
            release.run();
            onAcceptance.run();
          }
        });
  }

  /** See {@link StagedInputs#submitEvent}. Thread-safe. */
  static CompletableFuture<Outcome> start(
      Router router,
      StagedInputs staged,
      int index,
      String idempotencyKey,
      List<String> previousIdempotencyKeys,
      Duration maxWait,
      Runnable onAcceptance) {
    Submission submission = staged.getSubmission(index);
    router.checkKeyType(submission.keyType());
    Limits.checkKey("idempotency key", idempotencyKey);
    Limits.checkPreviousIdempotencyKeys(previousIdempotencyKeys);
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
            List.copyOf(previousIdempotencyKeys),
            submission.payload(),
            maxWait.toMillis(),
            submission.traceContext(),
            staged.getSubmitNanos());
    Duration timeout = router.getRequestTimeout().plus(maxWait);
    Runnable release = () -> staged.releaseInput(index);
    return router
        .getLoop()
        .startOperation(
            result ->
                new IdempotentSubmission(router, request, result, release, onAcceptance)
                    .call.start(timeout));
  }

  private void handleAnswer(Response.Submitted answer) {
    release.run();
    result.complete(Outcome.fromResult(new InputResult(0, answer.status(), answer.detail())));
  }

  private void handleFailure(DockslipException cause) {
    DockslipException.Reason reason = cause.getReason();
    if (reason == DockslipException.Reason.CONFLICT) {
      release.run();
    } else if (!isAccepted
        && (reason == DockslipException.Reason.OVERLOADED
            || reason == DockslipException.Reason.TIMEOUT
            || reason == DockslipException.Reason.CLOSED)) {
      router
          .getInputReporter()
          .recordDelay(router.findPartition(request.key()), request.submitNanos());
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
