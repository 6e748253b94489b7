package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.control.SplitSettings;
import dev.dockslip.storage.log.WriteAheadLog;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The shape and timing of a simulated cluster.
 *
 * @param nodeCount the founding nodes
 * @param joiningNodeCount further nodes, which join through a seed
 * @param partitionIds the ids of the partitions, in the order of their hash ranges
 * @param maxDiskLatencyMillis the upper bound of one write, fsync or background task
 * @param snapshotChunkBytes the upper bound of a snapshot chunk, so that small states need many
 */
public record ClusterConfiguration(
    int nodeCount,
    int joiningNodeCount,
    ClusterSettings clusterSettings,
    int replicaCount,
    List<Integer> partitionIds,
    NodeSettings nodeSettings,
    WriteAheadLog.Settings logSettings,
    SimulatedNetwork.Settings networkSettings,
    SimulatedWorkerScheduler.Settings workerSettings,
    double maxDiskLatencyMillis,
    int snapshotChunkBytes) {
  /** Returns a fast cluster with three replicas, default limits and a small log. */
  public static ClusterConfiguration createDefault(int nodeCount, int partitionCount) {
    return createDefault(nodeCount, IntStream.range(0, partitionCount).boxed().toList());
  }

  public static ClusterConfiguration createDefault(int nodeCount, List<Integer> partitionIds) {
    return new ClusterConfiguration(
        nodeCount,
        0,
        ClusterSettings.DEFAULT,
        3,
        partitionIds,
        NodeSettings.DEFAULT,
        new WriteAheadLog.Settings(64 << 10, 1 << 20, 256 << 10),
        SimulatedNetwork.Settings.DEFAULT,
        SimulatedWorkerScheduler.Settings.DEFAULT,
        1,
        64 << 10);
  }

  public ClusterConfiguration withNodeSettings(NodeSettings settings) {
    return new ClusterConfiguration(
        nodeCount,
        joiningNodeCount,
        clusterSettings,
        replicaCount,
        partitionIds,
        settings,
        logSettings,
        networkSettings,
        workerSettings,
        maxDiskLatencyMillis,
        snapshotChunkBytes);
  }

  public ClusterConfiguration withLogSettings(WriteAheadLog.Settings settings) {
    return new ClusterConfiguration(
        nodeCount,
        joiningNodeCount,
        clusterSettings,
        replicaCount,
        partitionIds,
        nodeSettings,
        settings,
        networkSettings,
        workerSettings,
        maxDiskLatencyMillis,
        snapshotChunkBytes);
  }

  public ClusterConfiguration withSplits(SplitSettings settings) {
    return new ClusterConfiguration(
        nodeCount,
        joiningNodeCount,
        clusterSettings.withSplits(settings),
        replicaCount,
        partitionIds,
        nodeSettings,
        logSettings,
        networkSettings,
        workerSettings,
        maxDiskLatencyMillis,
        snapshotChunkBytes);
  }

  public ClusterConfiguration withJoiningNodes(int count) {
    return new ClusterConfiguration(
        nodeCount,
        count,
        clusterSettings,
        replicaCount,
        partitionIds,
        nodeSettings,
        logSettings,
        networkSettings,
        workerSettings,
        maxDiskLatencyMillis,
        snapshotChunkBytes);
  }

  /** Returns this configuration with other founding nodes, and none that joins. */
  public ClusterConfiguration withFoundingNodes(int count, int newReplicaCount) {
    return new ClusterConfiguration(
        count,
        0,
        clusterSettings,
        newReplicaCount,
        partitionIds,
        nodeSettings,
        logSettings,
        networkSettings,
        workerSettings,
        maxDiskLatencyMillis,
        snapshotChunkBytes);
  }

  /** Returns how many nodes may have a wrong clock, or a damaged disk, at the same time. */
  public int getMinoritySize() {
    return (replicaCount - 1) / 2;
  }
}
