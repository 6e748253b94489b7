package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.PartitionLog;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.StateStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates and deletes this node's replicas, as the placement assigns them.
 *
 * <p>A deleted replica is marked as recovering, and so is every replica that is created later. If
 * the node gets the same group again, it therefore votes only after it has caught up, whatever an
 * interrupted deletion has left of the log and the rows.
 */
final class LocalReplicas {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalReplicas.class);

  private final HostContext host;
  private final HostListener listener;

  /** Orders the blocking work on a group's rows, across successive replicas of that group. */
  private final Map<Integer, Executor> storeExecutors = new HashMap<>();

  /** The groups whose rows are being opened, each with the identity of that attempt. */
  private final Map<Integer, Object> openings = new HashMap<>();

  LocalReplicas(HostContext host, HostListener listener) {
    this.host = host;
    this.listener = listener;
  }

  /** Opens the replicas of the stored placement, which blocks, and finishes earlier deletions. */
  void openStoredReplicas() {
    StateStore stateStore = host.environment.stateStore();
    for (Placement.Partition group : host.placement.listGroups()) {
      boolean isReplica = group.replicas().contains(host.nodeId);
      if (host.logStore.getLog(group.id()).getLastIndex() > 0
          && (!isReplica
              || (group.joining().contains(host.nodeId)
                  && host.metadata.hasRetainedCopy(group.id())))) {
        try (PartitionStore store = stateStore.openPartition(group.id())) {
          retainCopy(group, store.getCheckpoint(), host.metadata.getHardState(group.id()));
        }
      } else if (isReplica) {
        createReplica(group, stateStore.openPartition(group.id()));
      } else if (group.generation() > 0) {
        deleteData(group.id());
      }
    }
  }

  /** Follows a change of the placement from {@code previous}. */
  void applyPlacement(Placement previous) {
    for (Placement.Partition group : previous.listGroups(host.nodeId)) {
      Placement.Partition assignment = host.placement.getGroup(group.id());
      PartitionReplica replica = host.replicas.get(group.id());
      if (!assignment.replicas().contains(host.nodeId)) {
        removeReplica(assignment);
      } else if (replica != null) {
        replica.setAssignment(assignment);
      }
    }
    for (Placement.Partition group : host.placement.listGroups(host.nodeId)) {
      if (!host.replicas.containsKey(group.id()) && !openings.containsKey(group.id())) {
        if (!host.retainedCopies.containsKey(group.id())) {
          host.metadata.setRecovering(group.id(), true);
        } else if (group.joining().contains(host.nodeId)) {
          continue; // The leader would overwrite the copy.
        }
        openNewReplica(group.id());
      }
    }
  }

  /** Deletes each {@link RetainedCopy} that is superseded, and lets the others poll. */
  void pollRetainedCopies() {
    for (int group : List.copyOf(host.retainedCopies.keySet())) {
      RetainedCopy copy = requireNonNull(host.retainedCopies.get(group));
      if (copy.isSuperseded()) {
        LOGGER.info("Node {} deletes its superseded copy of partition {}", host.nodeId, group);
        host.retainedCopies.remove(group);
        deleteData(group);
        if (host.placement.getGroup(group).replicas().contains(host.nodeId)) {
          openNewReplica(group);
        }
      } else if (copy.isRequiredForRecovery()) {
        openNewReplica(group);
      } else {
        copy.pollReplicas();
      }
    }
  }

  /** Returns the local groups in which this node must catch up before it votes. */
  List<Integer> listRecoveringGroups(boolean includesJoining) {
    return host.localGroups.stream()
        .filter(group -> includesJoining || !group.joining().contains(host.nodeId))
        .map(Placement.Partition::id)
        .filter(id -> !host.replicas.containsKey(id) || host.replicas.get(id).isRecovering())
        .toList();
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
    host.metadata.putRetainedCopy(group.id(), false);
    PartitionReplica replica =
        new PartitionReplica(
            host,
            group,
            store,
            getStoreExecutor(group.id()),
            handle -> listener.createStateMachine(group.id(), handle));
    host.replicas.put(group.id(), replica);
    replica.announceStore();
  }

  private void removeReplica(Placement.Partition group) {
    openings.remove(group.id());
    PartitionReplica replica = host.replicas.remove(group.id());
    if (replica != null) {
      Checkpoint checkpoint = replica.findCheckpointToRetain(group);
      HardState state = host.metadata.getHardState(group.id());
      replica.close();
      if (checkpoint != null) {
        retainCopy(group, checkpoint, state);
        return;
      }
    }
    LOGGER.info("Node {} deletes its replica of partition {}", host.nodeId, group.id());
    deleteData(group.id());
  }

  /** The copy may vote later only if an operator's command has given it a recovery id. */
  private void retainCopy(Placement.Partition group, Checkpoint checkpoint, HardState state) {
    host.metadata.putHardState(
        group.id(), state.withRecovering(state.recovering() || state.restoreId() == 0));
    host.metadata.putRetainedCopy(group.id(), true);
    host.retainedCopies.put(group.id(), new RetainedCopy(host, group, checkpoint));
  }

  private void deleteData(int group) {
    PartitionLog log = host.logStore.getLog(group);
    HardState state = host.metadata.getHardState(group);
    if (Terms.getRecoveryId(state.term()) > 0 || !state.lostIds().isEmpty()) {
      // The group may not know this recovery, and a later replica on this node would start it.
      host.metadata.putHardState(group, HardState.LOST);
    } else {
      host.metadata.setRecovering(group, true);
    }
    if (log.getLastIndex() > 0) {
      log.reset(0, 0);
    }
    new RetainedJournal(host, group).clearMovedEntries();
    getStoreExecutor(group).execute(() -> host.environment.stateStore().deletePartition(group));
  }

  private Executor getStoreExecutor(int group) {
    return storeExecutors.computeIfAbsent(group, _ -> host.createSerialExecutor());
  }
}
