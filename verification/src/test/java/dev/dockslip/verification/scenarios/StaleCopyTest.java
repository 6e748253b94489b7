package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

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

/** Recoveries from copies whose membership, ids or clock differ from those of the lost history. */
class StaleCopyTest extends RecoveryScenario {
  @BeforeEach
  void disableConsumer() {
    startsConsumer = false;
  }

  @Test
  @ExpectedFailure(bugs = "CLUSTER-F3", message = "leader without the newest replica")
  void copiesFromBeforeAMoveWaitForTheNewReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    cluster.getNodes().forEach(SimulatedNode::losePower);

    restoreNodes(copies, 1, 2, 3);

    assertThat(cluster.findLeader(0)).as("leader without the newest replica").isEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "CLUSTER-F9", message = "leaders of partition 0.*2")
  void forcedRecoveryOnAFormerReplicaElectsNoSecondLeader() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    cluster.getNodes().forEach(SimulatedNode::losePower);
    getNode(3).replaceStorage(copies.get(2));
    getNode(3).forceRecover(Set.of(1, 2));
    getNode(4).forceRecover(Set.of(1, 2));

    startNodes(3, 4);

    assertThat(cluster.getNodes().stream().filter(node -> node.getLeadingTerm(0) != 0).count())
        .as("leaders of partition 0")
        .isOne();
  }

  @Test
  @ExpectedFailure(bugs = "CLUSTER-F11", message = "leader while all nodes run")
  void restoreDoesNotWaitForARunningNodeThatIsNoLongerAReplica() {
    List<NodeStorage> copies = copyAndReplaceNode3();
    getNode(4).replaceStorage(NodeStorage.createEmpty(simulator));

    restoreNodes(copies, 1, 2);
    startNodes(4);
    runFor(Duration.ofMinutes(1));

    assertThat(cluster.findLeader(0)).as("leader while all nodes run").isPresent();
  }

  @Test
  @ExpectedFailure(bugs = "K5", message = "distinct call ids.*but was: 1")
  void blockLevelRollbackOfAllNodesReusesNoCallId() {
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
    startCluster();
    processAndWait("kept");
    List<NodeStorage> snapshots = copyStorages(NodeStorage::takeSnapshot);
    processAndWait("lost");
    cluster.getNodes().forEach(node -> node.replaceStorage(snapshots.get(node.getId() - 1)));
    startNodes(1, 2, 3);

    processAndWait("new");

    assertThat(services.getCallIds().stream().skip(1))
        .as("distinct call ids")
        .hasSize(services.getRequests().size() - 1);
  }

  @Test
  @ExpectedFailure(bugs = "CORE-F3", message = "distinct call ids.*but was: 1")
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
  @ExpectedFailure(bugs = "CORE-F4", message = "fired timers")
  void timersFireAfterAForcedRecoveryOnANodeWithAFastClock() {
    List<String> firedTimers = new ArrayList<>();
    eventHandler = (context, event) -> context.timers().set(event, Duration.ofSeconds(1));
    timerHandler = (_, timer) -> firedTimers.add(timer.name());
    startCluster();
    processAndWait("before");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    List.of(1, 2).forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    getNode(3).setClockOffset(Duration.ofHours(3).toNanos());
    getNode(3).forceRecover(Set.of(1, 2));
    startNodes(1, 2, 3);
    waitUntilReady();
    runFor(Duration.ofSeconds(30));

    processAndWait("after");
    runFor(Duration.ofMinutes(1));

    assertThat(firedTimers).as("fired timers").contains("after");
  }

  /** Returns snapshots from before node 4 replaced node 3. */
  private List<NodeStorage> copyAndReplaceNode3() {
    joiningNodeCount = 1;
    startCluster();
    processAndWait("before the move");
    List<NodeStorage> copies = copyStorages(NodeStorage::takeSnapshot);
    awaitResult(client.getClusterAdmin().setMemberState(3, MemberState.DRAINING));
    waitUntil(
        "node 3 holds no replica", () -> cluster.findNewestPlacement().listGroups(3).isEmpty());
    processAndWait("after the move");
    return copies;
  }
}
