package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from copies whose membership or ids differ from those of the lost history. */
class StaleCopyTest extends RecoveryScenario {

  @BeforeEach
  void disableConsumer() {
    startsConsumer = false;
  }

  @Test
  void copiesFromBeforeAMoveWaitForTheOperator() {
    List<NodeStorage> copies = copyAndReplaceNode3(/* joinsLater= */ true);
    stopAllNodes();

    startCopies(copies, 1, 2, 3);

    assertThat(cluster.findLeader(0)).as("leader without the newest replica").isEmpty();
  }

  @Test
  void recoveryRefusesASilentMemberThatTheCopiesKnow() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    stopAllNodes();
    startCopies(copies, 1, 2, 3);

    assertThat(createOperator().recover().refusals())
        .singleElement()
        .asString()
        .contains("nodes [4] do not respond");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newReplicaThatRunsIsTheSource(boolean joinsLater) {
    List<NodeStorage> copies = copyAndReplaceNode3(joinsLater);
    stopAllNodes();
    startNodes(4);

    restoreNodes(copies, 1, 2, 3);

    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newReplicaThatStartsAfterTheRecoveryKeepsItsEvents(boolean joinsLater) {
    List<NodeStorage> copies = copyAndReplaceNode3(joinsLater);
    stopAllNodes();
    restoreNodes(copies, 1, 2, 3);

    assertCopyIsKeptAtEachStart(4);
    assertThat(readCountWithNewClient()).isEqualTo(1);

    applyRecovery(createOperator().setSourceNode(4));
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void formerReplicaElectsNoSecondLeader() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    stopAllNodes();
    getNode(3).replaceStorage(copies.get(2));
    startNodes(3, 4);

    recoverCluster(1, 2);

    assertThat(cluster.getNodes().stream().filter(node -> node.getLeadingTerm(0) != 0))
        .containsExactly(getNode(4));
    assertThat(readCountWithNewClient(List.of(getNode(4).getClientAddress()))).isEqualTo(2);
  }

  @Test
  void formerReplicaThatHasServedAloneIsNotDeleted() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    stopAllNodes();
    getNode(3).replaceStorage(copies.get(2));
    startNodes(3);
    recoverCluster(1, 2, 4);
    processAndWait("alone");
    getNode(3).kill();
    startNodes(4);
    recoverCluster(1, 2, 3);

    assertCopyIsKeptAtEachStart(3);

    assertThat(cluster.findLeader(0)).contains(getNode(4));
    assertThat(readCountWithNewClient(List.of(getNode(4).getClientAddress()))).isEqualTo(2);
  }

