package dev.dockslip.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Determines which requests the running nodes know. The format of a new cluster, or of one with a
 * dead member, lags behind its nodes. Used on the event loop only.
 */
final class FormatSupport {
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final Router router;

  /** Concurrent checks, such as those of a consumer's partitions, share one query. */
  private @Nullable CompletableFuture<List<Response>> statusQuery;

  FormatSupport(Router router) {
    this.router = router;
  }

  /**
   * Returns whether the nodes support format {@code minVersion}, or nothing if the token may not
   * ask. Fails if no node answers within {@code timeout}. Cancelling the result ends the queries.
   */
  CompletableFuture<Optional<Boolean>> checkVersion(int minVersion, Duration timeout) {
    if (router.getPlacement().formatVersion() >= minVersion) {
      return completedFuture(Optional.of(true));
    }
    CompletableFuture<Optional<Boolean>> result = new CompletableFuture<>();
    queryNodes(minVersion, timeout, result);
    return result;
  }

  private void queryNodes(
      int minVersion, Duration timeout, CompletableFuture<Optional<Boolean>> result) {
    if (statusQuery == null || statusQuery.isDone()) {
      statusQuery =
          new ClusterAdmin(router)
              .queryNodes(
                  new Request.GetNodeStatus(),
                  Response.class,
                  QUERY_TIMEOUT,
                  responses -> List.copyOf(responses.values()));
    }
    var unused =
        statusQuery.whenComplete(
            (responses, failure) -> {
              if (failure != null) {
                result.completeExceptionally(failure);
              } else if (!responses.isEmpty()) {
                completeCheck(minVersion, responses, result);
              } else if (timeout.compareTo(QUERY_TIMEOUT) <= 0) {
                result.completeExceptionally(
                    new DockslipException(
                        DockslipException.Reason.TIMEOUT,
                        "no node answered in time: "
                            + router.getLinkedNodeIds().stream()
                                .map(router::describeLink)
                                .toList()));
              } else if (!result.isDone()) {
                queryNodes(minVersion, timeout.minus(QUERY_TIMEOUT), result);
              }
            });
  }

  private void completeCheck(
      int minVersion, List<Response> responses, CompletableFuture<Optional<Boolean>> result) {
    Optional<Boolean> isSupported =
        responses.stream()
            .filter(Response.NodeStatus.class::isInstance)
            .map(status -> ((Response.NodeStatus) status).maxFormatVersion() >= minVersion)
            .reduce(Boolean::logicalAnd);
    if (isSupported.isPresent()) {
      result.complete(isSupported);
      return;
    }
    // A new cluster raises its format within this time.
    var unused =
        router
            .getLoop()
            .startDelay(QUERY_TIMEOUT)
            .whenComplete(
                (done, failure) -> {
                  if (failure != null) {
                    result.completeExceptionally(failure);
                  } else {
                    result.complete(
                        router.getPlacement().formatVersion() >= minVersion
                            ? Optional.of(true)
                            : Optional.empty());
                  }
                });
  }
}
