package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Message;
import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The closed data of a replica whose group has moved to other nodes, since its backup or while its
 * node was down. It may be the newest copy, so it is kept until an intact replica has its entries.
 *
 * <p>If all replicas have lost their data, a trusted copy adds its former members to the group as
 * leaving replicas. The first election of the restore, and an ordinary move, do the rest.
 */
final class RetainedCopy {
  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedCopy.class);

  /** Marks a query and its response. They bypass Raft, so that no replica adopts their term. */
  private static final long QUERY_NONCE = 1;

  /** This plus a recovery id marks a query for the last entry with that id, and its response. */
  private static final long FIRST_HISTORY_NONCE = 2;

  /** Exceeds the longest round trip. An operator may replace the data of a silent node. */
  private static final long MAX_RESPONSE_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final int MAX_MESSAGE_BYTES = 64;

  private record ReplicaState(EntryId lastId, boolean isIntact, long receiptNanos) {}

  private final HostContext host;
  private final int groupId;
  private final EntryId lastId;
  private final List<Integer> formerMemberIds;
  private final Map<Integer, ReplicaState> responses = new HashMap<>();
  private boolean isSuperseded;

  RetainedCopy(HostContext host, Placement.Partition group, Checkpoint checkpoint) {
    this.host = host;
    groupId = group.id();
    lastId = createResponse(host, groupId).last();
    PartitionLog log = host.logStore.getLog(groupId);
    formerMemberIds = ForcedRecovery.findMembership(group, log, checkpoint).getMembers();
    log.release(Math.min(checkpoint.index(), log.getLastIndex()));
  }

  /** Handles {@code envelope} if it is a query or a response to one, and returns whether it is. */
  static boolean handleMessage(HostContext host, int senderId, PeerMessage.Raft envelope) {
    int groupId = envelope.partition();
    switch (envelope.message()) {
      case RecoveryRequest request when isQueryNonce(request.nonce()) -> {
        if (host.replicas.containsKey(groupId) && host.placement.findMember(senderId) != null) {
          sendMessage(host, senderId, groupId, answerQuery(host, groupId, request.nonce()));
        }
      }
      case RecoveryResponse response when isQueryNonce(response.nonce()) -> {
        RetainedCopy copy = host.retainedCopies.get(groupId);
        if (copy != null) {
          copy.handleResponse(senderId, response);
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns whether an intact replica has every committed entry of this copy. */
  boolean isSuperseded() {
    return isSuperseded;
  }

  /** Returns whether the group runs after a recovery that may have started from an older log. */
  boolean hasDiverged() {
    return !isSuperseded
        && responses.values().stream()
            .anyMatch(
                state ->
                    state.isIntact()
                        && Terms.isBeforeRecovery(lastId.term(), state.lastId().term()));
  }

  /** Returns whether a move adds this node to a group whose other replicas await a recovery. */
  boolean isRequiredForRecovery() {
    Placement.Partition group = host.placement.getGroup(groupId);
    return group.joining().contains(host.nodeId)
        && group.replicas().stream()
            .filter(id -> !group.joining().contains(id))
            .map(responses::get)
            .allMatch(state -> state != null && !state.isIntact());
  }

  /** Queries the replicas, or rejoins the group if this copy is trusted and none is newer. */
  void pollReplicas() {
    long now = host.loop.getNanoTime();
    responses.values().removeIf(state -> now - state.receiptNanos() > MAX_RESPONSE_AGE_NANOS);
    Placement.Partition group = host.placement.getGroup(groupId);
    if (!host.metadata.getHardState(groupId).recovering()
        && !host.isRemoved(host.nodeId)
        && group.replicas().stream()
            .map(responses::get)
            .allMatch(
                state ->
                    state != null && !state.isIntact() && state.lastId().compareTo(lastId) <= 0)) {
      rejoinGroup(group);
      return;
    }
    sendQueries(group, QUERY_NONCE);
    if (hasDiverged()) {
      sendQueries(group, FIRST_HISTORY_NONCE + Terms.getRecoveryId(lastId.term()));
    }
  }

  String describeWait() {
    if (host.isRemoved(host.nodeId)) {
      return "a copy from before a move is kept, but cannot serve in this cluster, because node %d was removed; restore a backup of a member, or stop all nodes and restore all from before the removal"
          .formatted(host.nodeId);
    }
    List<Integer> replicaIds =
        host.placement.getGroup(groupId).replicas().stream()
            .filter(id -> id != host.nodeId)
            .sorted()
            .toList();
    if (hasDiverged()) {
      return "a copy from before a move is kept, because nodes %s were recovered without it and may lack its events; to choose one history, see 'Two histories' in docs/cluster.md"
          .formatted(replicaIds);
    }
    return "a copy from before a move is kept until one of nodes %s is intact; if all have lost their data, start them with empty directories"
            .formatted(replicaIds)
        + (host.metadata.getHardState(groupId).recovering()
            ? ", and run 'dockslip trust-data-directory' on this node"
            : "");
  }

  private void handleResponse(int senderId, RecoveryResponse response) {
    if (response.nonce() == QUERY_NONCE) {
      responses.put(
          senderId, new ReplicaState(response.last(), isIntact(response), host.loop.getNanoTime()));
    }
    // Raft's order of logs implies inclusion only within one recovery id. The control group holds
    // only the placement, which has been merged.
    isSuperseded |=
        isIntact(response)
            && response.last().compareTo(lastId) >= 0
            && (groupId == Placement.CONTROL_GROUP_ID
                || !Terms.isBeforeRecovery(lastId.term(), response.last().term()));
  }

  private void sendQueries(Placement.Partition group, long nonce) {
    for (int nodeId : group.replicas()) {
      if (nodeId != host.nodeId) {
        sendMessage(host, nodeId, groupId, new RecoveryRequest(/* term= */ 0, nonce));
      }
    }
  }

  private void rejoinGroup(Placement.Partition group) {
    List<Integer> nodeIds =
        Stream.concat(formerMemberIds.stream(), Stream.of(host.nodeId))
            .filter(id -> host.placement.findMember(id) != null && !host.isRemoved(id))
            .filter(id -> !group.replicas().contains(id))
            .distinct()
            .sorted()
            .toList();
    LOGGER.warn(
        "Nodes {} have lost partition {}, which continues from the copies on nodes {}",
        group.replicas(),
        groupId,
        nodeIds);
    host.offerPlacement(
        PlacementMerger.replaceGroup(host.placement, group.withLeavingReplicas(nodeIds)));
  }

  /** Returns whether the responder votes, and awaits no first election of a recovery. */
  private static boolean isIntact(RecoveryResponse response) {
    return !response.recovering()
        && !Terms.isBeforeRecovery(response.last().term(), response.term());
  }

  private static boolean isQueryNonce(long nonce) {
    return nonce >= QUERY_NONCE && nonce <= FIRST_HISTORY_NONCE + Integer.MAX_VALUE;
  }

  private static RecoveryResponse answerQuery(HostContext host, int groupId, long nonce) {
    RecoveryResponse current = createResponse(host, groupId);
    if (nonce == QUERY_NONCE) {
      return current;
    }
    EntryId entryId =
        new RetainedJournal(host, groupId).findLastId((int) (nonce - FIRST_HISTORY_NONCE));
    return new RecoveryResponse(entryId.term(), nonce, entryId, !isIntact(current));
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
