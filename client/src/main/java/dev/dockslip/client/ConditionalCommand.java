package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response.CommandResult;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * A command that is a compare-and-set on its target's version, so that a delayed attempt cannot
 * undo a later change. The first request only reads the version. The command moves on to a newer
 * version only if every attempt with the previous one was refused, so it takes effect at most once.
 * A cancelled command does not move on.
 */
final class ConditionalCommand {
  /** Creates the request for one version. */
  interface RequestFactory {
    Request.ToPartition createRequest(long commandId, long expectedVersion);
  }

  private final Router router;
  private final RequestFactory factory;
  private final CompletableFuture<Void> result;
  private final long commandId;
  private final long startTimeNanos;

  private ConditionalCommand(
      Router router, RequestFactory factory, CompletableFuture<Void> result) {
    this.router = router;
    this.factory = factory;
    this.result = result;
    commandId = router.getLoop().createCommandId();
    startTimeNanos = router.getLoop().getNanoTime();
  }

  /** Runs a command within one request timeout. Thread-safe. */
  static CompletableFuture<Void> start(Router router, RequestFactory factory) {
    Requests.checkEncodable(factory.createRequest(/* commandId= */ 1, Request.UNKNOWN_VERSION));
    return router
        .getLoop()
        .startOperation(
            result ->
                new ConditionalCommand(router, factory, result)
                    .sendRequest(Request.UNKNOWN_VERSION, router.getRequestTimeout()));
  }

  private void sendRequest(long expectedVersion, Duration timeout) {
    new Exchange(factory.createRequest(commandId, expectedVersion), expectedVersion)
        .call.start(timeout);
  }

  /** The attempts with one expected version. */
  private final class Exchange {
    final PartitionCall<CommandResult> call;
    private final Request.ToPartition request;
    private final long expectedVersion;

    Exchange(Request.ToPartition request, long expectedVersion) {
      this.request = request;
      this.expectedVersion = expectedVersion;
      call =
          new PartitionCall<>(
              router,
              request,
              CommandResult.class,
              this::handleResponse,
              result::completeExceptionally);
    }

    private void handleResponse(CommandResult response) {
      if (response.applied()) {
        result.complete(null);
      } else if (expectedVersion != Request.UNKNOWN_VERSION && call.hasUnansweredAttempt()) {
        result.completeExceptionally(
            new DockslipException(
                DockslipException.Reason.CONFLICT,
                "%s on partition %d was superseded by a concurrent change of its target%s"
                    .formatted(
                        request.getClass().getSimpleName(),
                        request.partition(),
                        PartitionCall.UNANSWERED_ATTEMPT_SUFFIX),
                /* hasUnansweredAttempt= */ true));
      } else if (!result.isDone()) {
        long elapsedNanos = router.getLoop().getNanoTime() - startTimeNanos;
        sendRequest(response.version(), router.getRequestTimeout().minusNanos(elapsedNanos));
      }
    }
  }
}
