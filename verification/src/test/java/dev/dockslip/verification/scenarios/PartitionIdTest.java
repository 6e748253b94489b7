package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster in which no partition's id is its index, as after splits. */
class PartitionIdTest extends SimulatedScenario {
  private static final List<Integer> PARTITION_IDS = List.of(65_534, 3, 4097, 1, 32_768, 200);
  private static final List<String> KEYS = createNames("key", 60);

  @Override
  ClusterConfiguration createConfiguration() {
    return ClusterConfiguration.createDefault(foundingNodeCount, PARTITION_IDS);
  }

  @Test
  void messagesAndEmitsArriveOnceAcrossMovesAndRestarts() {
    joiningNodeCount = 2;
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (KEYS.contains(context.key())) {
            context.send(ITEMS, "copy-" + context.key(), event);
          }
        };
    startCluster();
    processEvents(KEYS, "first");
    pollUntil(
        "every node has replicas",
        () -> {
          ClusterStatus status = awaitResult(client.getClusterAdmin().getStatus());
          return status.hasConverged()
              && status.nodes().stream().allMatch(node -> node.replicaCount() > 0);
        });
    processEvents(KEYS, "second");
    restartAllNodes(Duration.ofSeconds(1));
    processEvents(KEYS, "third");

    assertEmitsOfEach(KEYS, "first", "second", "third");
    assertEmitsOfEach(createNames("copy-key", KEYS.size()), "first", "second", "third");
    assertThat(PARTITION_IDS)
        .allMatch(
            id -> awaitResult(client.getAdmin().getPartitionStatus(id)).invocationCount() > 0);
  }

  @Test
  void indexIsNotAcceptedAsAnId() {
    startCluster();
    assertThatThrownBy(() -> awaitResult(client.getAdmin().getPartitionStatus(2)))
        .hasMessageContaining("partition 2");
    new RawConnection(cluster, cluster.getNodes().getFirst())
        .assertRefused(new Request.GetPartitionStatus(2), ErrorCode.INVALID_REQUEST, "partition 2");
  }
}
