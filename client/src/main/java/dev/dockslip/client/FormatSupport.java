package dev.dockslip.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Determines which requests the running nodes know. The format of a new cluster, or of one with a
 * dead member, lags behind its nodes. Used on the event loop only.
 */
final class FormatSupport {
  private final Router router;

  /** Concurrent checks, such as those of a consumer's partitions, share one query. */
  private @Nullable CompletableFuture<ClusterStatus> statusQuery;

  FormatSupport(Router router) {
    this.router = router;
  }

  /** Returns whether the nodes support format {@code minVersion}, or nothing if none answers. */
  CompletableFuture<Optional<Boolean>> checkVersion(int minVersion) {
    if (router.getPlacement().formatVersion() >= minVersion) {
      return CompletableFuture.completedFuture(Optional.of(true));
    }
    if (statusQuery == null || statusQuery.isDone()) {
      statusQuery = new ClusterAdmin(router).getStatus();
    }
    return statusQuery.thenApply(
        status ->
            status.formatVersion() >= minVersion
                ? Optional.of(true)
                : status.nodes().stream()
                    .filter(ClusterStatus.NodeState::reachable)
                    .map(node -> node.maxFormatVersion() >= minVersion)
                    .reduce(Boolean::logicalAnd));
  }
}
