package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of node 3, while nodes 1 and 2 are empty or lost. */
class SoleCopyTest extends RecoveryScenario {
  private List<NodeStorage> copies;

  @BeforeEach
  void copyAfterFirstEvent() {
    startsConsumer = false;
    startCluster();
    processAndWait("first");
    copies = copyStorages(NodeStorage::copyFiles);
  }

  @Test
  void trustedCopyBesideEmptyReplicasNeedsAForcedRecovery() {
    clearNodes1And2();

    restoreNodes(copies, 3);
    startNodes(1, 2);
    assertThat(cluster.findLeader(0)).as("leader without a forced recovery").isEmpty();
    getNode(3).losePower();
    getNode(3).forceRecover(Set.of(1, 2));
    startNodes(3);

    assertThat(cluster.findLeader(0)).as("the partition's leader").isPresent();
    waitUntilReady();
    assertThat(readCountWithNewClient()).isOne();
  }

  @Test
  void trustedCopyWaitsForAnEmptyReplicaThatHasStoppedForItsRestore() {
    processAndWait("second");
    List<NodeStorage> newerCopies = copyStorages(NodeStorage::copyFiles);
    clearNodes1And2();
    restoreNodes(copies, 3);
    startNodes(1);
    getNode(1).losePower();
    runFor(Duration.ofSeconds(5));
    startNodes(2);

    restoreNodes(newerCopies, 1);

    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyThatMissedTheElectionDoesNotReuseItsRecoveryId(boolean restarts) {
    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceStorage(copies.get(node.getId() - 1));
      node.trustStorage();
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(2));
    List<String> otherHosts = List.of(getNode(1).getHost(), getNode(2).getHost());
    otherHosts.forEach(host -> cluster.getNetwork().blockLink(host, getNode(3).getHost()));
    runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isPresent();
    if (restarts) {
      getNode(3).losePower();
    }
    clearNodes1And2();

    otherHosts.forEach(host -> cluster.getNetwork().unblockLink(host, getNode(3).getHost()));
    startNodes(1, 2, 3);

    assertThat(cluster.findLeader(0)).as("second leader of one recovery").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trustAfterAForcedRecoveryKeepsTheLostNodes(boolean startsBetweenCommands) {
    clearNodes1And2();
    getNode(3).replaceStorage(copies.get(2));

    getNode(3).forceRecover(Set.of(1, 2));
    trustAndStartNode3(startsBetweenCommands);

    assertThat(cluster.findLeader(0)).as("the partition's leader").isPresent();
    assertThat(readCountWithNewClient()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostNodesInABackupAreNotExcludedFromALaterRestore(boolean startsUntrusted) {
    clearNodes1And2();
    getNode(3).losePower();
    getNode(3).forceRecover(Set.of(1, 2));
    NodeStorage olderCopy = getNode(3).getStorage().copyFiles();
    startNodes(1, 2, 3);
    processAndWait("second");
    List<NodeStorage> newerCopies = copyStorages(NodeStorage::copyFiles);
    cluster.getNodes().forEach(SimulatedNode::losePower);

    getNode(3).replaceStorage(olderCopy);
    trustAndStartNode3(startsUntrusted);
    restoreNodes(newerCopies, 1, 2);

    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  private void clearNodes1And2() {
    List.of(1, 2).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
  }

  private void trustAndStartNode3(boolean startsUntrusted) {
    if (startsUntrusted) {
      startNodes(3);
      assertThat(cluster.findLeader(0)).as("leader of an untrusted copy").isEmpty();
      getNode(3).losePower();
    }
    getNode(3).trustStorage();
    startNodes(3);
  }
}
