package dev.dockslip.engine.replication;

import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Membership;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.StateStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Restarts, from their surviving replicas, the groups that have lost a majority for good. What only
 * the lost replicas held is gone.
 *
 * <p>A stopped node cannot know which survivor is the newest, so it changes no log or rows. It
 * stores the lost nodes, and a term with a new recovery id (see {@link RecoveryIds}). The running
 * survivors elect the newest log among them, and the group then grows back like in any move.
 */
public final class ForcedRecovery {
  /**
   * What a recovery did on one node.
   *
   * @param recoveredGroups the groups that continue from their newest survivor
   */
  public record Result(List<Integer> recoveredGroups) {}

  private ForcedRecovery() {}

  /**
   * Recovers the groups of a stopped node that cannot elect a leader without {@code lostIds}. The
   * caller flushes the log, and discards it unflushed after an exception.
   *
   * @throws IllegalArgumentException if {@code lostIds} names this node, or one that is no member
   * @throws IllegalStateException if this node's own data is incomplete
   */
  public static Result recoverGroups(
      LogStore logStore, StateStore stateStore, int nodeId, Set<Integer> lostIds, Instant now) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    Placement placement = metadata.getPlacement(FormatVersions.MAX);
    if (placement == null) {
      throw new IllegalStateException("the log of node " + nodeId + " holds no placement");
    }
    for (int lostId : lostIds) {
      if (lostId == nodeId || placement.findMember(lostId) == null) {
        throw new IllegalArgumentException(
            "lost node %d is not a peer of node %d".formatted(lostId, nodeId));
      }
    }
    List<Integer> recovered = new ArrayList<>();
    for (Placement.Partition group : placement.listGroups(nodeId)) {
      Checkpoint checkpoint;
      try (PartitionStore store = stateStore.openPartition(group.id())) {
        checkpoint = store.getCheckpoint();
      }
      PartitionLog log = logStore.getLog(group.id());
      Membership membership = findMembership(group, log, checkpoint);
      HardState state = metadata.getHardState(group.id());
      boolean isEmpty = state.recovering() && log.getLastIndex() == 0 && checkpoint.index() == 0;
      List<Integer> survivors =
          membership.voters().stream().filter(id -> !lostIds.contains(id)).toList();
      long intactCount =
          survivors.stream().filter(id -> id != nodeId || !state.recovering()).count();
      // The first election after a restore needs a response from every voter.
      int requiredCount =
          isRestored(log, state) ? membership.voters().size() : membership.getQuorumSize();
      if (intactCount < requiredCount
          && survivors.size() < membership.voters().size()
          && membership.getMembers().contains(nodeId)
          && survivors.stream().anyMatch(id -> id != nodeId || !isEmpty)) {
        if (checkpoint.index() < log.getBaseIndex()) {
          throw new IllegalStateException(
              "cannot recover partition %d: its state ends at index %d while its log starts after index %d; list node %d as lost on the other survivors"
                  .formatted(group.id(), checkpoint.index(), log.getBaseIndex(), nodeId));
        }
        LogTrust.startRecoveryTerm(metadata, group.id(), checkpoint.term(), now);
        recovered.add(group.id());
      }
      // Also in a group that has a majority, because another survivor may be a restored copy.
      metadata.putHardState(
          group.id(),
          metadata.getHardState(group.id()).withLostIds(lostIds.stream().sorted().toList()));
    }
    LogTrust.recordCopy(logStore, nodeId, placement, now);
    return new Result(recovered.stream().sorted().toList());
  }

  private static boolean isRestored(PartitionLog log, HardState state) {
    return !state.recovering()
        && Terms.isBeforeRecovery(log.getTerm(log.getLastIndex()), state.term());
  }

  static Membership findMembership(
      Placement.Partition group, PartitionLog log, Checkpoint checkpoint) {
    List<Entry> entries = log.getMembershipEntries();
    return entries.isEmpty() || !containsCheckpoint(log, checkpoint)
        ? Objects.requireNonNullElse(
            checkpoint.membership(), new Membership(group.founders(), List.of()))
        : Membership.decode(entries.getLast().payload());
  }

  private static boolean containsCheckpoint(PartitionLog log, Checkpoint checkpoint) {
    return checkpoint.index() >= log.getBaseIndex()
        && checkpoint.index() <= log.getLastIndex()
        && log.getTerm(checkpoint.index()) == checkpoint.term();
  }
}
