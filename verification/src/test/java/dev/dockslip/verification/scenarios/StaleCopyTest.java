package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from copies whose membership, ids or clock differ from those of the lost history. */
class StaleCopyTest extends RecoveryScenario {
  private Duration idleDuration = Duration.ZERO;

  @BeforeEach
  void disableConsumer() {
    startsConsumer = false;
  }

  @Test
  @ExpectedFailure(
      bugs = {"CLUSTER-F3", "CLUSTER-F9"},
      message = "leader without the newest replica")
  void copiesFromBeforeAMoveWaitForTheNewReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    cluster.getNodes().forEach(SimulatedNode::losePower);

    restoreNodes(copies, 1, 2, 3);

    assertThat(cluster.findLeader(0)).as("leader without the newest replica").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2_000})
  void newReplicaThatStartsWithTheCopiesLeads(int delayMillis) {
    List<NodeStorage> copies = copyAndReplaceNode3();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    for (SimulatedNode node : cluster.getNodes().subList(0, 3)) {
      node.replaceStorage(copies.get(node.getId() - 1).copyFiles());
      node.trustStorage();
      node.start();
    }
    runFor(Duration.ofMillis(delayMillis));

    startNodes(4);

    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void newReplicaThatStartsAfterTheCopiesStopsAndKeepsItsEvents() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    restoreNodes(copies, 1, 2, 3);

    assertNodeStopsAtEachStart(4);

    assertThat(readCountWithNewClient()).isEqualTo(1);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    startNodes(4);
    restoreNodes(copies, 1, 2, 3);
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forcedRecoveryOnAFormerReplicaElectsNoSecondLeader(boolean startsLater) {
    forceRecoverOnNodes3And4();
    getNode(4).start();
    runFor(startsLater ? Duration.ofSeconds(20) : Duration.ZERO);

    startNodes(3);

    assertThat(cluster.getNodes().stream().filter(node -> node.getLeadingTerm(0) != 0))
        .containsExactly(getNode(4));
  }

  @Test
  void formerReplicaIsToldOfAReplacementThatItDoesNotKnow() {
    startCluster();
    processAndWait("before the move");
    getNode(3).losePower();
    SimulatedNode replacement = cluster.startReplacement(4, "new-host");
    runFor(Duration.ofSeconds(5));
    drainNodes(3);
    runFor(Duration.ofSeconds(5));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    replacement.losePower();
    List.of(getNode(3), replacement).forEach(node -> node.forceRecover(Set.of(1, 2)));
    replacement.start();
    runFor(Duration.ofSeconds(20));

    startNodes(3);

    assertThat(getNode(3).getLeadingTerm(0)).isZero();
    assertThat(replacement.getLeadingTerm(0)).isPositive();
  }

  @Test
  void formerReplicaThatHasServedAloneIsNotDeleted() {
    forceRecoverOnNodes3And4();
    startNodes(3);
    getNode(3).kill();
    startNodes(4);

    assertNodeStopsAtEachStart(3);

    assertThat(cluster.findLeader(0)).contains(getNode(4));
    assertThat(readCountWithNewClient(List.of(getNode(4).getClientAddress()))).isEqualTo(2);
  }

  @Test
  void formerReplicaThatMissedARecoveryDeletesItsReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    getNode(3).replaceStorage(copies.get(2));
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 4);

    startNodes(3);

    assertThat(getNode(3).isRunning()).isTrue();
    assertThat(getNode(3).getStatus()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void moveToANodeThatDeletedARecoveredReplicaStartsNoRecovery(boolean isForced) {
    List<NodeStorage> copies = copyAndReplaceNode3();
    getNode(3).replaceStorage(copies.get(2));
    if (isForced) {
      getNode(3).forceRecover(Set.of(1, 2));
    } else {
      getNode(3).trustStorage();
    }
    startNodes(3);

    awaitResult(client.getClusterAdmin().setMemberState(3, MemberState.ACTIVE));
    drainNodes(4);

    assertThat(readStatus().groups().getFirst().status().callsSuspended())
        .as("calls are suspended")
        .isFalse();
    assertThat(cluster.findNewestPlacement().listGroups())
        .allMatch(group -> group.recoveries().isEmpty());
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void restoreDoesNotWaitForARunningNodeThatIsNoLongerAReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    getNode(4).replaceStorage(NodeStorage.createEmpty(simulator));

    restoreNodes(copies, 1, 2);
    startNodes(4);

    assertThat(readCountWithNewClient()).isEqualTo(1);
  }

  @Test
  void restoreFindsANodeThatIsNoFounderAtItsNewAddress() {
    copyAndReplaceNode3();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    SimulatedNode movedNode = cluster.startReplacement(4, "new-host");
    movedNode.replaceStorage(copies.get(3));
    movedNode.trustStorage();
    movedNode.start();

    restoreNodes(copies, 1, 2);

    waitUntil("the moved node is ready", movedNode::isReady);
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  @ExpectedFailure(bugs = "K5", message = "calls are suspended")
  void blockLevelRollbackOfAllNodesSuspendsCalls() {
    rollBackAllNodes();

    assertThat(readStatus().groups().getFirst().status().callsSuspended())
        .as("calls are suspended")
        .isTrue();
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
      awaitResult(client.getAdmin().enableCalls());
      awaitResult(client.getAdmin().redriveDeadLetter(ITEMS.name(), "key", invocationId));
      waitUntil("the call is made", () -> services.getRequests().contains(request));
    }

    assertThat(services.getCallIds()).as("distinct call ids").hasSize(2);
  }

  @Test
  void timersFireAfterAForcedRecoveryOnANodeWithAFastClock() {
    assertTimerFiresAfterRecoveryWithFastClock(() -> {});
  }

  @Test
  @ExpectedFailure(bugs = "RETRY-F2", message = "fired timers")
  void openingAProducerDoesNotSetThePartitionsTimeFromAFastSurvivor() {
    assertTimerFiresAfterRecoveryWithFastClock(
        () -> {
          startNodes(3);
          producer = openProducer(ProducerSettings.named("source"));
        });
  }

  @Test
  @ExpectedFailure(bugs = "RECOVER-F8", message = "fired timers")
  void timersFireAfterASurvivorWithAFastClockHasProcessedInputAlone() {
    assertTimerFiresAfterRecoveryWithFastClock(
        () -> {
          startNodes(3);
          processAndWait("alone");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"enable-calls", "start-replicas", "wait"})
  void survivorWithARightClockFiresItsOverdueTimer(String action) {
    List<String> firedTimers = startSurvivorWithTimer(Duration.ofMinutes(5), Duration.ZERO);

    switch (action) {
      case "enable-calls" -> awaitResult(client.getAdmin().enableCalls());
      case "start-replicas" -> List.of(1, 2).forEach(id -> getNode(id).start());
      default -> runFor(Duration.ofMinutes(3));
    }
    runFor(Duration.ofSeconds(10));

    assertThat(firedTimers).containsExactly("before");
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
    assertThat(getNode(4).listWaitReasons().toString()).contains("trust-data-directory");

    List.of(4, 5, 6).forEach(id -> getNode(id).losePower());
    List.of(4, 5, 6).forEach(id -> getNode(id).trustStorage());
    startNodes(4, 5, 6);
    assertThat(readStatus().groups().get(3).status().callsSuspended()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRestoreOfACopysetExceedsTheIdsOfOneWithAFastClock(boolean repeatsFirstCommand) {
    foundingNodeCount = 6;
    partitionCount = 6;
    startCluster();
    runFor(Duration.ofSeconds(5));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    long previousTerm = 0;

    for (Duration clockOffset : List.of(Duration.ofDays(1), Duration.ZERO, Duration.ZERO)) {
      for (SimulatedNode node : cluster.getNodes().subList(3, 6)) {
        node.replaceStorage(copies.get(node.getId() - 1).copyFiles());
        node.setClockOffset(clockOffset.toNanos());
        node.trustStorage();
        if (repeatsFirstCommand && previousTerm == 0) {
          node.trustStorage(); // Within one second, this advances the id by 97 days.
        }
        node.setClockOffset(0);
      }
      startNodes(4, 5, 6);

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
    // Only node 6, which moves, can win the control group's election.
    awaitResult(client.getClusterAdmin().setMemberState(6, MemberState.ACTIVE));
    runFor(Duration.ofSeconds(1));
    copies.set(5, getNode(6).getStorage().copyFiles());
    List.of(4, 5, 6).forEach(id -> getNode(id).losePower());
    List<SimulatedNode> restoredNodes = new ArrayList<>();

    for (int id = 4; id <= 6; id++) {
      SimulatedNode node =
          id > 6 - movedCount ? cluster.startReplacement(id, "new-host-" + id) : getNode(id);
      node.replaceStorage(copies.get(id - 1));
      node.trustStorage();
      node.start();
      restoredNodes.add(node);
    }
    runFor(Duration.ofSeconds(30));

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

    getNode(3).losePower();
    getNode(3).trustStorage();
    startNodes(3);
    getNode(3).losePower();
    getNode(3).forceRecover(Set.of(1, 2, 4));
    startNodes(3);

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

  private void assertTimerFiresAfterRecoveryWithFastClock(Runnable stepsAlone) {
    List<String> firedTimers = new ArrayList<>();
    eventHandler = (context, event) -> context.timers().set(event, Duration.ofSeconds(1));
    timerHandler = (_, timer) -> firedTimers.add(timer.name());
    startCluster();
    processAndWait("before");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    List.of(1, 2).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    getNode(3).setClockOffset(Duration.ofHours(3).toNanos());
    getNode(3).forceRecover(Set.of(1, 2));
    stepsAlone.run();
    startNodes(1, 2, 3);
    waitUntilReady();
    runFor(Duration.ofSeconds(30));

    processAndWait("after");
    runFor(Duration.ofMinutes(1));

    assertThat(firedTimers).as("fired timers").contains("after");
  }

  /** Starts node 3 alone, after a timer of 3 min was set. Returns the names of fired timers. */
  private List<String> startSurvivorWithTimer(Duration outage, Duration clockOffset) {
    List<String> firedTimers = new ArrayList<>();
    eventHandler = (context, event) -> context.timers().set(event, Duration.ofMinutes(3));
    timerHandler = (_, timer) -> firedTimers.add(timer.name());
    startCluster();
    processAndWait("before");
    runFor(idleDuration);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    List.of(1, 2).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    runFor(outage);
    getNode(3).setClockOffset(clockOffset.toNanos());
    getNode(3).forceRecover(Set.of(1, 2));
    startNodes(3);
    return firedTimers;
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

  private void forceRecoverOnNodes3And4() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    getNode(3).replaceStorage(copies.get(2));
    getNode(3).forceRecover(Set.of(1, 2));
    getNode(4).forceRecover(Set.of(1, 2));
  }

  private void assertNodeStopsAtEachStart(int nodeId) {
    for (int count = 0; count < 2; count++) {
      getNode(nodeId)
          .expectFailure(error -> String.valueOf(error.getMessage()).contains("data is unchanged"));
      startNodes(nodeId);
      assertThat(getNode(nodeId).isRunning()).as("node %d runs", nodeId).isFalse();
      runFor(Duration.ofMinutes(1));
    }
  }

  /** Returns snapshots from before node 4 replaced node 3. */
  private List<NodeStorage> copyAndReplaceNode3() {
    joiningNodeCount = 1;
    startCluster();
    processAndWait("before the move");
    List<NodeStorage> copies = copyStorages(NodeStorage::takeSnapshot);
    drainNodes(3);
    processAndWait("after the move");
    return copies;
  }
}
