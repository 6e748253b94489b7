package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Health;
import dev.dockslip.storage.log.LogWindow;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ReplicationHostTest extends ClusterScenario {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void commitsAndSurvivesCrashOfAllNodes(int nodeCount) {
    startCluster(nodeCount, 2);
    commitCommand(1, 10);
    getNode(1).getListener().writeCheckpoint();
    commitCommand(2, 16 << 20);
    nodes.forEach(TestNode::crash);
    nodes.forEach(TestNode::start);
    commitCommand(3, 10);
    awaitCommands(List.of(1, 2, 3));
  }

  @Test
  void balancesLeadersInitiallyAndAfterRestart() {
    startCluster(3, 6);
    assertThat(getLeaderIds()).containsExactly(1, 2, 3, 1, 2, 3);
    getNode(2).crash();
    clock.runFor(700);
    assertThat(getLeaderIds()).doesNotContain(0, 2);
    getNode(2).start();
    clock.runFor(4_000);
    assertThat(getLeaderIds()).containsOnlyOnce(2);
    clock.runFor(3_000);
    assertThat(getLeaderIds()).containsExactly(1, 2, 3, 1, 2, 3);
  }

  @Test
  void proposalsOfOnePassShareOneFramePerPeerAndOneFsync() {
    startCluster(3, 6);
    clock.runFor(20);
    TestNode leader = getNode(1);
    int frameCount = countSentFrames(leader);
    int syncCount = leader.logStore.syncCount;
    for (int count = 0; count < 10; count++) {
      leader.listeners.get(count % 2 * 3).replica.propose(1, new byte[] {1});
    }
    clock.runFor(3);
    assertThat(leader.listeners.get(0).deliveredIndex).isEqualTo(6);
    assertThat(leader.listeners.get(3).deliveredIndex).isEqualTo(6);
    assertThat(countSentFrames(leader) - frameCount).isEqualTo(2);
    assertThat(leader.logStore.syncCount - syncCount).isEqualTo(1);
  }

  @Test
  void deliveryWaitsForAcknowledgementAndCanRestart() {
    startCluster(3, 1);
    RecordingListener follower = getNode(2).getListener();
    follower.isAcknowledging = false;
    for (int id = 0; id < 20; id++) {
      commitCommand(id, 1 << 20);
    }
    clock.runFor(1_100);
    assertThat(follower.getCommandIds()).hasSize(8);
    assertThat(getNode(2).host.getStatus().getFirst().health()).isEqualTo(Health.LAGGING);

    follower.isAcknowledging = true;
    follower.deliveredIndex = 0;
    follower.replica.redeliverAfter(0);
    clock.runFor(100);
    assertThat(follower.getCommandIds()).hasSize(20);
    assertThat(getNode(2).host.getStatus().getFirst().health()).isEqualTo(Health.HEALTHY);
  }

  @Test
  void readsOnlyCommittedAndRetainedEntries() {
    startCluster(3, 1);
    RecordingListener leader = getNode(1).getListener();
    leader.writeCheckpoint();
    commitCommand(7, 1);
    leader.replica.propose(1, new byte[] {8});

    LogWindow window = leader.replica.openCommittedWindow(1, 3);

    assertThat(window.readEntry(1)).isNull();
    assertThat(window.readEntry(2).index()).isEqualTo(2);
    assertThat(window.readEntry(3)).isNull();
  }

  @Test
  void forwardsCheckpointRequest() {
    startCluster(1, 1);
    getNode(1).logStore.listener.onCheckpointNeeded(0, 1);
    clock.runFor(1);
    assertThat(getNode(1).getListener().requestedCheckpointIndex).isEqualTo(1);
  }

  @Test
  void idleLeaderWithStalledDiskHandsOver() {
    startCluster(3, 1);
    getNode(1).logStore.isStalled = true;
    clock.runFor(2_300);
    assertThat(findLeader().orElseThrow().id).isNotEqualTo(1);
    commitCommand(1, 10);
    getNode(1).logStore.isStalled = false;
    clock.runUntil("node 1 leads again", 4_000, () -> getNode(1).getListener().leadingTerm != 0);
  }

  @Test
  void storageFailureStopsHost() {
    startCluster(3, 1);
    List<Throwable> failures = new ArrayList<>();
    getNode(1).fatalErrorHandler = failures::add;
    IOException cause = new IOException("fsync failed");
    getNode(1).logStore.listener.onFailure(cause);
    assertThat(failures).containsExactly(cause);
    assertThat(getNode(1).getListener().replica.hasLease(1)).isFalse();
    clock.runFor(700);
    assertThat(getNode(2).getListener().replica.getLeaderId()).isIn(2, 3);
  }

  @Test
  void clockBoundsFollowElectionAndIgnoreOneWrongClock() {
    startCluster(3, 1);
    nodes.get(1).wallClockErrorNanos = Duration.ofMinutes(5).toNanos();
    clock.runFor(200);
    getNode(1).host.transferLeadership(0, 2);
    clock.runUntil("node 2 leads", 20, () -> getNode(2).getListener().leadingTerm != 0);
    ClockBounds bounds = getNode(2).getListener().clockBounds;
    assertThat(bounds.earliestOffsetNanos() - EPOCH_OFFSET_NANOS)
        .isBetween(-2 * FakeClock.MILLISECOND, 0L);
    assertThat(bounds.latestOffsetNanos() - EPOCH_OFFSET_NANOS)
        .isBetween(0L, 2 * FakeClock.MILLISECOND);
  }

  @Test
  void transferCommitsTheProposalsThatFollowTheStepDown() {
    startCluster(3, 1);
    RecordingListener listener = getNode(1).getListener();
    List<Runnable> drainTasks = new ArrayList<>();
    listener.drainAction = drainTasks::add;
    long term = listener.leadingTerm;

    getNode(1).host.transferLeadership(0, 2);
    clock.runUntil("node 1 resigns", 100, () -> listener.leadingTerm == 0);
    clock.runFor(50);
    listener.replica.propose(term, new byte[] {7});
    drainTasks.getFirst().run();

    clock.runUntil("node 2 leads", 20, () -> getNode(2).getListener().leadingTerm != 0);
    awaitCommands(List.of(7));
  }

  @Test
  void transferDoesNotWaitForAStuckStateMachine() {
    startCluster(3, 1);
    getNode(1).getListener().drainAction = _ -> {};

    getNode(1).host.transferLeadership(0, 2);

    clock.runUntil("node 2 leads", 340, () -> getNode(2).getListener().leadingTerm != 0);
  }

  @Test
  void resignedLeaderStepsDownIfItsTargetCrashes() {
    startCluster(3, 1);
    RecordingListener listener = getNode(1).getListener();
    listener.drainAction = _ -> {};
    long term = listener.leadingTerm;

    getNode(1).host.transferLeadership(0, 2);
    clock.runUntil("node 1 resigns", 100, () -> listener.leadingTerm == 0);
    getNode(2).crash();

    clock.runUntil(
        "another term starts",
        1_500,
        () -> Math.max(listener.leadingTerm, getNode(3).getListener().leadingTerm) > term);
  }

  private List<Integer> getLeaderIds() {
    return getNode(1).host.getStatus().stream().map(PartitionStatus::leaderId).toList();
  }

  private static int countSentFrames(TestNode node) {
    return node.dialedConnections.stream().mapToInt(connection -> connection.sentFrameCount).sum();
  }
}
