package dev.dockslip.engine.replication;

import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.LogStore;
import java.time.Instant;
import java.util.List;
import java.util.UUID;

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
    metadata.markFoundedAfterFormat4();
    metadata.putPlacement(placement);
    placement.listGroups(nodeId).forEach(group -> metadata.setRecovering(group.id(), false));
    logStore.markIntact();
  }

  /**
   * Marks the store of a stopped node as a copy, after a restore that the store cannot detect. Its
   * replicas then vote only after they have caught up, or after a recovery. The caller flushes it.
   */
  public static void markRestored(LogStore logStore, int nodeId, UUID clusterId, Instant now) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    metadata.claimStore(clusterId, nodeId);
    Placement placement = metadata.getPlacement(FormatVersions.MAX);
    if (placement == null) {
      throw new IllegalStateException("the log of node " + nodeId + " holds no placement");
    }
    recordCopy(metadata, placement, nodeId);
    // A boot number above those of all lost boots outdates the positions that peers remember.
    long bootNumber = BootHistory.createBootNumber(metadata.getBootStarts(), now.toEpochMilli());
    metadata.putBootStarts(List.of(new DiskPosition(bootNumber, 0, logStore.getWrittenPosition())));
    logStore.markIntact();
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
      case COPIED -> recordCopy(host.metadata, host.placement, host.nodeId);
    }
    if (host.logStore.getCondition() != LogStore.Condition.INTACT) {
      host.bootHistory.restartAfter(DiskPosition.UNKNOWN);
    }
    host.logStore.markIntact();
  }

  private static void recordCopy(NodeMetadata metadata, Placement placement, int nodeId) {
    metadata.putLossCause(DataLossCause.COPIED);
    placement.listGroups(nodeId).forEach(group -> metadata.setRecovering(group.id(), true));
    // A backup's peer positions can predate a loss that the peer has since recovered from.
    placement
        .members()
        .forEach(member -> metadata.putPeerPosition(member.id(), DiskPosition.UNKNOWN));
  }
}
