package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage.CopyLineage;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers the splits that belong to each local copy. A later timeline's placement may lack them,
 * or use their ids for other children, and a recovery from the copy needs them again.
 */
final class CopyLineages {
  private CopyLineages() {}

  /** Stores the lineages of the current placement, before that of a later timeline replaces it. */
  static void saveLineages(HostContext host) {
    Map<Integer, CopyLineage> lineagesById = new TreeMap<>();
    listDivergedLineages(host).forEach(kept -> lineagesById.put(kept.partition().id(), kept));
    for (Placement.Partition partition : host.placement.partitions()) {
      if (!hasDivergedCopy(host, partition.id())
          && (partition.replicas().contains(host.nodeId)
              || host.retainedCopies.containsKey(partition.id()))) {
        List<Placement.Partition> subtree = host.placement.listSubtree(partition);
        lineagesById.put(
            partition.id(), new CopyLineage(partition, subtree.subList(1, subtree.size())));
      }
    }
    host.metadata.putCopyLineages(List.copyOf(lineagesById.values()));
  }

  /** Returns the lineages for the poll of a recovery. */
  static List<CopyLineage> listReportedLineages(HostContext host) {
    return host.placement.formatVersion() >= CopyLineage.FORMAT_VERSION
        ? listDivergedLineages(host)
        : List.of();
  }

  /** Returns the ids of the children that were on this node, and that the placement lacks. */
  static List<Integer> listLostChildIds(HostContext host) {
    return host.metadata.getCopyLineages().stream()
        .map(lineage -> lineage.partition().id())
        .filter(id -> host.placement.findPartitionById(id) == null)
        .toList();
  }

  private static List<CopyLineage> listDivergedLineages(HostContext host) {
    return host.metadata.getCopyLineages().stream()
        .filter(lineage -> hasDivergedCopy(host, lineage.partition().id()))
        .toList();
  }

  private static boolean hasDivergedCopy(HostContext host, int groupId) {
    RetainedCopy copy = host.retainedCopies.get(groupId);
    return copy != null && copy.hasDiverged();
  }
}
