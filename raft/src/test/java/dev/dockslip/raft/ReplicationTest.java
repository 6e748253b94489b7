package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.raft.Message.Append;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReplicationTest extends GroupScenario {
  @Test
  void followersCommitWithoutLeadersFsync() {
    SimulatedNode leader = startGroup(3, 3);
    leader.isDiskStalled = true;
    commitCommand(leader);
  }

  @Test
  void leaderCountsItselfOnlyOnceDurable() {
    SimulatedNode leader = startGroup(3, 3);
    getFollowers().getFirst().crash();
    leader.isDiskStalled = true;
    assertCannotCommit(leader);
    leader.isDiskStalled = false;
    group.runUntil("the entry commits", 20, () -> leader.raft.getCommitIndex() == 2);
  }

  @Test
  void followersCountOnlyOnceDurable() {
    SimulatedNode leader = startGroup(3, 3);
    getFollowers().forEach(follower -> follower.isDiskStalled = true);
    assertCannotCommit(leader);
  }

  @Test
  void commitNeedsOneAppendAndOneResponsePerFollower() {
    SimulatedNode leader = startGroup(3, 3);
    List<Message> messages = new ArrayList<>();
    group.sendObserver = (_, message) -> messages.add(message);
    group.runUntil("a heartbeat round ends", 60, () -> messages.size() == 4);
    messages.clear();
    commitCommand(leader);
    group.runFor(20);
    assertThat(messages).hasSize(4);
  }

  @Test
  void windowBoundsUnsyncedEntriesOfFollower() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode follower = getFollowers().getFirst();
    follower.isDiskStalled = true;
    List<Entry> sentEntries = new ArrayList<>();
    group.sendObserver =
        (receiverId, message) -> {
          if (receiverId == follower.id && message instanceof Append append) {
            sentEntries.addAll(append.entries());
          }
        };
    byte[] command = new byte[Replicator.MAX_APPEND_BYTES / 4];
    for (int count = 0; count < 40; count++) {
      leader.propose(command);
    }
    group.runFor(60);
    assertThat(sentEntries).hasSize(Replicator.MAX_IN_FLIGHT_BYTES / command.length);
    follower.isDiskStalled = false;
    group.runUntil(
        "the follower has all entries", 100, () -> follower.storage.getLastIndex() == 41);
  }

  @Test
  void followerWithABacklogIsNotInSyncAfterItsRestart() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode follower = getFollowers().getFirst();
    group.runFor(200);
    follower.crash();
    for (int count = 0; count < 200; count++) {
      leader.propose(new byte[Replicator.MAX_APPEND_BYTES / 2]);
    }
    group.runFor(2_000);

    follower.start();
    group.runUntil(
        "the follower is in sync",
        5_000,
        () -> leader.raft.listInSyncVoters().contains(follower.id));

    assertThat(follower.storage.getLastIndex()).isEqualTo(leader.storage.getLastIndex());
  }

  @Test
  void followerBehindLogBaseReceivesSnapshot() {
    SimulatedNode leader = startGroup(3, 3);
    SimulatedNode follower = getFollowers().getFirst();
    follower.crash();
    commitCommand(leader);
    leader.compactLog();
    commitCommand(leader);
    follower.start();
    group.runUntil("the follower catches up", 1_000, () -> follower.raft.getCommitIndex() == 3);
    assertThat(follower.installedSnapshotCount).isEqualTo(1);
  }

  @Test
  void refusesProposalOfAnotherTerm() {
    SimulatedNode leader = startGroup(3, 3);
    assertThat(leader.raft.propose(2, COMMAND)).isFalse();
    assertThat(getFollowers().getFirst().raft.propose(1, COMMAND)).isFalse();
  }

  @Test
  void learnerReplicatesButDoesNotCount() {
    SimulatedNode leader = startGroup(2, 1);
    assertThat(leader.raft.changeMembership(new Membership(List.of(1), List.of(2)))).isTrue();
    group.runUntil(
        "the learner catches up", 500, () -> group.getNode(2).raft.getCommitIndex() == 2);
    leader.isDiskStalled = true;
    assertCannotCommit(leader);
  }

  @Test
  void changesOneVoterAtATime() {
    RaftNode leader = startGroup(5, 3).raft;
    assertThatThrownBy(
            () -> leader.changeMembership(new Membership(List.of(1, 2, 3, 4, 5), List.of())))
        .hasMessageContaining("more than one node");
    assertThat(leader.changeMembership(new Membership(List.of(1, 2, 3, 4), List.of()))).isTrue();
    assertThat(leader.changeMembership(new Membership(List.of(1, 2, 3, 4, 5), List.of())))
        .isFalse();
  }

  @Test
  void removedLeaderStepsDownAfterCommit() {
    SimulatedNode leader = startGroup(3, 3);
    Membership remaining =
        new Membership(getFollowers().stream().map(node -> node.id).toList(), List.of());
    leader.raft.changeMembership(remaining);
    group.runFor(2_000);
    assertThat(leader.isLeader()).isFalse();
    assertThat(group.findLeader().orElseThrow().raft.getMembership()).isEqualTo(remaining);
  }

  @Test
  void entryOfEarlierTermCommitsOnlyWithOneOfCurrentTerm() {
    SimulatedNode oldLeader = startGroup(3, 3);
    SimulatedNode newLeader = getFollowers().getFirst();
    oldLeader.propose(COMMAND);
    oldLeader.schedule(0, () -> oldLeader.raft.transferLeadership(newLeader.id));
    group.runUntil("the transfer ends", 20, newLeader::isLeader);
    group.nodes.forEach(node -> node.isDiskStalled = true);
    group.runFor(200);
    assertThat(newLeader.raft.getFollowerIndex(oldLeader.id)).isEqualTo(2);
    assertThat(newLeader.raft.getCommitIndex()).isEqualTo(1);
  }
}
