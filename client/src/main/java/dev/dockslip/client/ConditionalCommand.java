package dev.dockslip.client;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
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
  private final CommandCondition condition;
  private final CompletableFuture<Void> result;
  private final long commandId;
  private final long startTimeNanos;

  private ConditionalCommand(
      Router router,
      CommandCondition condition,
      RequestFactory factory,
      CompletableFuture<Void> result) {
    this.router = router;
    this.condition = condition;
    this.factory = factory;
    this.result = result;
    commandId = condition.getCommandId(router.getLoop());
    startTimeNanos = router.getLoop().getNanoTime();
  }

  /** Runs a command within one request timeout. Thread-safe. */
  static CompletableFuture<Void> start(
      Router router, CommandCondition condition, RequestFactory factory) {
    Request.ToPartition request =
        factory.createRequest(/* commandId= */ 1, Request.UNKNOWN_VERSION);
    Requests.checkEncodable(request);
    if (condition.getMode() != CommandCondition.Mode.APPLY_ONLY) {
      return start(router, condition, factory, Request.UNKNOWN_VERSION);
    }
    byte[] state = condition.getState(request, router.getPlacement());
    return state.length == 0
        ? CompletableFuture.completedFuture(null)
        : start(router, condition, factory, new ByteReader(state).readLong());
  }

  private static CompletableFuture<Void> start(
      Router router, CommandCondition condition, RequestFactory factory, long expectedVersion) {
    return router
        .getLoop()
        .startOperation(
            result ->
                new ConditionalCommand(router, condition, factory, result)
                    .sendRequest(expectedVersion, router.getRequestTimeout()));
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
      if (condition.getMode() == CommandCondition.Mode.READ_ONLY) {
        condition.putState(
            request.partition(),
            response.applied()
                ? CommandCondition.NO_TARGET
                : new ByteWriter().writeLong(response.version()).toByteArray());
        result.complete(null);
      } else if (response.applied()) {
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
      } else if (condition.getMode() == CommandCondition.Mode.APPLY_ONLY) {
        result.completeExceptionally(CommandCondition.createOutdatedException(request.partition()));
      } else if (!result.isDone()) {
        long elapsedNanos = router.getLoop().getNanoTime() - startTimeNanos;
        sendRequest(response.version(), router.getRequestTimeout().minusNanos(elapsedNanos));
      }
    }
  }
}
