package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class ElectionTest extends GroupScenario {
  @Test
  void failsOverWithin700Milliseconds() {
    for (int seed = 0; seed < 300; seed++) {
      SimulatedNode leader = startGroup(new SimulatedGroup(seed, 3, 3, 0));
      group.runFor(group.random.nextInt(50));
      long commitIndex = group.checker.getCommitIndex();
      leader.crash();
      group.runUntil(
          "a new leader commits, seed " + seed,
          700,
          () -> group.checker.getCommitIndex() > commitIndex);
    }
  }

  @Test
  void preferredLeaderWinsFirstElectionAndReturnsAfterRestart() {
    SimulatedNode preferred = startGroup(new SimulatedGroup(1, 3, 3, 2));
    assertThat(preferred.id).isEqualTo(2);
    preferred.crash();
    group.runFor(1_000);
    preferred.start();
    group.runFor(2_500);
    assertThat(preferred.isLeader()).isFalse();
    group.runUntil("the preferred node leads", 1_000, preferred::isLeader);
  }

  @Test
  void preferredLeaderWinsAlthoughAnotherNodeHasRestartedEarlier() {
    SimulatedNode preferred = startGroup(new SimulatedGroup(1, 3, 3, 2));
    List<SimulatedNode> followers = getFollowers();
    group.runFor(200);
    preferred.crash();
    followers.forEach(SimulatedNode::crash);
    followers.getFirst().start();
    group.runFor(2_000);

    followers.getLast().start();
    group.runFor(100);
    preferred.start();
    group.runUntil("there is a leader", 1_000, () -> group.findLeader().isPresent());

    assertThat(preferred.isLeader()).isTrue();
  }

  @Test
  void laggingReplicaIsNotPreferred() {
    SimulatedNode preferred = startGroup(new SimulatedGroup(1, 3, 3, 2));
    preferred.crash();
    preferred.health = Health.LAGGING;
    preferred.start();
    group.runFor(10_000);
    assertThat(group.findLeader().orElseThrow().id).isNotEqualTo(2);
    assertThat(group.checker.getElectionCount()).isEqualTo(2);
  }

  @Test
  void isolatedOrPausedFollowerRejoinsWithoutElection() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode follower = getFollowers().getFirst();
    group.isolateNode(follower.id);
    group.runFor(5_000);
    group.unblockRoutes();
    follower.pause(30_000);
    group.runFor(31_000);
    assertThat(follower.raft.getTerm()).isEqualTo(1);
    assertThat(follower.raft.getLeaderId()).isEqualTo(leader.id);
  }

  @Test
  void pauseOfAllNodesCausesNoElection() {
    SimulatedNode leader = startGroup(3, 3);
    group.nodes.forEach(node -> node.pause(5_000));
    group.runFor(7_000);
    assertThat(leader.hasLease()).isTrue();
    assertThat(leader.raft.getTerm()).isEqualTo(1);
  }

  @Test
  void leaderThatCannotReceiveStepsDown() {
    SimulatedNode leader = startGroup(3, 3);
    getFollowers().forEach(follower -> group.blockRoute(follower.id, leader.id));
    group.runFor(Timeouts.LEASE / 1_000_000 + 1);
    assertThat(leader.hasLease()).isFalse();
    group.runUntil("another node leads", 1_200, () -> group.checker.getElectionCount() == 2);
    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void restartedFollowerRespectsLease() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode candidate = getFollowers().getFirst();
    SimulatedNode voter = getFollowers().getLast();
    group.blockRoute(leader.id, candidate.id);
    group.runFor(2_000);
    group.isolateNode(leader.id);
    voter.crash();
    voter.start();
    group.runFor(150);
    assertThat(leader.hasLease()).isTrue();
    assertThat(group.checker.getElectionCount()).isEqualTo(1);
  }

  @Test
  void transferEndsLeaseAndElectsTargetAtOnce() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode target = getFollowers().getFirst();
    leader.propose(COMMAND);
    leader.schedule(0, () -> leader.raft.transferLeadership(target.id));
    group.runFor(0);
    assertThat(leader.hasLease()).isFalse();
    group.runUntil(
        "the target commits the command and its no-op",
        20,
        () -> target.raft.getCommitIndex() == 3);
    assertThat(target.isLeader()).isTrue();
  }

  @Test
  void transferToUnreachableNodeIsAbandoned() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode target = getFollowers().getFirst();
    group.isolateNode(target.id);
    group.runFor(500);
    leader.schedule(0, () -> leader.raft.transferLeadership(target.id));
    group.runFor(1_500);
    group.unblockRoutes();
    group.runFor(1_000);
    assertThat(leader.hasLease()).isTrue();
  }

  @Test
  void stalledLeaderHandsOverAndDoesNotCampaign() {
    SimulatedNode leader = startGroup(new SimulatedGroup(1, 3, 3, 1));
    leader.health = Health.STALLED;
    group.runUntil("another node leads", 100, () -> group.checker.getElectionCount() == 2);
    group.findLeader().orElseThrow().crash();
    group.runFor(10_000);
    assertThat(leader.isLeader()).isFalse();
  }

  @Test
  void electsLeaderWhenFsyncOutlastsElectionTimeout() {
    SimulatedGroup slowGroup = new SimulatedGroup(1, 3, 3, 1);
    slowGroup.nodes.forEach(node -> node.fsyncMillis = 600);
    commitCommand(startGroup(slowGroup));
  }

  @Test
  void failsOverWithASlowVoterAmongThree() {
    assertFailoverWithASlowVoter(3);
  }

  @Test
  void failsOverWithASlowVoterAmongFive() {
    assertFailoverWithASlowVoter(5);
  }

  @Test
  void transferCompletesWithASlowVoterAmongFive() {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedNode leader = startGroup(new SimulatedGroup(seed, 5, 5, 0));
      SimulatedNode target = getFollowers().getLast();
      getFollowers().get(2).fsyncMillis = 600 + 20L * seed;
      getFollowers().subList(0, 2).forEach(SimulatedNode::crash);
      long expectedTerm = leader.raft.getTerm() + 1;
      leader.schedule(0, () -> leader.raft.transferLeadership(target.id));
      group.runUntil(
          "the target wins its first election, seed " + seed,
          20_000,
          () -> target.isLeader() && target.raft.getTerm() == expectedTerm);
    }
  }

  @Test
  void slowVoterDoesNotSynchronizeTheCandidates() {
    long maxTermCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      SimulatedNode leader = startGroup(new SimulatedGroup(seed, 5, 5, 0));
      List<SimulatedNode> followers = getFollowers();
      List<SimulatedNode> survivors = followers.subList(1, 4);
      long firstTerm = leader.raft.getTerm();
      survivors.forEach(node -> node.fsyncMillis = 90);
      survivors.getLast().fsyncMillis = 600;
      survivors.getLast().pause(4_000);
      followers.getFirst().crash();
      leader.crash();

      group.runUntil(
          "a survivor leads", 600_000, () -> survivors.stream().anyMatch(SimulatedNode::isLeader));
      maxTermCount = Math.max(maxTermCount, survivors.getFirst().raft.getTerm() - firstTerm);
    }

    assertThat(maxTermCount).as("terms of the longest election").isLessThanOrEqualTo(5);
  }

  @Test
  void voteLeavesOnlyOnceDurable() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode voter = getFollowers().getFirst();
    voter.isDiskStalled = true;
    leader.crash();
    group.runFor(3_000);
    assertThat(voter.storage.getHardState().votedFor()).isPositive();
    assertThat(group.checker.getElectionCount()).isEqualTo(1);
  }

  /** The quorum needs a voter with slow writes, whose log is too old to win. */
  private void assertFailoverWithASlowVoter(int voterCount) {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedNode leader = startGroup(new SimulatedGroup(seed, voterCount, voterCount, 0));
      SimulatedNode slowVoter = getFollowers().get(seed % (voterCount - 1));
      group.isolateNode(slowVoter.id);
      commitCommand(leader);
      slowVoter.fsyncMillis = 600 + 20L * seed;
      getFollowers().stream()
          .filter(node -> node.id != slowVoter.id)
          .limit(voterCount / 2 - 1)
          .forEach(SimulatedNode::crash);
      leader.crash();
      group.unblockRoutes();
      long commitIndex = group.checker.getCommitIndex();
      group.runUntil(
          "a new leader commits, seed " + seed,
          20_000,
          () -> group.checker.getCommitIndex() > commitIndex);
    }
  }
}
