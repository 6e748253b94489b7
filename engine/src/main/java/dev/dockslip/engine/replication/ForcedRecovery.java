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
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;

/**
 * Restarts, from one surviving replica, the groups that have lost a majority for good. What only
 * the lost replicas held is gone.
 *
 * <p>The survivor appends a membership in which it is the only voter, and the group then grows back
 * like in any move. That entry's term has a new recovery id (see {@link RecoveryIds}), from which
 * each later leader knows of the recovery.
 */
public final class ForcedRecovery {
  /**
   * What a recovery did on one node.
   *
   * @param recoveredGroups the groups that continue from this node's replica
   * @param discardedGroups the groups that continue from another survivor's
   */
  public record Result(List<Integer> recoveredGroups, List<Integer> discardedGroups) {}

  private ForcedRecovery() {}

  /**
   * Recovers the groups of a stopped node that cannot elect a leader without {@code lostIds}. Of
   * several survivors, the voter with the lowest id continues. The caller flushes the log, and
   * discards it unflushed after an exception.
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
    Map<Integer, Checkpoint> recovered = new TreeMap<>();
    List<Integer> discarded = new ArrayList<>();
    for (Placement.Partition group : placement.listGroups(nodeId)) {
      Checkpoint checkpoint;
      try (PartitionStore store = stateStore.openPartition(group.id())) {
        checkpoint = store.getCheckpoint();
      }
      PartitionLog log = logStore.getLog(group.id());
      Membership membership = findMembership(group, log, checkpoint);
      List<Integer> survivors =
          membership.voters().stream().filter(id -> !lostIds.contains(id)).sorted().toList();
      // The first election after a restore needs a response from every voter.
      int requiredCount =
          isRestored(log, metadata.getHardState(group.id()))
              ? membership.voters().size()
              : membership.getQuorumSize();
      if (survivors.size() >= requiredCount || survivors.isEmpty()) {
        continue;
      }
      if (survivors.getFirst() != nodeId) {
        discarded.add(group.id());
      } else if (checkpoint.index() < log.getBaseIndex()) {
        throw new IllegalStateException(
            "cannot recover partition %d: its state ends at index %d while its log starts after index %d"
                .formatted(group.id(), checkpoint.index(), log.getBaseIndex()));
      } else {
        recovered.put(group.id(), checkpoint);
      }
    }
    recovered.forEach(
        (group, checkpoint) ->
            becomeSoleVoter(logStore.getLog(group), metadata, group, checkpoint, nodeId, now));
    for (int group : discarded) {
      metadata.setRecovering(group, true);
      logStore.getLog(group).reset(0, 0);
      stateStore.deletePartition(group);
    }
    return new Result(List.copyOf(recovered.keySet()), discarded);
  }

  private static boolean isRestored(PartitionLog log, HardState state) {
    return !state.recovering()
        && Terms.isBeforeRecovery(log.getTerm(log.getLastIndex()), state.term());
  }

  private static Membership findMembership(
      Placement.Partition group, PartitionLog log, Checkpoint checkpoint) {
    List<Entry> entries = log.getMembershipEntries();
    return entries.isEmpty() || !containsCheckpoint(log, checkpoint)
        ? Objects.requireNonNullElse(
            checkpoint.membership(), new Membership(group.founders(), List.of()))
        : Membership.decode(entries.getLast().payload());
  }

  private static void becomeSoleVoter(
      PartitionLog log,
      NodeMetadata metadata,
      int group,
      Checkpoint checkpoint,
      int nodeId,
      Instant now) {
    if (!containsCheckpoint(log, checkpoint)) {
      log.reset(checkpoint.index(), checkpoint.term());
    }
    long lastTerm = Math.max(metadata.getHardState(group).term(), checkpoint.term());
    long term = RecoveryIds.createFirstTerm(lastTerm, now);
    metadata.putHardState(group, new HardState(term, nodeId, false));
    log.append(
        new Entry(
            log.getLastIndex() + 1,
            term,
            Entry.Type.MEMBERSHIP,
            new Membership(List.of(nodeId), List.of()).encode()));
  }

  private static boolean containsCheckpoint(PartitionLog log, Checkpoint checkpoint) {
    return checkpoint.index() >= log.getBaseIndex()
        && checkpoint.index() <= log.getLastIndex()
        && log.getTerm(checkpoint.index()) == checkpoint.term();
  }
}
