package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.Checkpoint;
import java.util.List;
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
    int recoveryId = Placement.getRecoveryId(placement.timelineId());
    long term = Terms.getFirstTerm(recoveryId);
    NodeMetadata metadata = new NodeMetadata(logStore);
    // A node of the old cluster that starts again remembers boots of this node id. A higher boot
    // number keeps them from counting as evidence of a rollback.
    long bootNumber = RecoveryIds.getRecoveryTime(recoveryId).toEpochMilli();
    metadata.putBootStarts(List.of(new DiskPosition(bootNumber, 0, logStore.getWrittenPosition())));
    for (Placement.Partition group : placement.listGroups(nodeId)) {
      metadata.putHardState(group.id(), new HardState(term, 0, /* recovering= */ false));
    }
    checkpoints.forEach(
        (partition, checkpoint) ->
            logStore.getLog(partition).reset(checkpoint.index(), checkpoint.term()));
  }
}
