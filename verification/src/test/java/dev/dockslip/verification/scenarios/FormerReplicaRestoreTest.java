package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Restores of nodes 4 to 6 from copies that predate the move of their partitions to 7 to 9. */
class FormerReplicaRestoreTest extends RecoveryScenario {
  private static final List<String> KEYS = createNames("key", 30);
  private static final List<Integer> NEW_NODE_IDS = List.of(7, 8, 9);

  /** Node 6's has two events per key, and the others have one. */
  private List<NodeStorage> copies;

  @BeforeEach
  void copyAndMovePartitions() {
    startsConsumer = false;
    foundingNodeCount = 6;
    joiningNodeCount = 3;
    partitionCount = 6;
    startCluster();
    processEvents(KEYS, "first");
    runFor(Duration.ofSeconds(3));
    copies = new ArrayList<>(copyStorages(NodeStorage::copyFiles));
    processEvents(KEYS, "second");
    runFor(Duration.ofSeconds(1));
    copies.set(5, getNode(6).getStorage().copyFiles());
    drainNodes(4, 5, 6);
    processEvents(KEYS, "third");
    // An acknowledgement needs only two of the three replicas, and node 9 has to be one of them.
    runFor(Duration.ofSeconds(1));
    assertThat(cluster.findNewestPlacement().partitions())
        .anyMatch(
            group -> group.founders().contains(4) && NEW_NODE_IDS.containsAll(group.replicas()));
    IntStream.rangeClosed(4, 9).forEach(id -> getNode(id).losePower());
  }

  @Test
  void newestCopyServesAfterTheLossOfAllNewReplicas() {
    startEmptyNewNodes();
    startCopies(copies, 4, 5);
    assertThat(createOperator().recover().applied()).as("recovery without node 6").isFalse();
    startCopies(copies, 6);
    assertThat(listLeaderlessPartitions()).isNotEmpty();

    recoverCluster();

    assertMinEventCount(2);
  }

  @Test
  void copiesSurviveARestartWhileTheNewReplicasAreDown() {
    startCopies(copies, 4, 5, 6);
    List.of(4, 5, 6).forEach(id -> getNode(id).losePower());
    startNodes(4, 5, 6);
    startEmptyNewNodes();
    recoverCluster();

    assertMinEventCount(2);
  }

  @Test
  void copiesYieldToIntactNewReplicasThatStartLater() {
    startCopies(copies, 4, 5, 6);
    getNode(7).replaceStorage(NodeStorage.createEmpty(simulator));
    startNodes(7);

    startNodes(8, 9);

    assertMinEventCount(3);
    assertThat(cluster.findNewestPlacement().listGroups())
        .allMatch(group -> group.recoveries().isEmpty());
  }

  @Test
  void soleIntactNewReplicaIsToldToRecover() {
    List.of(7, 8).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    startNodes(7, 8, 9);
    startCopies(copies, 4, 5, 6);
    assertThat(readStatus().nodes().get(6).waitReasons().toString())
        .contains("dockslip recover")
        .doesNotContain("do not respond");

    recoverCluster();

    assertMinEventCount(3);
  }

  @Test
  void newestCopyOutlastsARecoveryWithoutIt() {
    recoverWithoutNode6();
    getNode(6).replaceStorage(copies.get(5));

    startNodes(6);

    assertThat(readWaitReasons(6)).as("wait reasons").contains("may lack");
    startEmptyNewNodes();
    applyRecovery(createOperator().setSourceNode(6));
    assertMinEventCount(2);
  }

  @Test
  void moveDoesNotOverwriteACopyThatARecoveryHasMissed() {
    recoverWithoutNode6();
    startCopies(copies, 6);
    awaitResult(client.getClusterAdmin().setMemberState(6, Placement.MemberState.ACTIVE));
    awaitResult(client.getClusterAdmin().setMemberState(7, Placement.MemberState.DRAINING));
    runFor(Duration.ofSeconds(30));
    getNode(6).losePower();
    startNodes(6);

    for (int partition = 3; partition <= 5; partition++) {
      assertThat(readWaitReasons(6))
          .as("wait reasons")
          .containsPattern(partition + "[, 0-9]*]: [^:]*may lack");
    }
    assertThat(cluster.findNewestPlacement().listGroups(7)).as("groups on node 7").isEmpty();
  }

  @Test
  void copyOfARemovedNodeReportsTheRemoval() {
    startNodes(7, 8, 9);
    awaitResult(client.getClusterAdmin().setMemberState(6, Placement.MemberState.REMOVED));

    startCopies(copies, 6);

    assertThat(readWaitReasons(6)).as("wait reasons").contains("node 6 was removed");
  }

  private void recoverWithoutNode6() {
    startEmptyNewNodes();
    restoreNodes(copies, 4, 5);
    getNode(6).replaceStorage(NodeStorage.createEmpty(simulator));
    startNodes(6);
    assertMinEventCount(1);
  }

  private String readWaitReasons(int nodeId) {
    return getNode(nodeId).listWaitReasons().toString();
  }

  private void startEmptyNewNodes() {
    NEW_NODE_IDS.forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    startNodes(7, 8, 9);
  }

  private List<Placement.Partition> listLeaderlessPartitions() {
    return cluster.findNewestPlacement().partitions().stream()
        .filter(group -> cluster.findLeader(group.id()).isEmpty())
        .toList();
  }

  /** Also checks that the partitions settle on their new nodes, and that no copy is left. */
  private void assertMinEventCount(int expected) {
    runFor(Duration.ofSeconds(30));
    assertThat(listLeaderlessPartitions()).as("partitions without a leader").isEmpty();
    assertThat(cluster.findNewestPlacement().listGroups()).noneMatch(Placement.Partition::isMoving);
    client = connectClient(new SimulatedClient(cluster, "new-client"));
    assertThat(KEYS.stream().mapToInt(this::readCount).min()).hasValue(expected);
    assertThat(readStatus().nodes()).flatMap(node -> node.waitReasons()).isEmpty();
  }
}
