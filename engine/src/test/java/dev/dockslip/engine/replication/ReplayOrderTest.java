package dev.dockslip.engine.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Health;
import org.junit.jupiter.api.Test;

/** After a start of all nodes, a node replays the partitions that it leads first. */
final class ReplayOrderTest extends ClusterScenario {
  private static final int COMMAND_COUNT = 30;

  @Test
  void followerWaitsUntilTheLeaderOnItsNodeHasReplayedItsLog() {
    RecordingListener leader = restartWithSlowLeader();
    long followerIndex = proposeToOtherPartition();

    for (int index = 1; index < COMMAND_COUNT; index++) {
      leader.replica.acknowledgeApplied(index);
      clock.runFor(100);
    }
    assertThat(getFollower().deliveredIndex).isLessThan(followerIndex);
    leader.replica.acknowledgeApplied(leader.deliveredIndex);
    clock.runFor(200);

    assertThat(getFollower().deliveredIndex).isEqualTo(followerIndex);
  }

  @Test
  void followerDoesNotWaitForALeaderThatMakesNoProgress() {
    restartWithSlowLeader();
    long followerIndex = proposeToOtherPartition();

    clock.runFor(1_500);

    assertThat(getFollower().deliveredIndex).isEqualTo(followerIndex);
  }

  @Test
  void replayAfterACheckpointIsNotCaughtUpAndNotHealthy() {
    startCluster(3, 1);
    commitCommand(0, 10);
    clock.runFor(200);
    nodes.forEach(node -> node.getListener().writeCheckpoint());
    commitCommand(1, 10);
    nodes.forEach(TestNode::crash);
    nodes.forEach(TestNode::start);
    RecordingListener follower = getNode(2).getListener();
    follower.isAcknowledging = false;
    long checkpointIndex = follower.deliveredIndex;
    clock.runUntil("the log is delivered", 2_000, () -> follower.deliveredIndex > checkpointIndex);

    clock.runFor(150);
    assertThat(getNode(2).host.getStatus().getFirst().health()).isEqualTo(Health.LAGGING);
    clock.runFor(1_000);
    assertThat(getNode(2).host.isCaughtUp()).isFalse();

    follower.replica.acknowledgeApplied(follower.deliveredIndex);
    clock.runFor(100);
    assertThat(getNode(2).host.isCaughtUp()).isTrue();
  }

  @Test
  void replayingLeaderHandsOverOnlyToANodeThatHasReplayedAllOfItsLogs() {
    RecordingListener leader = restartWithSlowLeader();
    proposeToOtherPartition();
    // Node 2 is no successor, and node 3 starts its replays again.
    getNode(2).getListener().isStalled = true;
    getNode(3).crash();
    getNode(3).start();
    RecordingListener otherFollower = getNode(3).listeners.getLast();
    otherFollower.isAcknowledging = false;
    long term = leader.leadingTerm;

    for (int index = 1; index < COMMAND_COUNT; index++) {
      leader.isStalled = index > COMMAND_COUNT / 2;
      leader.replica.acknowledgeApplied(index);
      clock.runFor(100);
    }
    assertThat(getNode(3).getListener().leadingTerm).isLessThan(term);
    otherFollower.isAcknowledging = true;
    otherFollower.replica.acknowledgeApplied(otherFollower.deliveredIndex);

    clock.runUntil("node 3 leads", 500, () -> getNode(3).getListener().leadingTerm > term);
  }

  private RecordingListener restartWithSlowLeader() {
    startCluster(3, 2);
    for (int id = 0; id < COMMAND_COUNT; id++) {
      commitCommand(id, 10);
    }
    nodes.forEach(TestNode::crash);
    nodes.forEach(TestNode::start);
    getNode(1).listeners.forEach(listener -> listener.isAcknowledging = false);
    RecordingListener leader = getNode(1).getListener();
    clock.runUntil("the log is delivered", 2_000, () -> leader.deliveredIndex > COMMAND_COUNT);
    clock.runFor(150);
    return leader;
  }

  private long proposeToOtherPartition() {
    RecordingListener leader = getNode(2).listeners.getLast();
    leader.replica.propose(leader.leadingTerm, new byte[1]);
    clock.runFor(100);
    return leader.deliveredIndex;
  }

  private RecordingListener getFollower() {
    return getNode(1).listeners.getLast();
  }
}
