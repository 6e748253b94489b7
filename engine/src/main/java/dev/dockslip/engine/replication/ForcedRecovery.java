package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Membership;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.StateStore;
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
 * like in any move. That entry's term starts a new range of terms, from which each later leader
 * knows how many recoveries the group has had.
 */
public final class ForcedRecovery {
  private static final int TERM_RANGE_BITS = 32;

  /**
   * What a recovery did on one node.
   *
   * @param recoveredGroups the groups that continue from this node's replica
   * @param discardedGroups the groups that continue from another survivor's
   */
  public record Result(List<Integer> recoveredGroups, List<Integer> discardedGroups) {}

  private ForcedRecovery() {}

  /** Returns the number of forced recoveries before {@code term}. */
  public static int countRecoveries(long term) {
    return (int) (term >>> TERM_RANGE_BITS);
  }

  /**
   * Recovers the groups of a stopped node that have no quorum without {@code lostIds}. Of several
   * survivors, the voter with the lowest id continues. The caller flushes the log, and discards it
   * unflushed after an exception.
   *
   * @throws IllegalArgumentException if {@code lostIds} names this node, or one that is no member
   * @throws IllegalStateException if this node's own data is incomplete
   */
  public static Result recoverGroups(
      LogStore logStore, StateStore stateStore, int nodeId, Set<Integer> lostIds) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    Placement placement = metadata.getPlacement();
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
      if (survivors.size() >= membership.getQuorumSize() || survivors.isEmpty()) {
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
            becomeSoleVoter(logStore.getLog(group), metadata, group, checkpoint, nodeId));
    for (int group : discarded) {
      metadata.setRecovering(group, true);
      logStore.getLog(group).reset(0, 0);
      stateStore.deletePartition(group);
    }
    return new Result(List.copyOf(recovered.keySet()), discarded);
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
      PartitionLog log, NodeMetadata metadata, int group, Checkpoint checkpoint, int nodeId) {
    if (!containsCheckpoint(log, checkpoint)) {
      log.reset(checkpoint.index(), checkpoint.term());
    }
    long lastTerm = Math.max(metadata.getHardState(group).term(), checkpoint.term());
    long term = (countRecoveries(lastTerm) + 1L) << TERM_RANGE_BITS;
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
