package dev.dockslip.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Determines which requests the running nodes know. The format of a new cluster, or of one with a
 * dead member, lags behind its nodes. Used on the event loop only.
 */
final class FormatSupport {
  private static final int FORMAT_VERSION = 3;
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  private final Router router;

  /** Concurrent checks, such as those of a consumer's partitions, share one query. */
  private @Nullable CompletableFuture<List<Response>> statusQuery;

  FormatSupport(Router router) {
    this.router = router;
  }

  /**
   * Returns whether the nodes support format 3. Fails if no node answers within {@code timeout}.
   * Cancelling the result ends the queries.
   */
  CompletableFuture<Boolean> checkFormat3(Duration timeout) {
    if (router.getPlacement().formatVersion() >= FORMAT_VERSION) {
      return completedFuture(true);
    }
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    queryNodes(timeout, result);
    return result;
  }

  private void queryNodes(Duration timeout, CompletableFuture<Boolean> result) {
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
                result.complete(responses.stream().allMatch(FormatSupport::showsFormat3));
              } else if (timeout.compareTo(QUERY_TIMEOUT) <= 0) {
                result.completeExceptionally(
                    new DockslipException(
                        DockslipException.Reason.TIMEOUT,
                        "no node answered in time: "
                            + router.getLinkedNodeIds().stream()
                                .map(router::describeLink)
                                .toList()));
              } else if (!result.isDone()) {
                queryNodes(timeout.minus(QUERY_TIMEOUT), result);
              }
            });
  }

  private static boolean showsFormat3(Response response) {
    return response instanceof Response.NodeStatus status
        ? status.maxFormatVersion() >= FORMAT_VERSION
        : response instanceof Response.Failure refusal
            && refusal.message().endsWith(Request.GetNodeStatus.FORMAT_3_SUFFIX);
  }
}
