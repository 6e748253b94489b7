package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Message;
import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.PartitionLog;
import java.util.List;

/**
 * The closed data of a replica that cannot follow its group, because the group has moved to other
 * nodes or a recovery has continued another log. It may be the newest copy, so it is kept until an
 * intact replica has its changes. A recovery can continue from it.
 */
final class RetainedCopy {
  /** Marks a query and its response. They bypass Raft, so that no replica adopts their term. */
  private static final long QUERY_NONCE = 1;

  private static final int MAX_MESSAGE_BYTES = 64;

  private final HostContext host;
  private final int groupId;
  private final CopySummary summary;
  private boolean isSuperseded;

  RetainedCopy(HostContext host, int groupId, CopySummary summary) {
    this.host = host;
    this.groupId = groupId;
    this.summary = summary;
    PartitionLog log = host.logStore.getLog(groupId);
    log.release(Math.min(summary.checkpointIndex(), log.getLastIndex()));
  }

  /** Handles {@code envelope} if it is a query or a response to one, and returns whether it is. */
  static boolean handleMessage(HostContext host, int senderId, PeerMessage.Raft envelope) {
    int groupId = envelope.partition();
    switch (envelope.message()) {
      case RecoveryRequest request when request.nonce() == QUERY_NONCE -> {
        if (host.replicas.containsKey(groupId) && host.placement.findMember(senderId) != null) {
          sendMessage(host, senderId, groupId, createResponse(host, groupId));
        }
      }
      case RecoveryResponse response when response.nonce() == QUERY_NONCE -> {
        RetainedCopy copy = host.retainedCopies.get(groupId);
        if (copy != null && !copy.isLostChild()) {
          copy.isSuperseded |= copy.isSupersededBy(response);
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns whether an intact replica has every committed change of this copy. */
  boolean isSuperseded() {
    return isSuperseded;
  }

  /**
   * Returns whether the group runs after a recovery that may have started from an older log, or
   * from one that predates the split which created the group.
   */
  boolean hasDiverged() {
    if (isLostChild()) {
      return true;
    }
    Placement.Partition group =
        GroupHistory.addUnlistedRecovery(
            host.placement, host.placement.getGroup(groupId), summary.lastEntry());
    return !GroupHistory.includesEntry(group, summary.lastChange());
  }

  /** Returns whether this is a lost child that was never active, and its parent has the keys. */
  boolean isAbandonedImport() {
    return isLostChild()
        && summary.lastChangeTime() == 0
        && host.metadata.getCopyLineages().stream()
            .map(RecoveryMessage.CopyLineage::partition)
            .filter(child -> child.id() == groupId)
            .map(child -> host.replicas.get(requireNonNull(child.origin()).parentId()))
            .anyMatch(parent -> parent != null && !parent.isRecovering());
  }

  /** Asks the replicas how far their logs reach. */
  void pollReplicas() {
    if (!hasDiverged()) {
      listOtherReplicas()
          .forEach(
              nodeId ->
                  sendMessage(
                      host, nodeId, groupId, new RecoveryRequest(/* term= */ 0, QUERY_NONCE)));
    }
  }

  RecoveryMessage.Copy createMessage() {
    return summary.createMessage(
        groupId,
        hasDiverged() ? RecoveryMessage.CopyStatus.DIVERGED : RecoveryMessage.CopyStatus.NOT_VOTING,
        List.of());
  }

  String describeWait() {
    if (host.isRemoved(host.nodeId)) {
      return "a copy from before a move is kept, but cannot serve in this cluster, because node %d was removed; restore a backup of a member, or stop all nodes and restore all from before the removal"
          .formatted(host.nodeId);
    }
    if (isLostChild()) {
      return "a copy is kept, because the cluster continues without the split that created it; to discard it, empty this node's data directory; to continue from it instead, run 'dockslip recover --source-node' with a node that keeps a copy of its parent";
    }
    if (hasDiverged()) {
      return "a copy is kept, because nodes %s were recovered without it and may lack its events; to discard it, empty this node's data directory; to continue from it instead, run 'dockslip recover --source-node %d'"
          .formatted(listOtherReplicas(), host.nodeId);
    }
    return "a copy is kept until one of nodes %s is intact; if their data is lost, run 'dockslip recover'"
        .formatted(listOtherReplicas());
  }

  private boolean isLostChild() {
    return groupId != Placement.CONTROL_GROUP_ID
        && host.placement.findPartitionById(groupId) == null;
  }

  private boolean isSupersededBy(RecoveryResponse response) {
    Placement.Partition group =
        GroupHistory.addUnlistedRecovery(
            host.placement, host.placement.getGroup(groupId), response.last());
    return !response.recovering()
        && Terms.getRecoveryId(response.last().term()) == group.getLastRecoveryId()
        && response.last().compareTo(summary.lastChange()) >= 0
        && GroupHistory.includesEntry(group, summary.lastChange());
  }

  private List<Integer> listOtherReplicas() {
    return host.placement.getGroup(groupId).replicas().stream()
        .filter(id -> id != host.nodeId)
        .sorted()
        .toList();
  }

  private static RecoveryResponse createResponse(HostContext host, int groupId) {
    HardState state = host.metadata.getHardState(groupId);
    PartitionLog log = host.logStore.getLog(groupId);
    EntryId lastId = new EntryId(log.getLastIndex(), log.getTerm(log.getLastIndex()));
    return new RecoveryResponse(state.term(), QUERY_NONCE, lastId, state.recovering());
  }

  private static void sendMessage(HostContext host, int nodeId, int groupId, Message message) {
    host.getOutboundLink(nodeId)
        .sendApplicationMessage(new PeerMessage.Raft(groupId, message), MAX_MESSAGE_BYTES);
  }
}
