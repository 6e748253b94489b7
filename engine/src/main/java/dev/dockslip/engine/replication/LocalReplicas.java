package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.PartitionLog;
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
 * <p>A deleted replica keeps its term and is marked as recovering, and so is every replica that is
 * created later. If the node gets the same group again, it therefore votes only after it has caught
 * up, whatever an interrupted deletion has left of the log and the rows.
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
      if (group.replicas().contains(host.nodeId)) {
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
        deleteReplica(group.id());
      } else if (replica != null) {
        replica.setAssignment(assignment);
      }
    }
    for (Placement.Partition group : host.placement.listGroups(host.nodeId)) {
      if (!host.replicas.containsKey(group.id()) && !openings.containsKey(group.id())) {
        openNewReplica(group.id());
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
    host.metadata.setRecovering(group, true);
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

  private void deleteReplica(int group) {
    LOGGER.info("Node {} deletes its replica of partition {}", host.nodeId, group);
    openings.remove(group);
    PartitionReplica replica = host.replicas.remove(group);
    if (replica != null) {
      replica.close();
    }
    deleteData(group);
  }

  private void deleteData(int group) {
    PartitionLog log = host.logStore.getLog(group);
    host.metadata.setRecovering(group, true);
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
