package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Upgrades to a modelled later release, whose nodes report and accept one more format version. */
class FormatVersionTest extends SimulatedScenario {
  private static final int CURRENT = FormatVersions.MAX;
  private static final int NEXT = CURRENT + 1;
  private static final List<String> KEYS = createNames("key", 20);
  private static final Duration SEVERAL_REPORTS = Duration.ofSeconds(10);

  private int eventCount;

  @BeforeEach
  void startFourNodes() {
    foundingNodeCount = 4;
    partitionCount = 4;
    startCluster();
  }

  @Test
  void versionRisesOnceTheLastMemberIsUpgradedAndSurvivesRestarts() {
    for (SimulatedNode node : cluster.getNodes()) {
      assertServesAtVersion(CURRENT);
      restartWithVersion(node, NEXT);
    }
    assertServesAtVersion(NEXT);
    restartAllNodes(Duration.ofSeconds(1));
    assertServesAtVersion(NEXT);
  }

  @Test
  void versionRisesToTheLowestThatMembersReport() {
    cluster
        .getNodes()
        .forEach(node -> restartWithVersion(node, node.getId() == 4 ? NEXT : NEXT + 1));
    assertServesAtVersion(NEXT);
    assertThat(readStatus().nodes())
        .extracting(ClusterStatus.NodeState::maxFormatVersion)
        .containsExactly(NEXT + 1, NEXT + 1, NEXT + 1, NEXT);
  }

  @Test
  void unfinishedUpgradeCanBeRolledBack() {
    cluster.getNodes().subList(0, 3).forEach(node -> restartWithVersion(node, NEXT));
    restartWithVersion(cluster.getNodes().get(2), CURRENT);
    runFor(SEVERAL_REPORTS);
    restartWithVersion(cluster.getNodes().getLast(), NEXT);
    assertServesAtVersion(CURRENT);
  }

  @Test
  void deadMemberKeepsTheVersionUntilItIsRemoved() {
    assertServesAtVersion(CURRENT);
    SimulatedNode lost = cluster.getNodes().getLast();
    lost.losePower();
    runFor(cluster.getConfiguration().clusterSettings().deadNodeTimeout());
    waitUntil(
        "its replicas are rebuilt", () -> client.getPlacement().listGroups(lost.getId()).isEmpty());
    cluster.getNodes().subList(0, 3).forEach(node -> restartWithVersion(node, NEXT));
    assertServesAtVersion(CURRENT);
    awaitResult(client.getClusterAdmin().setMemberState(lost.getId(), MemberState.DRAINING));
    awaitResult(client.getClusterAdmin().setMemberState(lost.getId(), MemberState.REMOVED));
    assertServesAtVersion(NEXT);
  }

  @Test
  void olderReleaseRefusesItsUpgradedStorage() {
    upgradeCluster();
    SimulatedNode node = cluster.getNodes().getFirst();
    node.kill();
    assertStopsUntilUpgraded(node);
  }

  @Test
  void olderReleaseWithEmptyStorageRefusesTheCluster() {
    upgradeCluster();
    SimulatedNode node = cluster.getNodes().getFirst();
    node.replaceStorage(NodeStorage.createEmpty(simulator));
    assertStopsUntilUpgraded(node);
  }

  @Test
  void olderReleaseThatMissedTheChangeRefusesTheCluster() {
    SimulatedNode node = cluster.getNodes().getLast();
    node.losePower();
    NodeStorage storageBeforeUpgrade = node.getStorage().takeSnapshot();
    node.start();
    upgradeCluster();
    node.replaceStorage(storageBeforeUpgrade);
    assertStopsUntilUpgraded(node);
  }

  private void upgradeCluster() {
    cluster.getNodes().forEach(node -> restartWithVersion(node, NEXT));
    assertServesAtVersion(NEXT);
  }

  private void restartWithVersion(SimulatedNode node, int maxFormatVersion) {
    node.kill();
    node.setMaxFormatVersion(maxFormatVersion);
    node.start();
    waitUntil(node.getHost() + " is ready", node::isReady);
  }

  private void assertStopsUntilUpgraded(SimulatedNode node) {
    List<Throwable> failures = new ArrayList<>();
    node.setMaxFormatVersion(CURRENT);
    node.expectFailure(failures::add);
    node.start();
    waitUntil(node.getHost() + " stops", () -> !node.isRunning());
    assertThat(failures)
        .extracting(Throwable::getMessage)
        .containsExactly(
            "the cluster has format version %d, but this release supports at most %d; start this node with a newer release"
                .formatted(NEXT, CURRENT));
    assertServesAtVersion(NEXT);
    restartWithVersion(node, NEXT);
    assertServesAtVersion(NEXT);
  }

  private void assertServesAtVersion(int expectedVersion) {
    runFor(SEVERAL_REPORTS);
    assertThat(readStatus().formatVersion()).isEqualTo(expectedVersion);
    assertThat(cluster.getNodes().stream().flatMap(node -> node.findPlacement().stream()))
        .allMatch(placement -> placement.formatVersion() == expectedVersion);
    processEvents(KEYS, "event");
    eventCount++;
    assertThat(KEYS).map(this::readCount).containsOnly(eventCount);
  }

  private ClusterStatus readStatus() {
    return awaitResult(client.getClusterAdmin().getStatus());
  }
}
