package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Elections that start because the followers believe that the leader's process has ended. */
final class EarlyElectionTest extends GroupScenario {
  private static final int MAX_FAILOVER_MILLIS = 20;

  @Test
  void firstFollowerCommitsAtOnceWhicheverNoticesFirst() {
    for (int delayMillis = -5; delayMillis <= 5; delayMillis++) {
      SimulatedNode leader = startGroup(3, 3);
      SimulatedNode first = getFollowers().getLast();
      SimulatedNode second = getFollowers().getFirst();
      leader.crash();
      group.schedule(5, () -> first.reportDown(leader.id, true));
      group.schedule(5 + delayMillis, () -> second.reportDown(leader.id, false));
      group.runFor(10);
      awaitSuccessor(first);
    }
  }

  @Test
  void followerWithTheLongerLogCampaignsOutOfTurn() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode first = getFollowers().getFirst();
    SimulatedNode second = getFollowers().getLast();
    group.blockRoute(leader.id, first.id);
    commitCommand(leader);
    leader.crash();
    first.reportDown(leader.id, true);
    second.reportDown(leader.id, false);
    awaitSuccessor(second);
  }

  @Test
  void secondFollowerCampaignsIfTheFirstIsLagging() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode first = getFollowers().getFirst();
    SimulatedNode second = getFollowers().getLast();
    first.health = Health.LAGGING;
    group.runFor(100);
    leader.crash();
    first.reportDown(leader.id, true);
    second.reportDown(leader.id, false);
    group.runUntil("the second follower leads", 100 + MAX_FAILOVER_MILLIS, second::isLeader);
  }

  @Test
  void oneFollowerDeposesNobody() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode follower = getFollowers().getFirst();
    group.blockRoute(leader.id, follower.id);
    follower.reportDown(leader.id, true);
    group.runFor(3_000);
    assertThat(leader.hasLease()).isTrue();
    assertThat(group.checker.getElectionCount()).isEqualTo(1);
  }

  @Test
  void successorOfALiveLeaderWaitsForItsLeaseAndNeitherTransfersNorReconfiguresBefore() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode first = getFollowers().getFirst();
    SimulatedNode second = getFollowers().getLast();
    // The leader's lease then depends on the voter alone, and not on the candidate.
    group.blockRoute(leader.id, first.id);
    group.runFor(200);
    group.isolateNode(leader.id);
    first.reportDown(leader.id, true);
    second.reportDown(leader.id, false);
    awaitSuccessor(first);
    assertThat(leader.hasLease()).isTrue();
    assertThat(first.raft.changeMembership(new Membership(List.of(first.id, second.id), List.of())))
        .isFalse();

    first.schedule(0, () -> first.raft.transferLeadership(second.id));
    group.runUntil("the old lease ends", 250, () -> !leader.hasLease());
    assertThat(first.isLeader()).isTrue();
    assertThat(first.hasLease()).isFalse();
    group.runUntil("the transfer's target has the lease", 150, second::hasLease);
  }

  private void awaitSuccessor(SimulatedNode successor) {
    long lastIndex = successor.storage.getLastIndex();
    group.runUntil(
        "node " + successor.id + " commits as the leader",
        MAX_FAILOVER_MILLIS,
        () -> successor.isLeader() && successor.raft.getCommitIndex() > lastIndex);
  }
}
