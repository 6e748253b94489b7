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
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The closed data of a restored replica, whose group has moved to other nodes since the backup. It
 * may be the last copy, so it is kept until one of those nodes reports an intact log.
 *
 * <p>If all of them have lost their data, a trusted copy adds its former members to the group as
 * leaving replicas. The first election of the restore, and an ordinary move, do the rest.
 */
final class RetainedCopy {
  /** The first version at which all nodes answer the query. */
  static final int MIN_FORMAT_VERSION = 3;

  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedCopy.class);

  /** Marks a query and its response. They bypass Raft, so that no replica adopts their term. */
  private static final long QUERY_NONCE = 1;

  private static final int MAX_MESSAGE_BYTES = 64;

  private final HostContext host;
  private final int groupId;
  private final List<Integer> formerMemberIds;
  private final Map<Integer, RecoveryResponse> responses = new HashMap<>();

  RetainedCopy(HostContext host, Placement.Partition group, Checkpoint checkpoint) {
    this.host = host;
    groupId = group.id();
    PartitionLog log = host.logStore.getLog(groupId);
    formerMemberIds = ForcedRecovery.findMembership(group, log, checkpoint).getMembers();
    log.release(Math.min(checkpoint.index(), log.getLastIndex()));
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
        if (copy != null) {
          copy.responses.put(senderId, response);
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  /** Returns whether an intact replica has reported a log that is at least as new as this copy. */
  boolean isSuperseded() {
    EntryId lastId = createResponse(host, groupId).last();
    return responses.values().stream()
        .anyMatch(response -> isIntact(response) && response.last().compareTo(lastId) >= 0);
  }

  /** Queries the replicas, or rejoins the group if this copy is trusted and none is newer. */
  void pollReplicas() {
    Placement.Partition group = host.placement.getGroup(groupId);
    RecoveryResponse local = createResponse(host, groupId);
    if (!local.recovering()
        && !host.isRemoved(host.nodeId)
        && group.replicas().stream()
            .map(responses::get)
            .allMatch(
                response ->
                    response != null
                        && !isIntact(response)
                        && response.last().compareTo(local.last()) <= 0)) {
      rejoinGroup(group);
    } else {
      for (int nodeId : group.replicas()) {
        sendMessage(host, nodeId, groupId, new RecoveryRequest(/* term= */ 0, QUERY_NONCE));
      }
    }
  }

  String describeWait() {
    return "a copy from before a move is kept until one of nodes %s is intact; if all have lost their data, start them with empty directories"
            .formatted(host.placement.getGroup(groupId).replicas().stream().sorted().toList())
        + (host.metadata.getHardState(groupId).recovering()
            ? ", and run 'dockslip trust-data-directory' on this node"
            : "");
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
