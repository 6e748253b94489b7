package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.Checkpoint;
import java.util.Map;

/** The log of a node that founds a timeline from an archive. */
public final class RestoredLog {
  private RestoredLog() {}

  /**
   * Like {@link LogTrust#bootstrap}, for groups that start in the first term of the timeline's
   * recovery id. All replicas of a partition have the same rows, so its first election is ordinary.
   *
   * @param checkpoints that of each local partition's rows
   */
  public static void bootstrap(
      LogStore logStore, int nodeId, Placement placement, Map<Integer, Checkpoint> checkpoints) {
    LogTrust.bootstrap(logStore, nodeId, placement);
    long term = Terms.getFirstTerm(Placement.getRecoveryId(placement.timelineId()));
    NodeMetadata metadata = new NodeMetadata(logStore);
    for (Placement.Partition group : placement.listGroups(nodeId)) {
      metadata.putHardState(group.id(), new HardState(term, 0, /* recovering= */ false));
    }
    checkpoints.forEach(
        (partition, checkpoint) ->
            logStore.getLog(partition).reset(checkpoint.index(), checkpoint.term()));
  }
}
