package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.LogStore;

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
    new NodeMetadata(logStore).putPlacement(placement);
    trustStore(logStore, nodeId, placement);
  }

  /**
   * Records an operator's statement that the store holds everything this node ever wrote, so that
   * it votes without recovery. This is needed when a majority of a partition's replicas were moved
   * to new disks. If the statement is false, committed entries can be lost. The caller flushes and
   * reopens the store.
   */
  public static void trustStore(LogStore logStore, int nodeId, Placement configuredPlacement) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    metadata.claimStore(configuredPlacement.clusterId(), nodeId);
    Placement placement = metadata.getPlacement();
    if (placement == null) {
      throw new IllegalStateException("the log of node " + nodeId + " holds no placement");
    }
    for (Placement.Partition group : placement.listGroups(nodeId)) {
      // A joining replica's log may still be incomplete.
      if (!group.joining().contains(nodeId)) {
        metadata.setRecovering(group.id(), false);
      }
    }
    logStore.markIntact();
  }

  /**
   * Sends every replica of a copied log into recovery. An empty or corrupt log holds no hard
   * states, which already means recovery.
   */
  static void distrustIfCopied(HostContext host) {
    if (host.logStore.getCondition() == LogStore.Condition.COPIED) {
      host.placement
          .listGroups(host.nodeId)
          .forEach(group -> host.metadata.setRecovering(group.id(), true));
      // A backup's peer positions can predate a loss that the peer has since recovered from.
      host.placement
          .members()
          .forEach(member -> host.metadata.putPeerPosition(member.id(), DiskPosition.UNKNOWN));
    }
    host.logStore.markIntact();
  }
}
