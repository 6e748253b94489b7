package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.protocol.message.Request;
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

/** A majority of the data directories is replaced with old copies. */
class RestoreTest extends RecoveryScenario {
  private final List<Long> invocationIds = new ArrayList<>();

  @BeforeEach
  void startCallingCluster() {
    startsConsumer = false;
    eventHandler =
        (context, event) -> {
          invocationIds.add(context.invocationId());
          countAndEmit(context, event);
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    processAndWait("kept");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -1, -10_000})
  void sameCopiesRestoredRepeatedlyReuseNoIdsAndMakeNoCallsUntilEnabled(int clockOffsetDays) {
    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 3);
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    List<Long> producerEpochs = new ArrayList<>();
    List<Long> consumerEpochs = new ArrayList<>();
    setClockOffsets(Duration.ofDays(clockOffsetDays));

    for (String event : createNames("after restore ", 3)) {
      startCopies(copies, 1, 2, 3);
      applyRecovery(createOperator().setClockOffset(Duration.ofDays(clockOffsetDays)));
      processAndWait(event);

      assertThat(readCount("key")).isEqualTo(2);
      assertThat(readPartitionStatus().invocationCount()).isEqualTo(3);
      assertThat(services.getRequests()).doesNotContain(event);
      enableCalls();
      waitUntil("the call is made", () -> services.getRequests().contains(event));
      producerEpochs.add(allocateProducerEpoch());
      consumerEpochs.add(
          awaitResult(client.getManualConsumer(LOG, SUBSCRIPTION).claimPartition(0)).epoch());
    }

