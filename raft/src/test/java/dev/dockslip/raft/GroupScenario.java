package dev.dockslip.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** The base of tests that script the faults of one group. */
abstract class GroupScenario {
  static final byte[] COMMAND = {42};

  SimulatedGroup group;

  /** Starts a group without a preferred leader, and returns its first leader. */
  SimulatedNode startGroup(int nodeCount, int voterCount) {
    return startGroup(new SimulatedGroup(1, nodeCount, voterCount, 0));
  }

  SimulatedNode startGroup(SimulatedGroup newGroup) {
    group = newGroup;
    group.nodes.forEach(SimulatedNode::start);
    group.runUntil("a no-op commits", 5_000, () -> group.checker.getCommitIndex() > 0);
    group.runFor(100);
    return group.findLeader().orElseThrow();
  }

  List<SimulatedNode> getFollowers() {
    return group.nodes.stream().filter(node -> !node.isLeader()).toList();
  }

  void commitCommand(SimulatedNode leader) {
    long index = leader.storage.getLastIndex() + 1;
    leader.propose(COMMAND);
    group.runUntil(
        "entry " + index + " commits", 2_000, () -> leader.raft.getCommitIndex() >= index);
  }

  void assertCannotCommit(SimulatedNode leader) {
    long commitIndex = group.checker.getCommitIndex();
    leader.propose(COMMAND);
    group.runFor(3_000);
    assertThat(group.checker.getCommitIndex()).isEqualTo(commitIndex);
  }
}
