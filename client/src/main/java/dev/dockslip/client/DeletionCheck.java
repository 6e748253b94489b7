package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/**
 * Lets the nodes refuse a deletion before any partition applies it. Their applications differ
 * during a deployment, and any of them may lead next.
 */
final class DeletionCheck {
  /** No partition has this id, so a node checks the request without applying it. */
  private static final int NO_PARTITION = Placement.CONTROL_GROUP_ID;

  /** No cursor has this epoch, so a leader checks the request without applying it. */
  private static final long UNUSED_EPOCH = Long.MAX_VALUE;

  private final Router router;

  DeletionCheck(Router router) {
    this.router = router;
  }

  /** Completes once every member has reported that none of its jars has {@code keyType}. */
  CompletableFuture<Void> checkKeyType(String keyType) {
    return checkNodes(
        new Request.PurgeKeyType(NO_PARTITION, keyType, new byte[0]),
        router.getRequestTimeout(),
        failures -> checkAllAnswered(keyType, failures));
  }

  /**
   * Completes once no reachable node, and no leader of {@code partitions}, declares {@code
   * subscription}. It tolerates unreachable nodes, because the deletion is a remedy for full disks.
   */
  CompletableFuture<Void> checkSubscription(
      List<Integer> partitions, String output, String subscription) {
    return checkNodes(
            new Request.DeleteSubscription(NO_PARTITION, output, subscription, UNUSED_EPOCH),
            ClusterAdmin.STATUS_TIMEOUT,
            TreeMap::new)
        .thenCompose(
            accepted ->
                Admin.callPartitions(
                    partitions,
                    partition ->
                        router.call(
                            new Request.DeleteSubscription(
                                partition, output, subscription, UNUSED_EPOCH),
                            Response.CommandResult.class)));
  }

  private <R> Map<Integer, R> checkAllAnswered(String keyType, Map<Integer, R> responses) {
    for (int nodeId : router.getLinkedNodeIds()) {
      if (!responses.containsKey(nodeId)) {
        throw new DockslipException(
            DockslipException.Reason.CONFLICT,
            "node %d does not answer, and its application may have key type '%s'; start the node or run 'dockslip node remove' first: %s"
                .formatted(nodeId, keyType, router.describeLink(nodeId)));
      }
    }
    return new TreeMap<>(responses);
  }

  private CompletableFuture<Void> checkNodes(
      Request request, Duration timeout, UnaryOperator<Map<Integer, Response.Failure>> combiner) {
    return new ClusterAdmin(router)
        .queryNodes(request, Response.Failure.class, timeout, combiner)
        .thenAccept(
            failures ->
                failures.forEach(
                    (nodeId, failure) -> {
                      if (failure.code() == ErrorCode.CONFLICT) {
                        throw DockslipException.fromResponse(
                            request.getClass().getSimpleName() + " on node " + nodeId, failure);
                      }
                    }));
  }
}
