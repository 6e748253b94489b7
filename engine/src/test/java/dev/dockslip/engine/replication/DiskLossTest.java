package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.storage.state.InMemoryStateStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class DiskLossTest extends ClusterScenario {
  enum Damage {
    WIPED,
    LOG_LOST,
    STATE_LOST,
    COPY_RESTORED,
    ROLLED_BACK,
    ROLLED_BACK_ACROSS_RESTARTS
  }

  private record Backup(TestNode node, FakeLogStore logStore, InMemoryStateStore stateStore) {}

  @ParameterizedTest
  @EnumSource(Damage.class)
  void damagedNodeWaitsWhileOnlyOtherCopyIsDown(Damage damage) {
    startCluster(3, 2);
    TestNode damaged = getNode(2);
    TestNode stale = getNode(3);
    commitCommand(1, 10);
    FakeLogStore oldLog = damaged.logStore.reopen();
    InMemoryStateStore oldState = damaged.stateStore.copy();
    if (damage == Damage.ROLLED_BACK_ACROSS_RESTARTS) {
      damaged.crash();
      damaged.start();
    }
    clock.runFor(2_500);
    stale.crash();
    commitCommand(2, 10);
    clock.runFor(60);
    getNode(1).getListener().writeCheckpoint();
    damaged.getListener().writeCheckpoint();
    clock.runFor(100);
    getNode(1).crash();
    damaged.crash();

    damaged.logStore =
        switch (damage) {
          case WIPED, LOG_LOST -> new FakeLogStore(clock);
          case STATE_LOST -> damaged.logStore;
          case COPY_RESTORED -> oldLog.reopenAsCopy();
          case ROLLED_BACK, ROLLED_BACK_ACROSS_RESTARTS -> oldLog;
        };
    damaged.stateStore = damage == Damage.LOG_LOST ? damaged.stateStore : oldState;
    // Alone, the node passes the position and boot number that its peers remember.
    for (int count = 0; count < 10; count++) {
      damaged.start();
      clock.runFor(20);
      damaged.crash();
    }
    stale.start();
    for (int count = 0; count < 2; count++) {
      damaged.start();
      clock.runFor(3_000);
      assertThat(damaged.host.isRecovering()).isTrue();
      assertThat(findLeader()).isEmpty();
      damaged.crash();
    }

    damaged.start();
    getNode(1).start();
    awaitCommands(List.of(1, 2));
    getNode(1).crash();
    commitCommand(3, 10);
  }

  @Test
  void recoveredNodeIsNotSuspectedAgain() {
    startCluster(3, 1);
    commitCommand(1, 10);
    getNode(2).wipe();
    getNode(2).start();
    awaitCommands(List.of(1));
    nodes.forEach(TestNode::crash);
    getNode(2).start();
    getNode(3).start();
    commitCommand(2, 10);
  }

  @Test
  void restoredPeerDoesNotRepeatFinishedRecovery() {
    Backup backup = backUpPeerAndWipeNode();
    getNode(2).start();
    restoreAfterRecovery(backup);

    getNode(2).crash();
    getNode(2).start();
    backup.node().start();
    clock.runFor(5_000);
    assertThat(nodes).noneMatch(node -> node.host.isRecovering());
  }

  @Test
  void restoredPeerDiscardsPositionThatNoRecoveryHasSeen() {
    assertRestoredPeerStartsNoRecovery(backUpPeerAndWipeNode());
  }

  /**
   * The first boot after a loss is numbered by the clock, which otherwise outdates the position.
   */
  @Test
  void restoredPeerDiscardsPositionOfABootWithAFastClock() {
    startCluster(3, 1);
    commitCommand(1, 10);
    getNode(2).wipe();
    getNode(2).wallClockErrorNanos = TimeUnit.HOURS.toNanos(1);
    getNode(2).start();
    getNode(2).wallClockErrorNanos = 0;
    awaitCommands(List.of(1));
    Backup backup = backUpPeer();
    getNode(2).wipe();

    assertRestoredPeerStartsNoRecovery(backup);
  }

  private void assertRestoredPeerStartsNoRecovery(Backup backup) {
    // Peers discard the position of a node that leaves their last shared group.
    for (TestNode peer : List.of(getNode(1), backup.node())) {
      peer.crash();
      new NodeMetadata(peer.logStore).putPeerPosition(2, DiskPosition.UNKNOWN);
      peer.logStore.syncUpTo(peer.logStore.getWrittenPosition());
      peer.logStore = peer.logStore.reopen();
    }
    nodes.forEach(TestNode::start);
    restoreAfterRecovery(backup);

    backup.node().start();
    clock.runFor(5_000);
    assertThat(nodes).noneMatch(node -> node.host.isRecovering());
  }

  @Test
  void rolledBackPeerStartsNoRecoveryOnAnIntactNode() {
    startCluster(3, 1);
    commitCommand(1, 10);
    clock.runFor(2_500);
    getNode(3).crash();
    TestNode peer = getNode(1);
    FakeLogStore olderLog = peer.logStore.reopen();
    for (int count = 0; count < 3; count++) {
      getNode(2).crash();
      getNode(2).start();
      clock.runFor(2_500);
    }
    peer.crash();
    FakeLogStore newerLog = peer.logStore;
    peer.logStore = olderLog;
    getNode(2).wipe();
    nodes.forEach(TestNode::start);
    awaitCommands(List.of(1));

    peer.crash();
    peer.logStore = newerLog;
    peer.start();
    clock.runFor(5_000);

    assertThat(getNode(2).host.isRecovering()).as("the intact node recovers").isFalse();
  }

  @Test
  void placementWithAnOlderGenerationDeletesNoReplica() {
    startCluster(4, 1);
    commitCommand(1, 10);
    TestNode node = getNode(4);
    node.host.offerPlacement(createPlacement(10, List.of(1, 2, 3, 4), 2));
    clock.runFor(1_000);

    // A restored control group's version has passed the lost one.
    node.host.offerPlacement(createPlacement(11, List.of(1, 2, 3), 1));
    clock.runFor(100);

    assertThat(node.logStore.getLog(0).getLastIndex()).as("last log index").isPositive();
    clock.runFor(1_000);
    assertThat(getNode(1).host.getPlacement()).isEqualTo(node.host.getPlacement());
  }

  @Test
  void differentPlacementsWithOneVersionConverge() {
    startCluster(4, 1);
    nodes.forEach(TestNode::crash);
    for (TestNode node : List.of(getNode(1), getNode(4))) {
      node.start();
      node.host.offerPlacement(createPlacement(10, List.of(1, 2, 3, 4), node.id));
      clock.runFor(100);
      node.crash();
    }

    nodes.forEach(TestNode::start);
    clock.runFor(1_000);

    assertThat(nodes).allMatch(node -> node.host.getPlacement().getGroup(0).generation() == 4);
  }

  @Test
  void conflictingMoveOfTheSameGenerationDeletesNoReplica() {
    startCluster(4, 1);
    commitCommand(1, 10);
    TestNode node = getNode(4);
    nodes.subList(0, 3).forEach(TestNode::crash);
    node.host.offerPlacement(createPlacement(10, List.of(1, 2, 3, 4), 1));

    node.host.offerPlacement(createPlacement(11, List.of(1, 2, 3), 1));
    clock.runFor(100);

    assertThat(node.logStore.getLog(0).getLastIndex()).isPositive();
    assertThat(node.host.listWaitReasons().toString()).contains("partitions [0]: a copy is kept");
  }

  @Test
  void rollbackToBeforeTheFirstBootIsDetected() {
    createCluster(3, 1);
    nodes.forEach(node -> LogTrust.bootstrap(node.logStore, node.id, placement));
    TestNode node = getNode(2);
    node.logStore.syncUpTo(node.logStore.getWrittenPosition());
    FakeLogStore unusedLog = node.logStore.reopen();
    nodes.forEach(TestNode::start);
    commitCommand(1, 10);
    clock.runFor(2_500);
    getNode(3).crash();
    node.crash();
    node.logStore = unusedLog;

    node.start();
    getNode(1).host.offerPlacement(placement.withVersion(2));
    clock.runFor(3_000);

    assertThat(node.host.isRecovering()).isTrue();
  }

  @Test
  void emptyNodesNeverFormCluster() {
    createCluster(3, 1);
    nodes.forEach(TestNode::start);
    clock.runFor(5_000);
    assertThat(findLeader()).isEmpty();
  }

  @Test
  void copiedClusterWaitsUntilARecoveryNamesItsSource() {
    startCluster(3, 1);
    commitCommand(1, 10);
    for (TestNode node : nodes) {
      node.crash();
      node.logStore = node.logStore.reopenAsCopy();
    }
    nodes.forEach(TestNode::start);
    clock.runFor(5_000);
    assertThat(findLeader()).isEmpty();

    ReplicationHost source = getNode(2).host;
    RecoveryMessage.NodeState state =
        source.answerQuery(new RecoveryMessage.Query(0, /* isApplying= */ false));
    Map<Integer, Placement.Recovery> recoveries =
        state.copies().stream()
            .collect(
                Collectors.toMap(
                    RecoveryMessage.Copy::group,
                    copy ->
                        new Placement.Recovery(
                            1,
                            2,
                            state.bootId(),
                            copy.lastEntry().index(),
                            copy.lastEntry().term())));
    source.offerPlacement(
        placement
            .mapGroups(group -> group.withRecovery(recoveries.get(group.id())))
            .withTimelineId(1L << Integer.SIZE)
            .withVersion(2));
    awaitCommands(List.of(1));
  }

  @Test
  void soleReplicaKeepsItsLogWhenStateIsLost() {
    startCluster(1, 1);
    TestNode node = getNode(1);
    node.getListener().writeCheckpoint();
    commitCommand(1, 10);
    node.crash();
    node.stateStore = new InMemoryStateStore();
    assertThatThrownBy(node::start).hasMessageContaining("restore the state store");
    assertThat(node.logStore.getLog(0).getLastIndex()).isEqualTo(2);
  }

  @Test
  void refusesStoreOfAnotherNodeAndSecondBootstrap() {
    startCluster(3, 1);
    nodes.forEach(TestNode::crash);
    getNode(1).logStore = getNode(2).logStore;
    assertThatThrownBy(getNode(1)::start).hasMessageContaining("belongs to node 2");
    assertThatThrownBy(() -> LogTrust.bootstrap(getNode(3).logStore, 3, placement))
        .hasMessageContaining("INTACT");
  }

  private Placement createPlacement(long version, List<Integer> replicas, int generation) {
    Placement.Partition group = placement.getGroup(0);
    return new Placement(
        placement.clusterId(),
        version,
        placement.formatVersion(),
        placement.members(),
        List.of(
            new Placement.Partition(
                0,
                group.firstHash(),
                replicas,
                List.of(),
                List.of(),
                generation,
                group.founders())),
        placement.controlGroup());
  }

  /** Returns a backup of node 3 that holds a position of node 2, whose disk is then wiped. */
  private Backup backUpPeerAndWipeNode() {
    startCluster(3, 1);
    commitCommand(1, 10);
    Backup backup = backUpPeer();
    getNode(2).wipe();
    return backup;
  }

  private Backup backUpPeer() {
    clock.runFor(2_500);
    TestNode peer = getNode(3);
    return new Backup(peer, peer.logStore.reopen(), peer.stateStore.copy());
  }

  /** Waits until the wiped node has recovered, and then stops the peer and restores its disk. */
  private void restoreAfterRecovery(Backup backup) {
    awaitCommands(List.of(1));
    clock.runFor(2_500);
    backup.node().crash();
    backup.node().logStore = backup.logStore().reopenAsCopy();
    backup.node().stateStore = backup.stateStore();
  }
}
