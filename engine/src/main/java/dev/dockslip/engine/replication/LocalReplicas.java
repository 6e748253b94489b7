package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.raft.EntryId;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.StateStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and deletes this node's replicas, as the placement assigns them, and makes each follow
 * the last recovery of its group.
 *
 * <p>A deleted replica is marked as recovering, and so is every replica that is created later. If
 * the node gets the same group again, it therefore votes only after it has caught up. The exception
 * is a founder of a split's child: see {@link #canFoundChild}.
 */
final class LocalReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);

  private final HostContext host;

  /** Orders the blocking work on a group's rows, across successive replicas of that group. */
  private final Map<Integer, Executor> storeExecutors = new HashMap<>();

  /** The groups whose rows are being opened, each with the identity of that attempt. */
  private final Map<Integer, Object> openings = new HashMap<>();

  /** For each group, the id of the last recovery that this process has started as its source. */
  private final Map<Integer, Integer> startedRecoveryIds = new HashMap<>();

  LocalReplicas(HostContext host) {
    this.host = host;
  }

  /** Opens the replicas of the stored placement, which blocks, and finishes earlier deletions. */
  void openStoredReplicas() {
    StateStore stateStore = host.environment.stateStore();
    stateStore.preparePartitions(
        host.placement.listGroups().stream()
            .filter(group -> group.replicas().contains(host.nodeId))
            .map(Placement.Partition::id)
            .toList());
    for (Placement.Partition group : host.placement.listGroups()) {
      boolean isReplica = group.replicas().contains(host.nodeId);
      if (getLog(group.id()).getLastIndex() > 0
          && (!isReplica
              || (group.joining().contains(host.nodeId)
                  && host.metadata.hasRetainedCopy(group.id())))) {
        retainCopy(group.id(), readStoredSummary(group.id()));
      } else if (isReplica) {
        if (host.metadata.isDeletionPending(group.id())) {
          stateStore.deletePartition(group.id());
        }
        createReplica(group, stateStore.openPartition(group.id()));
      } else if (group.generation() > 0) {
        deleteData(group.id());
      }
    }
    for (int id : CopyLineages.listLostChildIds(host)) {
      if (host.metadata.hasRetainedCopy(id) && getLog(id).getLastIndex() > 0) {
        retainCopy(id, readStoredSummary(id));
      }
    }
  }

  /** Follows a change of the placement from {@code previous}. */
  void applyPlacement(Placement previous) {
    previous.partitions().stream()
        .filter(group -> host.placement.findPartitionById(group.id()) == null)
        .forEach(group -> closeLostChild(group.id()));
    Set<Integer> foundedIds = foundChildren(previous);
    for (Placement.Partition group : previous.listGroups(host.nodeId)) {
      if (group.origin() != null && host.placement.findPartitionById(group.id()) == null) {
        continue;
      }
      Placement.Partition assignment = host.placement.getGroup(group.id());
      PartitionReplica replica = host.replicas.get(group.id());
      if (!assignment.replicas().contains(host.nodeId)) {
        removeReplica(group, assignment);
      } else if (replica != null) {
        replica.setAssignment(assignment);
      }
    }
    applyRecoveries();
    for (Placement.Partition group : host.placement.listGroups(host.nodeId)) {
      if (host.replicas.containsKey(group.id()) || openings.containsKey(group.id())) {
        continue;
      }
      if (!host.retainedCopies.containsKey(group.id())) {
        host.metadata.setRecovering(group.id(), !foundedIds.contains(group.id()));
        openNewReplica(group.id());
      } else if (findOwnRecovery(group) != null) {
        openNewReplica(group.id());
      }
    }
  }

  /**
   * Lets each replica follow its group's last recovery. One that installs a snapshot does so later.
   */
  void applyRecoveries() {
    for (Placement.Partition group : host.placement.listGroups(host.nodeId)) {
      PartitionReplica replica = host.replicas.get(group.id());
      if (replica != null && isInOtherRecovery(group) && !replica.isInstallingSnapshot()) {
        CopySummary summary = replica.readSummary();
        if (canOpen(group, summary)) {
          applyRecovery(group, replica, summary);
        } else {
          closeReplica(group.id());
          retainCopy(group.id(), summary);
        }
      }
    }
  }

  /** Deletes each {@link RetainedCopy} that is superseded, and lets the others poll. */
  void pollRetainedCopies() {
    for (int group : List.copyOf(host.retainedCopies.keySet())) {
      RetainedCopy copy = requireNonNull(host.retainedCopies.get(group));
      if (copy.isSuperseded() || copy.isAbandonedImport()) {
        LOGGER.info("Node {} deletes its superseded copy of partition {}", host.nodeId, group);
        host.retainedCopies.remove(group);
        deleteData(group);
        if (host.localGroups.stream().anyMatch(local -> local.id() == group)) {
          openNewReplica(group);
        }
      } else {
        copy.pollReplicas();
      }
    }
  }

  /** Describes all data of this node, or returns null while some is opened or replaced. */
  @Nullable List<RecoveryMessage.Copy> listCopies() {
    if (!openings.isEmpty()
        || host.replicas.values().stream().anyMatch(PartitionReplica::isInstallingSnapshot)) {
      return null;
    }
    return Stream.concat(
            host.replicas.values().stream().map(PartitionReplica::createCopyMessage),
            host.retainedCopies.values().stream().map(RetainedCopy::createMessage))
        .toList();
  }

  /** Returns the local groups in which this node must catch up before it votes. */
  List<Integer> listRecoveringGroups(boolean includesJoining) {
    return host.localGroups.stream()
        .filter(group -> includesJoining || !group.joining().contains(host.nodeId))
        .map(Placement.Partition::id)
        .filter(id -> !host.replicas.containsKey(id) || host.replicas.get(id).isRecovering())
        .toList();
  }

  /** Makes this node a voter of the new children that it can found, and returns their ids. */
  private Set<Integer> foundChildren(Placement previous) {
    Set<Integer> foundedIds = new HashSet<>();
    // A child follows its parent, which may be new too.
    for (Placement.Partition child : host.placement.partitions()) {
      Placement.Origin origin = child.origin();
      if (origin != null
          && previous.findPartitionById(child.id()) == null
          && canFoundChild(child, origin)) {
        host.metadata.putHardState(
            child.id(),
            new HardState(
                Terms.getFirstTerm(origin.recoveryId()),
                /* votedFor= */ 0,
                /* recovering= */ false));
        foundedIds.add(child.id());
      }
    }
    return foundedIds;
  }

  /**
   * An empty replica may vote only if it has forgotten nothing. That holds for a child that this
   * node has never stored, if its replica of the parent shows that its disk is intact.
   */
  private boolean canFoundChild(Placement.Partition child, Placement.Origin origin) {
    return child.founders().contains(host.nodeId)
        && child.replicas().contains(host.nodeId)
        && !child.joining().contains(host.nodeId)
        && child.getLastRecoveryId() == origin.recoveryId()
        && host.metadata.getHardState(child.id()).equals(HardState.LOST)
        && !host.metadata.getHardState(origin.parentId()).recovering();
  }

  /** Closes a child that the new timeline lacks, and keeps its data as a diverged copy. */
  private void closeLostChild(int id) {
    openings.remove(id);
    PartitionReplica replica = host.replicas.get(id);
    if (replica != null) {
      CopySummary summary = replica.isInstallingSnapshot() ? null : replica.readSummary();
      closeReplica(id);
      if (summary != null && summary.lastEntry().index() > 0) {
        retainCopy(id, summary);
      }
    }
    host.metadata.setRecovering(id, true);
  }

  private void openNewReplica(int group) {
    host.retainedCopies.remove(group);
    Object opening = new Object();
    openings.put(group, opening);
    getStoreExecutor(group)
        .execute(
            () -> {
              PartitionStore store = host.environment.stateStore().openPartition(group);
              host.loop.execute(
                  () -> {
                    if (openings.remove(group, opening)) {
                      LOGGER.info("Node {} adds a replica of partition {}", host.nodeId, group);
                      createReplica(host.placement.getGroup(group), store);
                    } else {
                      getStoreExecutor(group).execute(store::close);
                    }
                  });
            });
  }

  private void createReplica(Placement.Partition group, PartitionStore store) {
    host.metadata.putDeletionPending(group.id(), false);
    PartitionLog log = getLog(group.id());
    long lastTerm = Math.max(log.getTerm(log.getLastIndex()), store.getCheckpoint().term());
    boolean isCurrent =
        !isInOtherRecovery(group) && Terms.getRecoveryId(lastTerm) == getRecoveryId(group);
    CopySummary summary = isCurrent ? null : readSummary(group.id(), store);
    if (summary != null && !canOpen(group, summary)) {
      store.close();
      retainCopy(group.id(), summary);
      return;
    }
    host.metadata.putRetainedCopy(group.id(), false);
    PartitionReplica replica =
        new PartitionReplica(
            host,
            group,
            store,
            getStoreExecutor(group.id()),
            handle -> host.listener.createStateMachine(group.id(), handle));
    host.replicas.put(group.id(), replica);
    if (summary != null && isInOtherRecovery(group)) {
      applyRecovery(group, replica, summary);
    }
    replica.announceStore();
  }

  /** Returns whether the term of the local replica has another recovery id than {@code group}. */
  private boolean isInOtherRecovery(Placement.Partition group) {
    return Terms.getRecoveryId(host.metadata.getHardState(group.id()).term())
        != getRecoveryId(group);
  }

  private int getRecoveryId(Placement.Partition group) {
    PartitionLog log = getLog(group.id());
    EntryId lastEntry = new EntryId(log.getLastIndex(), log.getTerm(log.getLastIndex()));
    return GroupHistory.addUnlistedRecovery(host.placement, group, lastEntry).getLastRecoveryId();
  }

  /** Returns whether the group's leader would replace no change and no committed entry. */
  private boolean canOpen(Placement.Partition group, CopySummary summary) {
    Placement.Partition history =
        GroupHistory.addUnlistedRecovery(host.placement, group, summary.lastEntry());
    return isSource(group, summary)
        || (Terms.getRecoveryId(summary.lastEntry().term()) <= history.getLastRecoveryId()
            && GroupHistory.includesEntry(history, summary.lastChange())
            && GroupHistory.includesEntry(history, summary.lastCommitted()));
  }

  private void applyRecovery(
      Placement.Partition group, PartitionReplica replica, CopySummary summary) {
    int recoveryId = getRecoveryId(group);
    if (isSource(group, summary)) {
      LOGGER.warn(
          "Partition {} continues from index {} on node {}",
          group.id(),
          summary.lastEntry().index(),
          host.nodeId);
      startedRecoveryIds.put(group.id(), recoveryId);
      replica.continueAsSoleVoter(Terms.getFirstTerm(recoveryId));
    } else {
      replica.startRecovery(Terms.getFirstTerm(recoveryId));
    }
  }

  /** The log may have grown since the poll, if the group has had a leader meanwhile. */
  private boolean isSource(Placement.Partition group, CopySummary summary) {
    Placement.Recovery recovery = findOwnRecovery(group);
    return recovery != null
        && summary.isComplete()
        && Terms.getRecoveryId(summary.lastEntry().term())
            == Terms.getRecoveryId(recovery.lastTerm())
        && summary.lastEntry().compareTo(new EntryId(recovery.lastIndex(), recovery.lastTerm()))
            >= 0;
  }

  /** Returns the last recovery of {@code group} if this process has yet to start it. */
  private Placement.@Nullable Recovery findOwnRecovery(Placement.Partition group) {
    if (group.getLastRecoveryId() <= startedRecoveryIds.getOrDefault(group.id(), 0)) {
      return null;
    }
    Placement.Recovery recovery = group.recoveries().getLast();
    return recovery.sourceId() == host.nodeId
            && recovery.sourceBootId() == host.bootHistory.getCurrentBoot().bootId()
        ? recovery
        : null;
  }

  private void removeReplica(Placement.Partition previous, Placement.Partition group) {
    boolean wasOpening = openings.remove(group.id()) != null;
    PartitionReplica replica = host.replicas.get(group.id());
    if (replica != null) {
      // The remaining replicas may lack its entries if it has followed no leader of this recovery,
      // or if a control group that was rolled back has started another move.
      boolean isRetained =
          getLog(group.id()).getLastIndex() > 0
              && !replica.isInstallingSnapshot()
              && (!replica.hasFollowedLeader()
                  || isInOtherRecovery(group)
                  || !isSuccessor(previous, group));
      CopySummary summary = isRetained ? replica.readSummary() : null;
      closeReplica(group.id());
      if (summary != null) {
        retainCopy(group.id(), summary);
        return;
      }
    } else if (host.retainedCopies.containsKey(group.id())) {
      return;
    } else if (wasOpening && getLog(group.id()).getLastIndex() > 0) {
      retainCopy(group.id(), readStoredSummary(group.id()));
      return;
    }
    LOGGER.info("Node {} deletes its replica of partition {}", host.nodeId, group.id());
    deleteData(group.id());
  }

  private static boolean isSuccessor(Placement.Partition earlier, Placement.Partition later) {
    return later.generation() > earlier.generation()
        || Set.copyOf(later.getTarget()).equals(Set.copyOf(earlier.getTarget()));
  }

  private void closeReplica(int group) {
    requireNonNull(host.replicas.remove(group)).close();
    host.listener.onReplicaClosed(group);
  }

  private void retainCopy(int group, CopySummary summary) {
    host.metadata.setRecovering(group, true);
    host.metadata.putRetainedCopy(group, true);
    host.retainedCopies.put(group, new RetainedCopy(host, group, summary));
  }

  private void deleteData(int group) {
    PartitionLog log = getLog(group);
    host.metadata.setRecovering(group, true);
    host.metadata.putDeletionPending(group, true);
    if (log.getLastIndex() > 0) {
      log.reset(0, 0);
    }
    new RetainedJournal(host, group).clearMovedEntries();
    getStoreExecutor(group).execute(() -> host.environment.stateStore().deletePartition(group));
  }

  private CopySummary readStoredSummary(int group) {
    try (PartitionStore store = host.environment.stateStore().openPartition(group)) {
      return readSummary(group, store);
    }
  }

  private CopySummary readSummary(int group, PartitionStore store) {
    return CopySummary.readSummary(host, group, store, /* commitIndex= */ 0);
  }

  private PartitionLog getLog(int group) {
    return host.logStore.getLog(group);
  }

  private Executor getStoreExecutor(int group) {
    return storeExecutors.computeIfAbsent(group, _ -> host.createSerialExecutor());
  }
}
