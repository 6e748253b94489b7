package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ClusterStatus;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The child of an unfinished split is a replica like any other, for the status, drains and
 * erasures.
 */
final class PendingChildTest extends SplitScenario {
  private static final List<Integer> FOUNDER_IDS = List.of(1, 2, 3);

  @Test
  void statusCountsTheReplicasOfAPendingChild() {
    startSlowSplit(FormatVersions.MAX);
    findFollowers().getFirst().kill();
    runFor(Duration.ofSeconds(5));

    ClusterStatus status = readStatus();
    assertThat(status.pendingPartitions()).containsExactly(CHILD);
    assertThat(status.nodes())
        .extracting(ClusterStatus.NodeState::replicaCount)
        .containsExactly(2, 2, 2);
    assertThat(status.pendingGroups())
        .singleElement()
        .matches(ClusterStatus.GroupState::underReplicated);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersions.MIN, FormatVersions.MAX})
  void nodesThatAreReportedAsDrainedHoldNoChild(int formatVersion) {
    joiningNodeCount = 3;
    startSlowSplit(formatVersion);
    for (int nodeId : FOUNDER_IDS) {
      awaitResult(client.getClusterAdmin().setMemberState(nodeId, MemberState.DRAINING));
    }

    for (int nodeId : FOUNDER_IDS) {
      pollUntil("node " + nodeId + " is drained", () -> readStatus().isDrained(nodeId));
      assertThat(cluster.findNewestPlacement().listGroups(nodeId)).isEmpty();
      getNode(nodeId).losePower();
    }
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    assertThat(readCount(MOVED_KEY)).isEqualTo(1);
  }

  @Test
  void splitIsRefusedWhileTheParentIsOnADrainingNode() {
    joiningNodeCount = 1;
    startCluster(() -> getNode(4).setDiskSpaceLow(true));
    runFor(Duration.ofSeconds(3));
    awaitResult(client.getClusterAdmin().setMemberState(1, MemberState.DRAINING));

    assertThatThrownBy(() -> awaitResult(client.getClusterAdmin().startSplit(MIDDLE_HASH)))
        .hasMessageContaining("is draining");
  }

  @Test
  void erasureReachesAChildWhoseCopyWaitsForAReplica() {
    Duration deadline = Duration.ofSeconds(40);
    nodeSettings = nodeSettings.withErasureDeadline(deadline);
    startSlowSplit(FormatVersions.MAX);
    runFor(Duration.ofSeconds(2));
    SimulatedNode childLeader = cluster.findLeader(CHILD).orElseThrow();
    SimulatedNode follower = findCommonFollower();
    follower.kill();
    eventHandler = SimulatedScenario::countAndEmit;
    processEvent(MOVED_KEY, "in the batch that waits");
    assertThat(hasMovedKey(childLeader)).isTrue();

    awaitResult(client.getAdmin().eraseKey(ITEMS.name(), MOVED_KEY));
    runFor(deadline);

    assertThat(hasMovedKey(childLeader)).isFalse();
    follower.start();
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    assertThat(readCount(MOVED_KEY)).isZero();
  }

  @Test
  void parentDropsItsLastBatchWithinTheErasureDeadlineWhileAReplicaIsDown() {
    Duration deadline = Duration.ofSeconds(60);
    nodeSettings = nodeSettings.withErasureDeadline(deadline);
    startSlowSplit(FormatVersions.MAX);
    // The last drain of calls has begun, so no batch but the last one follows.
    runFor(Duration.ofSeconds(8));
    findCommonFollower().kill();
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    byte[] batchKey = Table.SPLIT_BATCH.startKey().writeInt(CHILD).toByteArray();
    assertThat(hasStoredRow(findLeader(), 0, batchKey)).isTrue();

    runFor(deadline.dividedBy(2));

    assertThat(hasStoredRow(findLeader(), 0, batchKey)).isFalse();
    assertThat(readCount(MOVED_KEY)).isEqualTo(1);
  }

  private SimulatedNode findCommonFollower() {
    return findFollowers().stream()
        .filter(node -> node.getLeadingTerm(CHILD) == 0)
        .findFirst()
        .orElseThrow();
  }

  private boolean hasMovedKey(SimulatedNode node) {
    return hasStoredRow(node, CHILD, new KeyId(ITEMS.name(), MOVED_KEY).getRowKey());
  }

  /** A shortage makes the node write its checkpoints, as a purge of deleted data does. */
  private boolean hasStoredRow(SimulatedNode node, int partition, byte[] rowKey) {
    node.setShortage(Shortage.DISK_SPACE, true);
    runFor(Duration.ofSeconds(2));
    node.setShortage(Shortage.DISK_SPACE, false);
    runFor(Duration.ofSeconds(2));
    try (PartitionStore store =
        node.getStorage().copyFiles().stateStore().openPartition(partition)) {
      return store.get(rowKey) != null;
    }
  }

  /** The cutover waits for a call in flight. */
  private void startSlowSplit(int formatVersion) {
    services.latency = Duration.ofSeconds(9);
    startClusterAtFormat(formatVersion);
    processEvent(MOVED_KEY, "event");
    runFor(Duration.ofSeconds(3));
    eventHandler = (context, event) -> context.call("pay", PAYMENTS, event);
    var _ = submitEvent(KEPT_KEY, "call");
    startSplit(MIDDLE_HASH);
  }
}
