package dev.dockslip.benchmarks;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Reads the status of the measured cluster.
 *
 * @param localCluster null for a remote cluster
 */
record ClusterObserver(DockslipClient client, @Nullable LocalCluster localCluster) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final Duration GROWTH_TIMEOUT = Duration.ofMinutes(30);
  private static final int STATUS_TIMEOUT_SECONDS = 2;

  /**
   * Waits until {@code nodeCount} nodes lead partitions, and no replica has moved, split or lagged
   * for {@code stableDuration}.
   */
  void awaitGrowth(int nodeCount, Duration stableDuration) throws InterruptedException {
    long startNanos = System.nanoTime();
    long stableSinceNanos = startNanos;
    while (true) {
      ClusterStatus status = client.getClusterAdmin().getStatus().join();
      long leadingCount = status.nodes().stream().filter(node -> node.leaderCount() > 0).count();
      long nowNanos = System.nanoTime();
      if (leadingCount < nodeCount
          || !status.hasConverged()
          || status.groups().stream().anyMatch(group -> group.assignment().isPending())) {
        stableSinceNanos = nowNanos;
      } else if (nowNanos - stableSinceNanos >= stableDuration.toNanos()) {
        return;
      }
      if (nowNanos - startNanos > GROWTH_TIMEOUT.toNanos()) {
        throw new IllegalStateException(
            "the cluster has not converged on %d nodes within %d min; %d nodes lead partitions"
                .formatted(nodeCount, GROWTH_TIMEOUT.toMinutes(), leadingCount));
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Returns the message of {@code failure}, and the cluster's problems that may have caused it. */
  String describeFailure(RuntimeException failure) {
    List<String> parts = new ArrayList<>(List.of(String.valueOf(failure.getMessage())));
    if (localCluster != null) {
      for (LocalNode node : localCluster.getNodes()) {
        try {
          node.checkAlive();
        } catch (IllegalStateException exit) {
          parts.add(String.valueOf(exit.getMessage()));
        }
      }
    }
    for (ClusterStatus.NodeState node : client.getClusterAdmin().getStatus().join().nodes()) {
      node.waitReasons().forEach(reason -> parts.add("node " + node.member().id() + ": " + reason));
    }
    client.getPlacement().partitions().stream().map(this::readInputRefusal).toList().stream()
        .map(CompletableFuture::join)
        .filter(refusal -> !refusal.isEmpty())
        .findFirst()
        .ifPresent(refusal -> parts.add("input is refused: " + refusal));
    return String.join("; ", parts);
  }

  private CompletableFuture<String> readInputRefusal(Placement.Partition partition) {
    return client
        .getAdmin()
        .getPartitionStatus(partition.id())
        .thenApply(Response.PartitionStatus::inputRefusal)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionally(_ -> "partition " + partition.id() + " does not answer");
  }
}
