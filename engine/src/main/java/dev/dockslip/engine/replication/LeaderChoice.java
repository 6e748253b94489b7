package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.RaftNode;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Tells one replica's Raft group which node should lead it. */
final class LeaderChoice {
  private static final long LEADERSHIP_RAMP_NANOS = TimeUnit.SECONDS.toNanos(6);

  private final HostContext host;
  private final int group;
  private final RaftNode raft;
  private boolean hasStartedHandover;

  LeaderChoice(HostContext host, int group, RaftNode raft) {
    this.host = host;
    this.group = group;
    this.raft = raft;
  }

  /** A node that has just started runs cold code, so it takes its partitions one after another. */
  void setAssignment(Placement.Partition assignment) {
    int preferredId = assignment.replicas().getFirst();
    List<Integer> preferredPartitions =
        host.placement.partitions().stream()
            .filter(other -> other.replicas().getFirst() == preferredId)
            .map(Placement.Partition::id)
            .toList();
    int rank = preferredPartitions.indexOf(group);
    raft.setPreferredLeader(
        preferredId, rank < 0 ? 0 : LEADERSHIP_RAMP_NANOS * rank / preferredPartitions.size());
  }

  boolean avoidsLeadership() {
    return host.isHandingOver || host.isDiskSpaceLow;
  }

  void tick() {
    if (avoidsLeadership() && !raft.listSuccessors().isEmpty()) {
      List<Integer> successors = raft.listSuccessors();
      raft.transferLeadership(successors.get(group % successors.size()));
      hasStartedHandover = host.isHandingOver;
    }
  }

  /**
   * Returns whether a successor leads, or none can. Until then, its election may need this vote.
   */
  boolean isHandoverComplete() {
    return raft.listSuccessors().isEmpty() && !(hasStartedHandover && raft.getLeaderId() == 0);
  }
}