  @Test
  void formerReplicaThatMissedARecoveryDeletesItsReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    getNode(3).replaceStorage(copies.get(2));
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 4);

    startNodes(3);

    assertThat(getNode(3).getStatus()).isEmpty();
    assertThat(describeWaits(3)).isEmpty();
  }

  @Test
  void restoredFormerReplicaStartsNoRecovery() {
    List<NodeStorage> copies = copyAndReplaceNode3();

    restoreNodes(copies, 3);
    awaitResult(client.getClusterAdmin().setMemberState(3, MemberState.ACTIVE));
    drainNodes(4);

    assertThat(areCallsSuspended()).as("calls are suspended").isFalse();
    assertThat(cluster.findNewestPlacement().listGroups())
        .allMatch(group -> group.recoveries().isEmpty());
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void restoreDoesNotWaitForARunningNodeThatIsNoLongerAReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    getNode(4).replaceStorage(NodeStorage.createEmpty(simulator));

    startCopies(copies, 1, 2);
    startNodes(4);
    recoverCluster();

    assertThat(readCountWithNewClient()).isEqualTo(1);
  }

  @Test
  void restoreFindsANodeThatIsNoFounderAtItsNewAddress() {
    copyAndReplaceNode3();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    SimulatedNode movedNode = cluster.startReplacement(4, "new-host");
    movedNode.replaceStorage(copies.get(3));
    movedNode.start();
    startCopies(copies, 1, 2);
    recoverCluster(3);

    waitUntil("the moved node is ready", movedNode::isReady);
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void blockLevelRollbackOfAllNodesReusesNoCallId() {
    rollBackAllNodes();

    processAndWait("new");

    assertThat(services.getCallIds().stream().skip(1))
        .as("distinct call ids")
        .hasSize(services.getRequests().size() - 1);
  }

  @Test
  void deadLetterThatIsRedrivenAgainAfterARestoreReusesNoCallId() {
    List<Long> invocationIds = new ArrayList<>();
    eventHandler =
        (context, _) -> {
          invocationIds.add(context.invocationId());
          throw new IllegalStateException("handler failure");
        };
    startCluster();
    var _ = submitEvent("key", "event");
    waitUntilPaused("key");
    long invocationId = invocationIds.getFirst();
    awaitResult(client.getAdmin().skipInvocation(ITEMS.name(), "key", invocationId));
    runFor(Duration.ofSeconds(1));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);

    for (String request : List.of("lost", "new")) {
      eventHandler = (context, _) -> context.callAsync("text", TEXTS, request);
      restoreNodes(copies, 1, 2, 3);
      enableCalls();
      awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
      assertThat(waitUntilPaused("key").toString()).contains("key retry --force");
      awaitResult(client.getAdmin().forceRetryKey(ITEMS.name(), "key"));
      waitUntil("the call is made", () -> services.getRequests().contains(request));
    }

    assertThat(services.getCallIds()).as("distinct call ids").hasSize(2);
  }

  @Test
  void blockLevelRollbackOfOneCopysetWaitsForTheOperator() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startCluster();
    runFor(Duration.ofSeconds(5));
    List<NodeStorage> snapshots = copyStorages(NodeStorage::takeSnapshot);
    processEvents(createNames("key", 20), "lost");
    runFor(Duration.ofSeconds(5));

    List.of(4, 5, 6).forEach(id -> getNode(id).replaceStorage(snapshots.get(id - 1)));
    startNodes(4, 5, 6);
    assertThat(cluster.findLeader(3)).as("leader of a rolled-back partition").isEmpty();
    assertThat(getNode(4).listWaitReasons().toString()).contains("dockslip recover");
    assertThat(recoverCluster().partitions())
        .map(Response.PartitionRecovery::partition)
        .containsExactly(3, 4, 5);
    assertThat(areCallsSuspended()).as("calls of an intact partition are suspended").isFalse();
    assertThat(readStatus().groups().get(3).status().callsSuspended()).isTrue();
  }

  @Test
  void secondRestoreOfACopysetExceedsTheIdsOfOneWithAFastClock() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startCluster();
    runFor(Duration.ofSeconds(5));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    long previousTerm = 0;

    for (Duration clockOffset : List.of(Duration.ofDays(1), Duration.ZERO, Duration.ZERO)) {
      startCopies(copies, 4, 5, 6);
      applyRecovery(createOperator().setClockOffset(clockOffset));
      long term = cluster.findLeader(3).orElseThrow().getLeadingTerm(3);
      assertThat(term).as("term after the restore").isGreaterThan(previousTerm);
      previousTerm = term;
      for (String name : createNames("producer", 6)) {
        producer = openProducer(ProducerSettings.named(name));
        processEvents(createNames("key", 20), "event");
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void restoreFindsSeveralControlReplicasAtNewAddresses(int movedCount) {
    joiningNodeCount = 3;
    startCluster();
    processAndWait("event");
    drainNodes(1, 2, 3);
    runFor(Duration.ofSeconds(5));
    List<NodeStorage> copies = new ArrayList<>(copyStorages(NodeStorage::copyFiles));
    // Node 6, which moves, has the newest log of the control group.
    awaitResult(client.getClusterAdmin().setMemberState(6, MemberState.ACTIVE));
    runFor(Duration.ofSeconds(1));
    copies.set(5, getNode(6).getStorage().copyFiles());
    List.of(4, 5, 6).forEach(id -> getNode(id).losePower());
    List<SimulatedNode> restoredNodes = new ArrayList<>();

    for (int id = 4; id <= 6; id++) {
      SimulatedNode node =
          id > 6 - movedCount ? cluster.startReplacement(id, "new-host-" + id) : getNode(id);
      node.replaceStorage(copies.get(id - 1));
      node.start();
      restoredNodes.add(node);
    }
    runFor(Duration.ofSeconds(20));
    recoverCluster();

    assertThat(restoredNodes).as("ready nodes").allMatch(SimulatedNode::isReady);
    assertThat(readCountWithNewClient()).isOne();
  }

  @Test
  void equalCopiesOfACurrentAndAFormerReplicaServe() {
    joiningNodeCount = 2;
    startCluster();

    assertEqualCopiesServe();
  }

  @Test
  void formerReplicaThatReturnsKeepsTheLastCopy() {
    joiningNodeCount = 2;
    startCluster();
    processAndWait("event");
    getNode(3).losePower();
    drainNodes(3);
    runFor(Duration.ofSeconds(5));
    assertThat(cluster.findNewestPlacement().getGroup(0).replicas()).containsOnly(1, 2, 4);
    List.of(1, 2, 4).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    // Node 5 keeps running, and knows the move.
    startNodes(1, 2, 3, 4);

    recoverCluster();

    assertThat(cluster.findLeader(0)).as("the partition's leader").isPresent();
    assertThat(readCountWithNewClient()).isOne();
  }

  private void assertEqualCopiesServe() {
    processAndWait("event");
    runFor(Duration.ofSeconds(5));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    drainNodes(3);
    runFor(Duration.ofSeconds(5));
    List<Integer> replicaIds = cluster.findNewestPlacement().getGroup(0).replicas();
    assertThat(replicaIds).containsExactlyInAnyOrder(1, 2, 4);
    List.of(1, 2, 3, 4).forEach(id -> getNode(id).losePower());
    List.of(1, 4).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));

    // Node 5 keeps running, and knows the move.
    startNodes(1, 4);
    restoreNodes(copies, 2, 3);
    runFor(Duration.ofSeconds(30));

    assertThat(cluster.findLeader(0)).as("the partition's leader").isPresent();
    assertThat(readCountWithNewClient()).isOne();
  }

  private void rollBackAllNodes() {
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCluster();
    processAndWait("kept");
    List<NodeStorage> snapshots = copyStorages(NodeStorage::takeSnapshot);
    processAndWait("lost");
    cluster.getNodes().forEach(node -> node.replaceStorage(snapshots.get(node.getId() - 1)));
    startNodes(1, 2, 3);
  }

  private void assertCopyIsKeptAtEachStart(int nodeId) {
    for (int count = 0; count < 2; count++) {
      getNode(nodeId).losePower();
      startNodes(nodeId);
      runFor(Duration.ofMinutes(1));
      assertThat(describeWaits(nodeId)).contains("may lack its events", "--source-node " + nodeId);
      assertThat(getNode(nodeId).getStatus()).as("open replicas").isEmpty();
    }
  }

  private List<NodeStorage> copyAndReplaceNode3() {
    return copyAndReplaceNode3(/* joinsLater= */ false);
  }

  /**
   * Returns snapshots from before node 4 replaced node 3. If it joins later, they do not list it.
   */
  private List<NodeStorage> copyAndReplaceNode3(boolean joinsLater) {
    joiningNodeCount = 1;
    startCluster(
        () -> {
          if (joinsLater) {
            getNode(4).kill();
          }
        });
    processAndWait("before the move");
    List<NodeStorage> copies = copyStorages(NodeStorage::takeSnapshot);
    startNodes(4);
    drainNodes(3);
    processAndWait("after the move");
    return copies;
  }
}
