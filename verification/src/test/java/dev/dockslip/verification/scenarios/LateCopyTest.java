package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 starts with a copy, after a recovery from node 3 that listed it as lost. */
class LateCopyTest extends RecoveryScenario {

  private static final int FILLER_EVENT_BYTES = 32 << 10;

  /** These have one event. */
  private List<NodeStorage> olderCopies = List.of();

  /** These have two events. */
  private List<NodeStorage> newerCopies = List.of();

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void newerCopyStaysIntact(boolean isSnapshot, boolean exceedsRetention) {
    startClusterAndCopy();
    recoverFromNode3(olderCopies);
    if (exceedsRetention) {
      exceedLogRetention();
    }

    assertNewerCopyStaysIntact(isSnapshot);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 21, 22})
  void nodesOfTwoRecoveriesInTheSameSecondKeepRunning(int seconds) {
    startClusterAndCopy();
    Instant recoveryTime = getTrueTime().plusSeconds(seconds).truncatedTo(ChronoUnit.SECONDS);
    recoverSoleNode(3, recoveryTime);
    recoverSoleNode(1, recoveryTime);

    clearNodes(2);
    setClockOffsets(Duration.ZERO);
    startNodes(1, 2, 3);
    runFor(Duration.ofSeconds(20));

    assertThat(cluster.getNodes()).allMatch(node -> node.isRunning());
  }

  @Test
  void newerCopyStaysIntactIfTheLeaderJoinedAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(olderCopies);

    assertNewerCopyStaysIntact(/* isSnapshot= */ false);
  }

  @Test
  void newerCopyStaysIntactIfTheLeaderLostItsLogAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(olderCopies);
    deleteLogAndElectNode2();

    assertNewerCopyStaysIntact(/* isSnapshot= */ false);
  }

  /** The first conflicting entry is then one from before the recovery. */
  @Test
  void newerCopyStaysIntactIfTheRecoveredLogHasUncommittedEntries() {
    startsConsumer = false;
    startCluster();
    processAndWait("first");
    transferLeadershipTo(3);
    processEvent("other", "committed");
    List.of(1, 2).forEach(id -> getNode(id).kill());
    var _ = submitEvent("other", "uncommitted");
    runFor(Duration.ofSeconds(1));
    getNode(3).kill();
    olderCopies = copyStorages(NodeStorage::takeSnapshot);
    startNodes(1, 2);
    processAndWait("second");
    newerCopies = copyStorages(NodeStorage::takeSnapshot);
    recoverFromNode3(olderCopies);

    assertNewerCopyStaysIntact(/* isSnapshot= */ false);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false", "false, false, true", "false, true, false", "false, true, true",
    "true, false, false", "true, false, true", "true, true, false", "true, true, true"
  })
  void olderOrEqualCopyRejoins(boolean isEqual, boolean isSnapshot, boolean exceedsRetention) {
    startClusterAndCopy();
    recoverFromNode3(newerCopies);
    if (exceedsRetention) {
      exceedLogRetention();
    }

    assertCopyRejoins(isEqual ? newerCopies : olderCopies, isSnapshot);
  }

  @Test
  void equalCopyRejoinsIfTheLeaderJoinedAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(newerCopies);

    assertCopyRejoins(newerCopies, /* isSnapshot= */ false);
  }

  @Test
  void equalCopyRejoinsIfTheLeaderLostItsLogAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(newerCopies);
    deleteLogAndElectNode2();

    assertCopyRejoins(newerCopies, /* isSnapshot= */ false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyRejoinsIfItsNewerEntriesHoldNoEvent(boolean isSnapshot) {
    startClusterAndCopy();
    assertThat(readCountWithNewClient()).isEqualTo(2);
    transferLeadershipTo(findLeader().getId() % 3 + 1);
    List<NodeStorage> copiesAfterTransfer = copyStorages(NodeStorage::takeSnapshot);
    recoverFromNode3(newerCopies);

    assertCopyRejoins(copiesAfterTransfer, isSnapshot);
  }

  @Test
  void runningReplicaRejoinsIfItsNewerCommitsHoldNoEvent() {
    startClusterAndCopy();
    assertThat(readCountWithNewClient()).isEqualTo(2);
    transferLeadershipTo(findLeader().getId() % 3 + 1);
    getNode(1).pause();
    clearNodes(2);
    startCopies(newerCopies, 3);
    recoverCluster(1, 2);

    getNode(1).resume();
    startNodes(2);

    waitUntilReady();
    transferLeadershipTo(1);
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void historyWithoutNewEventsYieldsToTheChosenCopy() {
    startClusterAndCopy();
    recoverFromNode3(olderCopies);
    restoreNode1(newerCopies, /* isSnapshot= */ false);
    startNodes(1, 2);

    applyRecovery(createOperator().setSourceNode(1));

    waitUntilReady();
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  private void startClusterAndCopy() {
    startsConsumer = false;
    startCluster();
    processAndWait("first");
    olderCopies = copyStorages(NodeStorage::takeSnapshot);
    processAndWait("second");
    newerCopies = copyStorages(NodeStorage::takeSnapshot);
  }

  /** Recovers one node while its clock shows {@code clockTime}, gives it an event, and stops it. */
  private void recoverSoleNode(int nodeId, Instant clockTime) {
    stopAllNodes();
    Duration offset = Duration.between(getTrueTime().plusMillis(9_900), clockTime);
    getNode(nodeId).setClockOffset(offset.toNanos());
    startCopies(newerCopies, nodeId);
    applyRecovery(createOperator(listStoppedNodeIds()).setClockOffset(offset));
    assertThat(readCountWithNewClient()).isEqualTo(2);
    processAndWait("event of node " + nodeId);
    stopAllNodes();
  }

  private void recoverFromNode3(List<NodeStorage> copies) {
    getNode(3).replaceStorage(copies.get(2).copyFiles());
    recoverFromNode3();
  }

  private void recoverFromNode3() {
    clearNodes(1, 2);
    restoreNodes(copyStorages(NodeStorage::copyFiles), 3);
  }

  /** Node 2 gets a snapshot, so its log has never held the first entry of either recovery. */
  private void recoverTwiceAndElectNode2(List<NodeStorage> copies) {
    recoverFromNode3(copies);
    recoverFromNode3();
    exceedLogRetention();
    startNodes(2);
    List.of(2, 3).forEach(id -> getNode(id).losePower());
    startNodes(2, 3);
    transferLeadershipTo(2);
  }

  /** Node 2 keeps its state store, so its new log starts after the recoveries. */
  private void deleteLogAndElectNode2() {
    startNodes(1);
    waitUntilReady();
    getNode(2).kill();
    getNode(2)
        .replaceStorage(
            new NodeStorage(
                NodeStorage.createEmpty(simulator).logDisk(),
                getNode(2).getStorage().stateStore()));
    startNodes(2);
    waitUntilReady();
    getNode(1).kill();
    runFor(Duration.ofSeconds(2));
    transferLeadershipTo(2);
  }

  private void transferLeadershipTo(int nodeId) {
    findLeader().transferLeadership(0, getNode(nodeId));
    runFor(Duration.ofSeconds(1));
    assertThat(findLeader().getId()).as("leader").isEqualTo(nodeId);
  }

  private void exceedLogRetention() {
    assertThat(readCountWithNewClient()).isPositive();
    producer = openProducer(ProducerSettings.anonymous());
    long retentionBytes = cluster.getConfiguration().logSettings().retentionBytes();
    for (long byteCount = 0; byteCount < 3 * retentionBytes; byteCount += FILLER_EVENT_BYTES) {
      processEvent("filler", createRandomText(FILLER_EVENT_BYTES));
    }
  }

  private void restoreNode1(List<NodeStorage> copies, boolean isSnapshot) {
    getNode(1).replaceStorage(isSnapshot ? copies.getFirst() : copies.getFirst().copyFiles());
  }

  private void assertCopyRejoins(List<NodeStorage> copies, boolean isSnapshot) {
    int expectedCount = readCountWithNewClient();
    restoreNode1(copies, isSnapshot);
    startNodes(1, 2);

    waitUntilReady();
    transferLeadershipTo(1);
    assertThat(readCountWithNewClient()).isEqualTo(expectedCount);
  }

  /** Starts the copy twice, and then continues from it. */
  private void assertNewerCopyStaysIntact(boolean isSnapshot) {
    restoreNode1(newerCopies, isSnapshot);
    for (int startCount = 0; startCount < 2; startCount++) {
      getNode(1).losePower();
      startNodes(1, 2);
      assertThat(describeWaits(1)).contains("may lack its events");
      assertThat(getNode(1).isReady()).as("node 1 has joined").isFalse();
      assertThat(readCountWithNewClient()).as("events in the running history").isOne();
    }

    applyRecovery(createOperator().setSourceNode(1));

    assertThat(readCountWithNewClient()).as("events in the copy").isEqualTo(2);
  }
}
