package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Health;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Partition 0 moves from node 3 to node 4, which has no spare capacity for applying entries. */
final class MoveCatchUpTest extends ClusterScenario {
  private static final int HISTORY_COMMAND_COUNT = 100;

  @BeforeEach
  void startClusterWithHistory() {
    createCluster(4, 1);
    placement = Placement.createUniform(placement.clusterId(), placement.members(), 1, 3);
    for (TestNode node : nodes) {
      node.logStore.retainsReleasedEntries = true;
      LogTrust.bootstrap(node.logStore, node.id, placement);
      node.start();
    }
    clock.runFor(600);
    for (int id = 0; id < HISTORY_COMMAND_COUNT; id++) {
      commitCommand(id, 10);
    }
  }

  @Test
  void joiningReplicaStartsFromTheCheckpointAndGetsTheWholeJournal() {
    getNode(1).getListener().writeCheckpoint();
    assertThat(getNode(1).logStore.getLog(0).getBaseIndex()).isZero();

    startMove(/* isLeavingNodeDead= */ false);
    applyAtTheInputRate();

    assertThat(isMoveSettled()).as("the move has settled").isTrue();
    assertWholeJournal();
  }

  @Test
  void receiverThatCrashesBeforeItsJournalIsDurableGetsItAgain() {
    stallReceiverDuringItsSnapshot();
    clock.runFor(1_000);

    getNode(4).crash();
    getNode(4).logStore.retainsReleasedEntries = true;
    getNode(4).start();
    clock.runUntil("the move has settled", 10_000, this::isMoveSettled);

    assertWholeJournal();
  }

  @Test
  void transferWaitsForASlowSyncOfItsJournalButNotForever() {
    for (int id = 0; id < 2 * SnapshotReceiver.WINDOW_CHUNKS; id++) {
      commitCommand(id, 1 << 20);
    }
    FakeConnection connection = stallReceiverDuringItsSnapshot();

    clock.runFor(30_000);
    assertThat(connection.isClosed).as("the snapshot's connection is closed").isFalse();
    clock.runFor(60_000);
    assertThat(connection.isClosed).as("closed after a minute without a sync").isTrue();
  }

  @Test
  void replicaWithABacklogReplacesADeadVoterButDoesNotLead() {
    getNode(3).crash();

    startMove(/* isLeavingNodeDead= */ true);
    applyAtTheInputRate();

    assertThat(isMoveSettled()).as("the move has settled").isTrue();
    assertThat(getNode(4).host.getStatus().getFirst().health()).isEqualTo(Health.LAGGING);
    assertThat(getNode(1).host.listLedGroups().getFirst().term()).isEqualTo(1);
  }

  @Test
  void replicaWithABacklogReplacesNoLiveVoter() {
    startMove(/* isLeavingNodeDead= */ false);
    applyAtTheInputRate();

    assertThat(getNode(1).getListener().replica.listVoters()).containsExactly(1, 2, 3);
  }

  @Test
  void replicaWithALowDiskReplacesNoDeadVoter() {
    getNode(3).crash();
    getNode(4).host.setDiskSpaceLow(true);

    startMove(/* isLeavingNodeDead= */ true);
    applyAtTheInputRate();

    assertThat(getNode(1).getListener().replica.listVoters()).containsExactly(1, 2, 3);
  }

  /** Returns the snapshot's connection. None of its journal entries becomes durable. */
  private FakeConnection stallReceiverDuringItsSnapshot() {
    getNode(1).getListener().writeCheckpoint();
    startMove(/* isLeavingNodeDead= */ false);
    clock.runUntil(
        "the first journal entries have arrived",
        1_000,
        () -> getNode(4).logStore.getLog(Placement.CONTROL_GROUP_ID + 1).getLastIndex() > 0);
    getNode(4).logStore.isStalled = true;
    return getNode(1).dialedConnections.getLast();
  }

  private void assertWholeJournal() {
    var window = getNode(4).getListener().replica.openCommittedWindow(1, Long.MAX_VALUE);
    for (long index = 1; index <= HISTORY_COMMAND_COUNT; index++) {
      assertThat(window.readEntry(index)).as("journal entry %d", index).isNotNull();
    }
    window.close();
  }

  /** Makes node 4 the preferred leader if it replaces a dead node. */
  private void startMove(boolean isLeavingNodeDead) {
    Placement moving =
        new Placement(
            placement.clusterId(),
            placement.version() + 1,
            placement.formatVersion(),
            placement.members().stream()
                .map(
                    member ->
                        member.withState(member.state(), isLeavingNodeDead && member.id() == 3))
                .toList(),
            List.of(
                placement
                    .getGroup(0)
                    .startMove(isLeavingNodeDead ? List.of(4, 1, 2) : List.of(1, 2, 4))),
            placement.controlGroup());
    nodes.stream()
        .filter(node -> node.host != null)
        .forEach(node -> node.host.offerPlacement(moving));
    clock.runUntil("node 4 has a replica", 1_000, () -> !getNode(4).listeners.isEmpty());
    getNode(4).getListener().isAcknowledging = false;
  }

  /** Runs for 20 s, in which node 4 applies slightly more entries than the leader commits. */
  private void applyAtTheInputRate() {
    RecordingListener receiver = getNode(4).getListener();
    for (int step = 0; step < 200; step++) {
      commitCommand(step, 10);
      clock.runFor(100);
      long appliedIndex = getNode(4).host.getStatus().getFirst().appliedIndex();
      receiver.replica.acknowledgeApplied(appliedIndex + (step % 10 == 0 ? 2 : 1));
    }
  }

  private boolean isMoveSettled() {
    return findLeader().orElseThrow().host.listLedGroups().stream()
        .anyMatch(progress -> progress.group() == 0 && progress.settled());
  }
}
