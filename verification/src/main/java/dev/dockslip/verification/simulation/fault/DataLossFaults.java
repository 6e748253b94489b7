package dev.dockslip.verification.simulation.fault;

import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.raft.Health;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.verification.simulation.disk.SimulatedDisk;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Faults that destroy durable data. They stay within the fault model: fewer than a majority of the
 * replicas are damaged at once, and a rollback that the disk hides was witnessed by every peer.
 * Each method returns the action that restarts the node, or null if the model forbids the fault.
 */
final class DataLossFaults {
  /** Peers save each other's durable position once a second, and those saves advance it. */
  private static final Duration WITNESS_PERIOD = Duration.ofMillis(2_500);

  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(10);

  private static final int NO_PROCESS = 0;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Set<SimulatedNode> damagedNodes = new HashSet<>();
  private final Map<SimulatedNode, NodeStorage> backups = new HashMap<>();
  private final Map<SimulatedNode, NodeStorage> witnessedSnapshots = new HashMap<>();

  DataLossFaults(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    for (SimulatedNode node : cluster.getNodes()) {
      simulator.schedule(
          simulator.drawNanos(10, 3_000), () -> backups.put(node, node.getStorage().copyFiles()));
    }
  }

  /** Schedules disk snapshots, and returns the time before which no fault may hide them. */
  long prepareRollback() {
    long delayNanos = simulator.drawNanos(10, 1_500);
    simulator.schedule(
        delayNanos,
        () ->
            cluster
                .getNodes()
                .forEach(node -> witnessedSnapshots.put(node, node.getStorage().takeSnapshot())));
    return simulator.getNowNanos() + delayNanos + WITNESS_PERIOD.toNanos();
  }

  @Nullable Runnable corruptLog(SimulatedNode node) {
    return damageNode(
        node,
        () -> {
          SimulatedDisk disk = node.getStorage().logDisk();
          if (simulator.drawChance(0.3) && !disk.listFiles().isEmpty()) {
            disk.loseFile(simulator.drawElement(disk.listFiles()));
          } else {
            disk.corruptRandomByte();
          }
        });
  }

  @Nullable Runnable emptyDisk(SimulatedNode node) {
    return damageNode(node, () -> node.replaceStorage(NodeStorage.createEmpty(simulator)));
  }

  @Nullable Runnable emptyStateStore(SimulatedNode node) {
    return damageNode(
        node,
        () ->
            node.replaceStorage(
                new NodeStorage(node.getStorage().logDisk(), new InMemoryStateStore())));
  }

  @Nullable Runnable restoreBackup(SimulatedNode node) {
    NodeStorage backup = backups.get(node);
    return backup == null ? null : restoreStorage(node, backup.copyFiles());
  }

  @Nullable Runnable rollBackDisk(SimulatedNode node) {
    NodeStorage snapshot = witnessedSnapshots.get(node);
    return snapshot == null || !damagedNodes.isEmpty() ? null : restoreStorage(node, snapshot);
  }

  /**
   * A restored node forgets what it witnessed. An empty one saves that again before it recovers.
   */
  private @Nullable Runnable restoreStorage(SimulatedNode node, NodeStorage storage) {
    return damageNode(
        node,
        () -> {
          witnessedSnapshots.clear();
          node.replaceStorage(storage);
        });
  }

  private @Nullable Runnable damageNode(SimulatedNode node, Runnable damage) {
    if (damagedNodes.contains(node)
        || damagedNodes.size() >= cluster.getConfiguration().getMinoritySize()) {
      return null;
    }
    damagedNodes.add(node);

    node.losePower();
    damage.run();
    pollRecovery(node, NO_PROCESS);
    return node::start;
  }

  /**
   * A node counts as damaged until one of its processes is seen to start and finish a recovery. A
   * recovery under an outdated placement does not count, because it can omit lost replicas.
   *
   * @param recoveringProcess the start count at which the node was last seen recovering
   */
  private void pollRecovery(SimulatedNode node, int recoveringProcess) {
    if (node.getStartCount() == recoveringProcess
        && node.isRunning()
        && !node.isRecovering()
        && !node.hasPlacementRegressed()) {
      damagedNodes.remove(node);
      simulator.incrementCounter("storage.recoveries_completed");
    } else {
      int process = hasNoticedDamage(node) ? node.getStartCount() : recoveringProcess;
      simulator.schedule(RECOVERY_POLL_INTERVAL.toNanos(), () -> pollRecovery(node, process));
    }
  }

  /** A node that only opens the replica of a split's child has not detected its rollback yet. */
  private static boolean hasNoticedDamage(SimulatedNode node) {
    List<PartitionStatus> replicas = node.getStatus();
    return node.isRecovering()
        && (replicas.isEmpty()
            || replicas.stream().anyMatch(replica -> replica.health() == Health.RECOVERING));
  }
}
