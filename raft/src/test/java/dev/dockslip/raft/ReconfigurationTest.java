package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.testsupport.ExpectedFailure;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReconfigurationTest extends GroupScenario {
  private static final int ENTRY_BYTES = Replicator.THROTTLED_BYTES_PER_TICK;
  private static final int BACKLOG_ENTRY_COUNT = 40;

  @Test
  void moveOfAllReplicasChangesTheLeaderOnce() {
    long term = startGroup(6, 3).raft.getTerm();
    group.nodes.forEach(node -> node.raft.setPreferredLeader(6, 0));

    runMove(List.of(4, 5, 6), 200);

    assertThat(group.getNode(6).isLeader()).isTrue();
    assertThat(group.getNode(6).raft.getMembership().voters()).containsOnly(4, 5, 6);
    assertThat(group.getNode(6).raft.getTerm()).isEqualTo(term + 1);
  }

  @Test
  void moveDoesNotWaitForAPreferredLeaderThatLags() {
    SimulatedNode leader = startGroup(6, 3);
    group.nodes.forEach(node -> node.raft.setPreferredLeader(6, 0));
    runMove(List.of(4, 5, 6), 40);
    assertThat(leader.raft.getMembership().voters()).containsOnly(leader.id, 4, 5, 6);

    group.getNode(6).health = Health.LAGGING;
    runMove(List.of(4, 5, 6), 10);

    assertThat(group.findLeader().orElseThrow().id).isIn(4, 5);
  }

  /** The leaving and the joining voter share a zone, which fails just after the promotion. */
  @Test
  @ExpectedFailure(bugs = "RACKS-F1", message = "a leader after the loss of the zone")
  void moveSurvivesTheLossOfItsZoneWhileItHasFourVoters() {
    SimulatedNode leaving = startGroup(4, 3);
    List<Integer> target = getFollowers().stream().map(node -> node.id).toList();
    for (int tick = 0; tick < 200 && leaving.raft.getMembership().voters().size() < 4; tick++) {
      runMove(target, 1);
    }
    group.runFor(100);
    assertThat(group.getNode(target.getFirst()).raft.getMembership().voters()).hasSize(4);

    leaving.crash();
    group.getNode(4).crash();
    runMove(target, 200);

    assertThat(group.findLeader()).as("a leader after the loss of the zone").isPresent();
  }

  @Test
  void learnerOfAFullyReplicatedGroupIsThrottled() {
    SimulatedNode leader = startGroupWithBacklog();

    runMove(List.of(1, 2, 3, 4), 10);
    assertThat(group.getNode(4).storage.getLastIndex()).isBetween(5L, 12L);

    runMove(List.of(1, 2, 3, 4), 60);
    assertThat(leader.raft.getMembership().voters()).contains(4);
  }

  @Test
  void throttledLearnerCatchesUpWithALogThatGrowsFasterThanItsBaseRate() {
    SimulatedNode leader = startGroupWithBacklog();
    byte[] command = new byte[2 * ENTRY_BYTES];

    for (int tick = 0; tick < 40; tick++) {
      leader.propose(command);
      runMove(List.of(1, 2, 3, 4), 1);
    }

    assertThat(leader.raft.getMembership().voters()).contains(4);
  }

  @Test
  void learnerThatReplacesALostVoterIsNotThrottled() {
    startGroupWithBacklog();
    getFollowers().getFirst().crash();
    group.runFor(1_000);

    runMove(List.of(1, 2, 3, 4), 10);

    assertThat(group.getNode(4).storage.getLastIndex()).isGreaterThan(BACKLOG_ENTRY_COUNT);
  }

  @Test
  void recoveringLearnerReplacesOneOfFourVoters() {
    SimulatedNode leader = startGroup(5, 4);
    SimulatedNode dead = getFollowers().getFirst();
    dead.crash();
    SimulatedNode learner = group.getNode(5);
    learner.schedule(0, () -> learner.raft.startRecovery());
    List<Integer> target =
        group.nodes.stream().map(node -> node.id).filter(id -> id != dead.id).toList();

    runMove(target, 200);

    assertThat(leader.raft.getMembership().voters()).containsExactlyInAnyOrderElementsOf(target);
    commitCommand(leader);
  }

  @Test
  void replicasWithSlowWritesStayInSyncAndMoveUnderLoad() {
    SimulatedNode leader = startGroup(4, 3);
    List<Integer> target = List.of(leader.id, getFollowers().getFirst().id, 4);
    // A write of the log takes three fsyncs.
    group.nodes.forEach(node -> node.fsyncMillis = 3 * 200);

    for (int tick = 0; tick < 160; tick++) {
      leader.propose(COMMAND);
      runMove(target, 1);
      assertThat(leader.raft.listInSyncVoters()).as("voters in sync").hasSizeGreaterThan(2);
    }

    assertThat(leader.raft.getMembership().voters()).containsExactlyInAnyOrderElementsOf(target);
  }

  @Test
  void learnerWhoseWritesHangIsNotPromoted() {
    SimulatedNode leader = startGroup(4, 3);
    List<Integer> target = List.of(1, 2, 3, 4);
    runMove(target, 4);
    group.getNode(4).isDiskStalled = true;
    group.getNode(4).health = Health.LAGGING;
    leader.propose(COMMAND);
    runMove(target, 4);
    group.getNode(4).health = Health.HEALTHY;

    runMove(target, 60);

    assertThat(leader.raft.getMembership().learners()).containsExactly(4);
  }

  private SimulatedNode startGroupWithBacklog() {
    SimulatedNode leader = startGroup(4, 3);
    byte[] command = new byte[ENTRY_BYTES];
    for (int count = 0; count < BACKLOG_ENTRY_COUNT; count++) {
      leader.propose(command);
    }
    group.runFor(1_000);
    return leader;
  }

  private void runMove(List<Integer> target, int tickCount) {
    for (int tick = 0; tick < tickCount; tick++) {
      group.nodes.forEach(
          node -> node.schedule(0, () -> node.raft.reconfigure(target, /* generation= */ 1)));
      group.runFor(50);
    }
  }
}
