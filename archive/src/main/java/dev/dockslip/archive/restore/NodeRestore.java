package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.replication.RestoredLog;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.StateStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Writes one founding node of a restored cluster: first its rows, and then its log. */
public final class NodeRestore {
  private final RestorePlan plan;
  private final Archive source;
  private final Archive destination;
  private final int nodeId;
  private final Placement placement;
  private final Map<Integer, Checkpoint> checkpoints = new TreeMap<>();

  /**
   * Checks that the node can be restored by {@code plan}.
   *
   * @param destination the archive that holds {@code plan}
   * @param configured the founding placement of the node's configuration
   * @param formatVersion see {@link RestorePlan#createPlacement}
   */
  public NodeRestore(
      RestorePlan plan,
      Archive source,
      Archive destination,
      int nodeId,
      Placement configured,
      int formatVersion)
      throws IOException {
    this.plan = plan;
    this.source = source;
    this.destination = destination;
    this.nodeId = nodeId;
    var _ = plan.requireErasures();
    placement = plan.createPlacement(configured, formatVersion);
    String timeline = Timeline.formatId(plan.timelineId());
    long lastTimelineId = destination.findLastUsedTimelineId();
    if (lastTimelineId > plan.timelineId()) {
      throw new ArchiveException(
          "plan %s is superseded by %s".formatted(timeline, Timeline.formatId(lastTimelineId)));
    }
    for (PartitionPlan partition : listLocalPartitions()) {
      // The node would vote without what it may have promised since.
      if (destination.findLastStream(plan.timelineId(), partition.partition()) != null) {
        throw new ArchiveException(
            "partition %d has already run in timeline %s. Start node %d with an empty directory instead; it copies its partitions from the other nodes"
                .formatted(partition.partition(), timeline, nodeId));
      }
    }
  }

  /**
   * Writes the rows of the node's partitions to the empty {@code stateStore}.
   *
   * @param partitionExecutor runs one long task per partition
   * @param readExecutor runs the requests that those wait for
   * @param maxDirtyBytes half of the memory for one partition's rows
   */
  public void restoreRows(
      StateStore stateStore, Executor partitionExecutor, Executor readExecutor, long maxDirtyBytes)
      throws IOException {
    Map<Integer, CompletableFuture<Checkpoint>> results = new TreeMap<>();
    for (PartitionPlan partition : listLocalPartitions()) {
      PartitionRestore restore =
          new PartitionRestore(
              plan, partition, placement, source, destination, readExecutor, maxDirtyBytes);
      results.put(
          partition.partition(),
          ReadAhead.startTask(() -> restore.restoreRows(stateStore), partitionExecutor));
    }
    for (Map.Entry<Integer, CompletableFuture<Checkpoint>> result : results.entrySet()) {
      checkpoints.put(result.getKey(), ReadAhead.awaitResult(result.getValue()));
    }
  }

  /** Makes the empty {@code logStore} that of a voter with those rows. The caller flushes it. */
  public void writeLog(LogStore logStore) {
    RestoredLog.bootstrap(logStore, nodeId, placement, checkpoints);
  }

  private List<PartitionPlan> listLocalPartitions() {
    return plan.partitions().stream()
        .filter(partition -> placement.getGroup(partition.partition()).replicas().contains(nodeId))
        .toList();
  }
}
