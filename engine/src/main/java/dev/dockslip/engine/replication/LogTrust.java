package dev.dockslip.engine.replication;

import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.HardState;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogStore;
import java.time.Instant;
import java.util.List;

/** Decides whether a node may vote with what its log holds, without recovering first. */
public final class LogTrust {
  private LogTrust() {}

  /**
   * Marks an empty store as that of a founding member of a new cluster. The caller flushes it.
   *
   * @throws IllegalStateException if the store is not empty
   */
  public static void bootstrap(LogStore logStore, int nodeId, Placement placement) {
    if (logStore.getCondition() != LogStore.Condition.EMPTY) {
      throw new IllegalStateException(
          "cannot bootstrap node %d: its log is %s, not EMPTY"
              .formatted(nodeId, logStore.getCondition()));
    }
    if (placement.version() == 0 || placement.findMember(nodeId) == null) {
      throw new IllegalArgumentException(
          "node %d is not a founding member of cluster %s"
              .formatted(nodeId, placement.clusterId()));
    }
    NodeMetadata metadata = new NodeMetadata(logStore);
    metadata.claimStore(placement.clusterId(), nodeId);
    metadata.putPlacement(placement);
    placement.listGroups(nodeId).forEach(group -> metadata.setRecovering(group.id(), false));
    logStore.markIntact();
  }

  /**
   * Lets the replicas in a copied store vote, which is needed when a majority of a partition's
   * replicas are copies. Nothing in a copy proves that it is the newest, so each group gets a new
   * recovery id, as in a {@link ForcedRecovery}. The caller flushes and reopens the store.
   */
  public static void trustStore(
      LogStore logStore, int nodeId, Placement configuredPlacement, Instant now) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    metadata.claimStore(configuredPlacement.clusterId(), nodeId);
    Placement placement = metadata.getPlacement(FormatVersions.MAX);
    if (placement == null) {
      throw new IllegalStateException("the log of node " + nodeId + " holds no placement");
    }
    clearCopiedLostIds(logStore, nodeId, placement);
    for (Placement.Partition group : listStoredGroups(logStore, nodeId, placement)) {
      startRecoveryTerm(metadata, group.id(), /* checkpointTerm= */ 0, now);
    }
    adoptFiles(logStore, placement, DataLossCause.NONE, now);
  }

  /**
   * If the log of a stopped node is a copy, stores that as a start would. What a command has
   * written is then not taken for a part of the backup.
   */
  static void recordCopy(LogStore logStore, int nodeId, Placement placement, Instant now) {
    if (logStore.getCondition() == LogStore.Condition.COPIED) {
      NodeMetadata metadata = new NodeMetadata(logStore);
      listStoredGroups(logStore, nodeId, placement)
          .forEach(group -> metadata.setRecovering(group.id(), true));
      adoptFiles(logStore, placement, DataLossCause.COPIED, now);
    }
  }

  private static void adoptFiles(
      LogStore logStore, Placement placement, DataLossCause cause, Instant now) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    // A boot number above those of all lost boots outdates the positions that peers remember.
    long bootNumber = BootHistory.createBootNumber(metadata.getBootStarts(), now.toEpochMilli());
    metadata.putBootStarts(List.of(new DiskPosition(bootNumber, 0, logStore.getWrittenPosition())));
    forgetPeerPositions(metadata, placement);
    metadata.putLossCause(cause);
    logStore.markIntact();
  }

  /** The nodes that were lost at the time of a backup may have received newer data since. */
  private static void clearCopiedLostIds(LogStore logStore, int nodeId, Placement placement) {
    if (logStore.getCondition() == LogStore.Condition.COPIED) {
      NodeMetadata metadata = new NodeMetadata(logStore);
      for (Placement.Partition group : listStoredGroups(logStore, nodeId, placement)) {
        HardState state = metadata.getHardState(group.id());
        if (!state.lostIds().isEmpty()) {
          metadata.putHardState(group.id(), state.withLostIds(List.of()));
        }
      }
    }
  }

  /** Lets the replica of {@code group} vote, in the first term of a new recovery id. */
  static void startRecoveryTerm(
      NodeMetadata metadata, int group, long checkpointTerm, Instant now) {
    HardState state = metadata.getHardState(group);
    long lastTerm = Math.max(state.term(), checkpointTerm);
    long term = RecoveryIds.createFirstTerm(lastTerm, now);
    metadata.putHardState(
        group,
        new HardState(
            term, 0, /* recovering= */ false, Terms.getRecoveryId(term), state.lostIds()));
  }

  /**
   * Records why a log is not intact, and sends every replica of a copied log into recovery. An
   * empty or corrupt log holds no hard states, which already means recovery.
   */
  static void applyLogCondition(HostContext host) {
    switch (host.logStore.getCondition()) {
      case INTACT -> {}
      case EMPTY -> host.metadata.putLossCause(DataLossCause.EMPTY);
      case CORRUPT -> host.metadata.putLossCause(DataLossCause.CORRUPT);
      case COPIED -> {
        host.metadata.putLossCause(DataLossCause.COPIED);
        clearCopiedLostIds(host.logStore, host.nodeId, host.placement);
        listStoredGroups(host.logStore, host.nodeId, host.placement)
            .forEach(group -> host.metadata.setRecovering(group.id(), true));
        forgetPeerPositions(host.metadata, host.placement);
      }
    }
    if (host.logStore.getCondition() != LogStore.Condition.INTACT) {
      host.bootHistory.restartAfter(DiskPosition.UNKNOWN);
    }
    host.logStore.markIntact();
  }

  /** Returns the groups of which the node has a replica or a {@link RetainedCopy}. */
  private static List<Placement.Partition> listStoredGroups(
      LogStore logStore, int nodeId, Placement placement) {
    return placement.listGroups().stream()
        .filter(
            group ->
                group.replicas().contains(nodeId) || logStore.getLog(group.id()).getLastIndex() > 0)
        .toList();
  }

  /** A backup's peer positions can predate a loss that the peer has since recovered from. */
  private static void forgetPeerPositions(NodeMetadata metadata, Placement placement) {
    placement
        .members()
        .forEach(member -> metadata.putPeerPosition(member.id(), DiskPosition.UNKNOWN));
  }
}
