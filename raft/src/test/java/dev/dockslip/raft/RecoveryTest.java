package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.raft.Message.VoteKind;
import dev.dockslip.raft.Message.VoteRequest;
import dev.dockslip.raft.Message.VoteResponse;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RecoveryTest extends GroupScenario {
  @Test
  void wipedReplicaDoesNotElectStaleReplica() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode stale = getFollowers().getFirst();
    SimulatedNode wiped = getFollowers().getLast();
    stale.crash();
    commitCommand(leader);
    leader.crash();
    wiped.wipe();
    wiped.start();
    stale.start();
    group.runFor(10_000);
    assertThat(group.checker.getElectionCount()).isEqualTo(1);

    leader.start();
    group.runUntil("the wiped replica recovers", 3_000, () -> !wiped.isRecovering());
    assertThat(wiped.storage.getEntry(2).payload()).isEqualTo(COMMAND);
  }

  @Test
  void wipedReplicaDoesNotSustainDeposedLeader() {
    SimulatedNode deposed = startGroup(3, 3);
    deposed.pause(3_000);
    group.runFor(2_000);
    SimulatedNode successor = group.findLeader().orElseThrow();
    commitCommand(successor);
    SimulatedNode wiped = getFollowers().getFirst();
    successor.crash();
    wiped.wipe();
    wiped.start();
    assertCannotCommit(deposed);
  }

  @Test
  void recoveringReplicaCountsTowardNeitherCommitNorLease() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode wiped = getFollowers().getFirst();
    getFollowers().getLast().crash();
    wiped.wipe();
    wiped.start();
    leader.propose(COMMAND);
    group.runFor(300);
    assertThat(wiped.storage.getLastIndex()).isEqualTo(2);
    assertThat(leader.raft.getCommitIndex()).isEqualTo(1);
    assertThat(leader.hasLease()).isFalse();
  }

  @Test
  void replicaReportsRecoveryUntilItsEndIsDurable() {
    startGroup(3, 3);
    SimulatedNode wiped = getFollowers().getFirst();
    wiped.wipe();
    wiped.fsyncMillis = 50;
    wiped.start();
    group.runUntil(
        "the wiped replica recovers", 1_000, () -> !wiped.storage.getHardState().recovering());
    wiped.isDiskStalled = true;
    List<Health> reportedHealths = new ArrayList<>();
    group.sendObserver =
        (_, message) -> {
          if (message instanceof Message.AppendAccepted accepted) {
            reportedHealths.add(accepted.health());
          }
        };
    getFollowers().getLast().crash();
    group.runFor(200);

    assertThat(wiped.storage.copyDurableContents().hardState.recovering()).isTrue();
    assertThat(reportedHealths).containsOnly(Health.RECOVERING);
  }

  @Test
  void recoveredReplicaDoesNotVoteInTermThatItMayHaveVotedIn() {
    startGroup(3, 3);
    SimulatedNode wiped = getFollowers().getFirst();
    int otherId = getFollowers().getLast().id;
    wiped.wipe();
    wiped.start();
    group.runUntil("the wiped replica recovers", 1_000, () -> !wiped.isRecovering());
    List<Message> messages = new ArrayList<>();
    group.sendObserver = (_, message) -> messages.add(message);
    wiped.receive(otherId, new VoteRequest(1, VoteKind.TRANSFER, new EntryId(1, 1)));
    group.runFor(10);
    assertThat(messages).contains(new VoteResponse(1, VoteKind.TRANSFER, false, 0));
  }

  @Test
  void recoveryWaitsForEveryVoterAndSurvivesRestart() {
    startGroup(5, 5);
    SimulatedNode wiped = getFollowers().getFirst();
    SimulatedNode stopped = getFollowers().getLast();
    stopped.crash();
    wiped.wipe();
    wiped.start();
    group.runFor(2_000);
    wiped.crash();
    wiped.start();
    group.runFor(2_000);
    assertThat(wiped.isRecovering()).isTrue();
    stopped.start();
    group.runUntil("the wiped replica recovers", 1_000, () -> !wiped.isRecovering());
  }

  @Test
  void wipedMajorityWaits() {
    startGroup(3, 3);
    List<SimulatedNode> wiped = getFollowers();
    wiped.forEach(SimulatedNode::wipe);
    wiped.forEach(SimulatedNode::start);
    group.runFor(10_000);
    assertThat(wiped).allMatch(SimulatedNode::isRecovering);
    assertThat(group.findLeader()).isEmpty();
  }

  @Test
  void learnerWithNewestLogUnblocksElection() {
    SimulatedNode wiped = blockElectionOnLearner();

    group.runUntil("the wiped replica recovers", 5_000, () -> !wiped.isRecovering());
    assertThat(group.getNode(4).isLeader()).isFalse();
  }

  @Test
  void leadingLearnerTakesNoReconfigurationStep() {
    blockElectionOnLearner();
    SimulatedNode learner = group.getNode(4);
    group.runUntil("the learner is elected", 5_000, learner::isLeader);
    long lastIndex = learner.storage.getLastIndex();

    learner.raft.reconfigure(List.of(1, 2, 3, 4), /* generation= */ 0);

    assertThat(learner.storage.getLastIndex()).isEqualTo(lastIndex);
  }

  /** Leaves the newest log on node 4, a learner, and returns the voter that was wiped. */
  private SimulatedNode blockElectionOnLearner() {
    SimulatedNode first = startGroup(4, 3);
    SimulatedNode learner = group.getNode(4);
    first.raft.changeMembership(new Membership(List.of(1, 2, 3), List.of(4)));
    group.runFor(200);
    group.isolateNode(first.id);
    first.raft.changeMembership(new Membership(List.of(1, 2, 3, 4), List.of()));
    group.runUntil(
        "a second leader is elected", 1_000, () -> group.checker.getElectionCount() == 2);
    SimulatedNode second = group.findLeader().orElseThrow();
    // Only the learner receives the second leader's no-op.
    SimulatedNode third = group.getNode(1 + 2 + 3 - first.id - second.id);
    third.crash();
    group.runFor(10);
    second.wipe();
    second.start();
    third.start();
    group.unblockRoutes();
    assertThat(learner.storage.getTerm(3)).isEqualTo(2);
    assertThat(third.storage.getLastIndex()).isEqualTo(2);
    return second;
  }
}
