package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Terms;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Node 1 starts with a copy, after a recovery from node 3 that listed it as lost. */
class LateCopyTest extends RecoveryScenario {
  private static final int METADATA_VERSION = 1;
  private static final int FILLER_EVENT_BYTES = 32 << 10;

  /** These have one event. */
  private List<NodeStorage> olderCopies = List.of();

  /** These have two events. */
  private List<NodeStorage> newerCopies = List.of();

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, true"})
  void newerCopyStaysIntact(boolean isTrusted, boolean exceedsRetention) {
    startClusterAndCopy();
    recoverFromNode3(olderCopies);
    if (exceedsRetention) {
      exceedLogRetention();
    }

    assertNewerCopyStaysIntact(isTrusted);
  }

  @Test
  void newerCopyStaysIntactIfTheLeaderJoinedAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(olderCopies);

    assertNewerCopyStaysIntact(/* isTrusted= */ false);
  }

  @Test
  void newerCopyStaysIntactIfTheLeaderLostItsLogAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(olderCopies);
    deleteLogAndElectNode2();

    assertNewerCopyStaysIntact(/* isTrusted= */ false);
  }

  /** Such a leader answers a query for the recovery point with its last entry. */
  @Test
  void newerCopyStaysIntactIfTheLeaderLacksTheRecoveryPoint() {
    startClusterAndCopy();
    recoverFromNode3(olderCopies);
    exceedLogRetention();
    long term = getNode(3).getLeadingTerm(0);
    long lastIndex = getNode(3).getStatus().getFirst().lastIndex();
    getNode(3).kill();
    getNode(3)
        .putLogMetadata(
            "replication/recovery-point/0/" + Terms.getRecoveryId(term),
            new ByteWriter()
                .writeByte(METADATA_VERSION)
                .writeVarint(lastIndex)
                .writeVarint(term)
                .toByteArray());
    startNodes(3);

    assertNewerCopyStaysIntact(/* isTrusted= */ false);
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
    olderCopies = copyStorages(NodeStorage::copyFiles);
    startNodes(1, 2);
    processAndWait("second");
    newerCopies = copyStorages(NodeStorage::copyFiles);
    recoverFromNode3(olderCopies);

    assertNewerCopyStaysIntact(/* isTrusted= */ false);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false", "false, false, true", "false, true, false", "false, true, true",
    "true, false, false", "true, false, true", "true, true, false", "true, true, true"
  })
  void olderOrEqualCopyRejoins(boolean isEqual, boolean isTrusted, boolean exceedsRetention) {
    startClusterAndCopy();
    recoverFromNode3(newerCopies);
    if (exceedsRetention) {
      exceedLogRetention();
    }

    assertCopyRejoins(isEqual ? newerCopies : olderCopies, isTrusted);
  }

  @Test
  void equalCopyRejoinsIfTheLeaderJoinedAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(newerCopies);

    assertCopyRejoins(newerCopies, /* isTrusted= */ false);
  }

  @Test
  void equalCopyRejoinsIfTheLeaderLostItsLogAfterTwoRecoveries() {
    startClusterAndCopy();
    recoverTwiceAndElectNode2(newerCopies);
    deleteLogAndElectNode2();

    assertCopyRejoins(newerCopies, /* isTrusted= */ false);
  }

  @Test
  @ExpectedFailure(bugs = "ELECT-F3", message = "node 1 has joined")
  void copyRejoinsIfItsNewerEntriesHoldNoEvent() {
    startClusterAndCopy();
    assertThat(readCountWithNewClient()).isEqualTo(2);
    transferLeadershipTo(findLeader().getId() % 3 + 1);
    List<NodeStorage> copiesAfterTransfer = copyStorages(NodeStorage::copyFiles);
    recoverFromNode3(newerCopies);

    restoreNode1(copiesAfterTransfer, /* isTrusted= */ false);
    getNode(1)
        .expectFailure(error -> String.valueOf(error.getMessage()).contains("data is unchanged"));
    startNodes(1, 2);

    assertThat(getNode(1).isRunning()).as("node 1 has joined").isTrue();
  }

  private void startClusterAndCopy() {
    startsConsumer = false;
    startCluster();
    processAndWait("first");
    olderCopies = copyStorages(NodeStorage::copyFiles);
    processAndWait("second");
    newerCopies = copyStorages(NodeStorage::copyFiles);
  }

  private void recoverFromNode3(List<NodeStorage> copies) {
    getNode(3).replaceStorage(copies.get(2));
    recoverFromNode(getNode(3), List.of(1, 2));
  }

  private void recoverFromNode(SimulatedNode survivor, List<Integer> lostIds) {
    lostIds.forEach(id -> getNode(id).replaceStorage(NodeStorage.createEmpty(simulator)));
    survivor.kill();
    survivor.trustStorage();
    survivor.forceRecover(Set.copyOf(lostIds));
    startNodes(survivor.getId());
  }

  /** Node 2 gets a snapshot, so its log has never held the first entry of either recovery. */
  private void recoverTwiceAndElectNode2(List<NodeStorage> copies) {
    recoverFromNode3(copies);
    recoverFromNode(getNode(3), List.of(1, 2));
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

  private void restoreNode1(List<NodeStorage> copies, boolean isTrusted) {
    getNode(1).replaceStorage(copies.getFirst());
    if (isTrusted) {
      getNode(1).trustStorage();
    }
  }

  private void assertCopyRejoins(List<NodeStorage> copies, boolean isTrusted) {
    int expectedCount = readCountWithNewClient();
    restoreNode1(copies, isTrusted);
    startNodes(1, 2);

    waitUntilReady();
    transferLeadershipTo(1);
    assertThat(readCountWithNewClient()).isEqualTo(expectedCount);
  }

  /** Starts the copy twice, and then keeps its history as docs/cluster.md describes. */
  private void assertNewerCopyStaysIntact(boolean isTrusted) {
    restoreNode1(newerCopies, isTrusted);
    boolean hasJoined = false;
    for (int startCount = 0; startCount < 2; startCount++) {
      getNode(1)
          .expectFailure(error -> String.valueOf(error.getMessage()).contains("data is unchanged"));
      startNodes(1, 2);
      hasJoined |= getNode(1).isRunning();
    }

    recoverFromNode(getNode(1), List.of(2, 3));

    assertThat(readCountWithNewClient()).as("events in the copy").isEqualTo(2);
    assertThat(hasJoined).as("node 1 has joined").isFalse();
  }
}
