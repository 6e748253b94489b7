package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node at a new address takes the id of a dead member, which was only paused. */
class NodeIdReuseTest extends SimulatedScenario {
  private static final List<String> KEYS = createNames("key", 60);
  private static final int FOUNDER_ID = 3;
  private static final int JOINER_ID = 5;

  @BeforeEach
  void startFiveNodes() {
    joiningNodeCount = 2;
    partitionCount = 10;
    startsConsumer = false;
    startCluster();
    waitUntilLeading(JOINER_ID);
  }

  @ParameterizedTest
  @ValueSource(ints = {FOUNDER_ID, JOINER_ID})
  void replacedNodeStopsWhenItResumesAndDelaysNoInput(int nodeId) {
    SimulatedNode paused = pauseUntilDead(nodeId);
    SimulatedNode replacement = cluster.startReplacement(nodeId, "replacement");
    waitUntilLeading(nodeId);

    paused.expectFailure(NodeIdReuseTest::isIdConflict);
    paused.resume();

    assertInputsAreNotDelayed();
    assertThat(paused.isRunning()).isFalse();
    paused.start();
    paused.expectFailure(NodeIdReuseTest::isIdConflict);
    assertInputsAreNotDelayed();
    assertThat(paused.isRunning()).isFalse();
    assertThat(replacement.isReady()).isTrue();
  }

  @Test
  void oneNodeRemainsIfBothReturnAtOnce() {
    SimulatedNode paused = pauseUntilDead(JOINER_ID);
    List<SimulatedNode> nodes = List.of(paused, cluster.startReplacement(JOINER_ID, "replacement"));
    nodes.forEach(node -> node.expectFailure(NodeIdReuseTest::isIdConflict));

    paused.resume();

    assertInputsAreNotDelayed();
    assertThat(nodes).filteredOn(SimulatedNode::isRunning).hasSize(1);
    waitUntilLeading(JOINER_ID);
  }

  private static boolean isIdConflict(Throwable error) {
    return String.valueOf(error.getMessage()).contains("belongs to the member at");
  }

  private SimulatedNode pauseUntilDead(int nodeId) {
    SimulatedNode node = cluster.getNodes().get(nodeId - 1);
    node.pause();
    runFor(cluster.getConfiguration().clusterSettings().deadNodeTimeout());
    waitUntil("its replicas are rebuilt", () -> client.getPlacement().listGroups(nodeId).isEmpty());
    return node;
  }

  private void waitUntilLeading(int nodeId) {
    pollUntil(
        "node " + nodeId + " leads a partition",
        () -> {
          ClusterStatus status = awaitResult(client.getClusterAdmin().getStatus());
          return status.hasConverged()
              && status.nodes().stream()
                  .anyMatch(node -> node.member().id() == nodeId && node.leaderCount() > 0);
        });
  }

  private void assertInputsAreNotDelayed() {
    for (int round = 0; round < 100; round++) {
      Instant start = getTrueTime();
      processEvents(KEYS, "event");
      assertThat(Duration.between(start, getTrueTime())).isLessThan(Duration.ofMillis(300));
      runFor(Duration.ofMillis(200));
    }
  }
}
