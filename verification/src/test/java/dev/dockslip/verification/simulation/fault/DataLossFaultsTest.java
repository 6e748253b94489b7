package dev.dockslip.verification.simulation.fault;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.api.KeyType;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNetwork;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

final class DataLossFaultsTest {
  private final Simulator simulator = new Simulator(1, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          simulator,
          ClusterConfiguration.createDefault(/* nodeCount= */ 5, /* partitionCount= */ 1),
          Application.builder()
              .addKeyType(new KeyType<>("item", Codec.utf8()), (_, _) -> {})
              .build(),
          (_, _, _, _, _) -> {});

  /** Seed 1014597 once emptied two of a partition's three replicas in this way. */
  @Test
  void recoveryUnderAnOutdatedPlacementAllowsNoSecondLoss() {
    DataLossFaults faults = new DataLossFaults(cluster);
    waitUntil(
        "all nodes are ready", () -> cluster.getNodes().stream().allMatch(SimulatedNode::isReady));
    SimulatedNetwork network = cluster.getNetwork();
    changeLinks(network::blockLink, 5, List.of(1, 2, 3, 4));
    simulator.runFor(Duration.ofSeconds(10));
    drainNode(3);
    assertThat(cluster.findNewestPlacement().getGroup(0).replicas()).containsOnly(1, 2, 4);

    changeLinks(network::blockLink, 4, List.of(1, 2, 3));
    faults.emptyDisk(getNode(4)).run();
    simulator.runFor(Duration.ofSeconds(1));
    assertThat(getNode(4).isRecovering()).isTrue();
    changeLinks(network::unblockLink, 4, List.of(5));
    waitUntil("node 4 has the placement of node 5", () -> !getNode(4).isRecovering());
    simulator.runFor(Duration.ofSeconds(1));

    assertThat(faults.emptyDisk(getNode(1))).as("second loss during the first").isNull();
    changeLinks(network::unblockLink, 4, List.of(1, 2, 3));
    waitUntil("a second loss is allowed", () -> faults.emptyDisk(getNode(1)) != null);
  }

  private void changeLinks(BiConsumer<String, String> change, int nodeId, List<Integer> peerIds) {
    for (int peerId : peerIds) {
      change.accept(getNode(nodeId).getHost(), getNode(peerId).getHost());
      change.accept(getNode(peerId).getHost(), getNode(nodeId).getHost());
    }
  }

  private SimulatedNode getNode(int nodeId) {
    return cluster.getNodes().get(nodeId - 1);
  }

  private void drainNode(int nodeId) {
    new SimulatedClient(cluster, "client")
        .connect(
            ClientSettings.DEFAULTS,
            client -> {
              var _ = client.getClusterAdmin().setMemberState(nodeId, MemberState.DRAINING);
            });
    waitUntil(
        "the node is drained", () -> cluster.findNewestPlacement().listGroups(nodeId).isEmpty());
  }

  private void waitUntil(String description, BooleanSupplier condition) {
    assertThat(simulator.runUntil(condition, Duration.ofMinutes(2))).as(description).isTrue();
  }
}
