package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Membership;

/**
 * Decides when the receiver of a drained replica stops reporting its unapplied entries. It stores
 * the log as safely as any voter, and a move that has no alternative must end although it never
 * catches up with a saturated leader. It reports the backlog again after the move.
 */
final class DrainReceiver {
  /** Ten seconds, in which the leader's {@link HandoverPacer} has made one attempt. */
  private static final int MAX_LAG_TICKS = 200;

  /** A minute, in which the controller has redirected the move if another node can take it. */
  private static final int MAX_LAG_TICKS_BESIDE_SPARE_NODE = 1_200;

  private final HostContext host;
  private int lagTickCount;

  DrainReceiver(HostContext host) {
    this.host = host;
  }

  /** Returns whether the replica should report its backlog until the next tick. */
  boolean checkBacklog(boolean hasBacklog, Placement.Partition partition, Membership membership) {
    if (!replacesDrainingVoter(partition, membership)) {
      lagTickCount = 0;
      return hasBacklog;
    }
    lagTickCount += hasBacklog ? 1 : 0;
    boolean hasSpareNode =
        host.placement.members().stream()
            .anyMatch(member -> member.isEligible() && !partition.replicas().contains(member.id()));
    return hasBacklog
        && lagTickCount <= (hasSpareNode ? MAX_LAG_TICKS_BESIDE_SPARE_NODE : MAX_LAG_TICKS);
  }

  private boolean replacesDrainingVoter(Placement.Partition partition, Membership membership) {
    return partition.joining().contains(host.nodeId)
        && !partition.leaving().contains(host.nodeId)
        && partition.leaving().stream()
            .filter(membership::isVoter)
            .map(host.placement::findMember)
            .anyMatch(member -> member != null && member.state() == Placement.MemberState.DRAINING);
  }
}