    assertThat(services.getCallIds()).hasSize(4);
    assertThat(invocationIds)
        .hasSize(4)
        .doesNotHaveDuplicates()
        .isSorted()
        .allMatch(id -> id < 1L << 53);
    assertThat(producerEpochs).doesNotHaveDuplicates().isSorted();
    assertThat(consumerEpochs).doesNotHaveDuplicates().isSorted();
  }

  @Test
  void newestCopyWinsEvenIfItsNodeStartsLast() {
    List<NodeStorage> oldCopies = copyStorages(NodeStorage::copyFiles);
    processAndWait("only in the newest copy");
    getNode(3).replaceStorage(getNode(3).getStorage().copyFiles());

    startCopies(oldCopies, 1, 2);
    Response.RecoveryPlan refused = createOperator().recover();
    assertThat(refused.applied()).isFalse();
    assertThat(refused.refusals())
        .singleElement()
        .asString()
        .contains("nodes [3] do not respond, and may hold newer data");
    runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isEmpty();
    startNodes(3);

    assertThat(recoverCluster().partitions().getFirst().sourceNodeId()).isEqualTo(3);
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void intactReplicaWinsAgainstOldCopies() {
    List<NodeStorage> oldCopies = copyStorages(NodeStorage::copyFiles);
    processAndWait("only in the intact replica");

    restoreNodes(oldCopies, 1, 2);

    waitUntilReady();
    assertThat(readCount("key")).isEqualTo(2);
    assertThat(areCallsSuspended()).isTrue();
  }

  /** N11: the leader misses the whole recovery, and then appends in its old term. */
  @Test
  void leaderThatWasPausedDuringARecoveryEnablesNoCallAndReusesNoId() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    processAndWait("lost");
    SimulatedNode leader = findLeader();
    int[] followerIds = findFollowers().stream().mapToInt(SimulatedNode::getId).toArray();
    leader.pause();
    startCopies(copies, followerIds);
    recoverCluster(leader.getId());

    leader.resume();
    runFor(Duration.ofSeconds(10));
    processAndWait("new");

    assertThat(readCount("key")).isEqualTo(2);
    assertThat(areCallsSuspended()).isTrue();
    assertThat(services.getRequests()).containsExactly("kept", "lost");
    enableCalls();
    waitUntil("the call is made", () -> services.getRequests().contains("new"));
    assertThat(services.getCallIds()).hasSize(3);
    assertThat(invocationIds).doesNotHaveDuplicates();
  }

  @Test
  void recoveryContinuesWithoutALostNode() {
    getNode(3).losePower();

    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2);

    assertThat(readCount("key")).isEqualTo(1);
    assertThat(areCallsSuspended()).isTrue();
  }

  @Test
  void recoveryContinuesFromTheNewestSurvivor() {
    NodeStorage oldCopy = getNode(1).getStorage().copyFiles();
    processAndWait("only on node 2");
    stopAllNodes();
    getNode(1).replaceStorage(oldCopy);
    startNodes(1, 2);

    recoverCluster(3);

    assertThat(readCount("key")).isEqualTo(2);
    assertThat(areCallsSuspended()).isTrue();
  }

  @Test
  void recoveryKeepsTheOnlyCopyIfTheOtherSurvivorIsEmpty() {
    cluster.getNodes().forEach(SimulatedNode::losePower);
    getNode(1).replaceStorage(NodeStorage.createEmpty(simulator));
    getNode(1).start();
    restoreNodes(copyStorages(NodeStorage::copyFiles), 2);

    assertThat(readCount("key")).isEqualTo(1);
  }

  @Test
  void restoreGetsARecoveryIdAboveThatOfAnEarlierOneWithAFastClock() {
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    cluster.getNodes().forEach(SimulatedNode::losePower);
    getNode(3).start();
    startCopies(copies, 1, 2);
    applyRecovery(createOperator().setClockOffset(Duration.ofHours(1)));
    enableCalls();
    runFor(Duration.ofSeconds(1));
    getNode(3).losePower();
    processAndWait("lost");

    startCopies(copies, 1, 2);
    startNodes(3);
    recoverCluster();
    processAndWait("new");

    assertThat(services.getRequests()).containsExactly("kept", "lost");
    enableCalls();
    waitUntil("the call is made", () -> services.getRequests().contains("new"));
    assertThat(services.getCallIds()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void consumerWithoutACursorStoreFailsOnlyIfItSawLostEmits(boolean hasSeenLostEmit) {
    var termination =
        client
            .subscribe(
                LOG, ConsumerSettings.named(SUBSCRIPTION).withExecutor(Runnable::run), _ -> {})
            .getTermination();
    runFor(Duration.ofSeconds(10));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    if (hasSeenLostEmit) {
      processAndWait("lost");
    }

    restoreNodes(copies, 1, 2, 3);
    processAndWait("new");

    assertThat(termination.isCompletedExceptionally()).isEqualTo(hasSeenLostEmit);
  }

  @Test
  void markedBlockLevelSnapshotsReuseNoCallId() {
    List<NodeStorage> snapshots = copyStorages(NodeStorage::takeSnapshot);
    processAndWait("lost");
    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceStorage(snapshots.get(node.getId() - 1));
      node.markRestored();
    }
    startNodes(1, 2, 3);
    assertThat(cluster.findLeader(0)).isEmpty();
    recoverCluster();

    enableCalls();
    processAndWait("new");

    assertThat(services.getCallIds()).hasSize(3);
  }

  @Test
  void copiedMinorityKeepsCallsEnabled() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceStorage(node.getStorage().copyFiles());
      node.start();
      waitUntilReady();
    }

    processAndWait("new");

    assertThat(services.getRequests()).containsExactly("kept", "new");
    assertThat(readStatus().nodes()).allMatch(node -> node.waitReasons().isEmpty());
  }

  @Test
  void statusNamesWhyEachNodeWaitsAlsoAfterARestart() {
    getNode(2).losePower();
    getNode(3).losePower();
    assertThat(readWaitReasons(1)).contains("no leader", "nodes [2, 3] are unreachable");

    getNode(1).replaceStorage(getNode(1).getStorage().copyFiles());
    getNode(2).replaceStorage(NodeStorage.createEmpty(simulator));
    getNode(2).start();
    assertThat(readWaitReasons(2)).contains("directory was empty", "needs the placement");

    getNode(1).start();
    assertThat(readWaitReasons(1)).contains("is a copy", "nodes [3] do not respond");

    getNode(1).kill();
    cluster.getNodes().forEach(SimulatedNode::start);
    assertThat(readWaitReasons(1))
        .contains(
            "is a copy",
            "partitions [0] and the control group: nodes [1, 2] are a majority",
            "dockslip recover");
  }

  private long allocateProducerEpoch() {
    RawConnection connection = connectToLeader();
    connection.sendRequest(new Request.OpenProducer(0, "source", 0, 1));
    runFor(Duration.ofSeconds(1));
    return ((Response.ProducerOpened) connection.getUnreadResponses().iterator().next()).epoch();
  }

  private String readWaitReasons(int nodeId) {
    runFor(Duration.ofSeconds(10));
    return String.join("\n", readStatus().nodes().get(nodeId - 1).waitReasons());
  }
}
