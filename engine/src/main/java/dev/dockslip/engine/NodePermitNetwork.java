package dev.dockslip.engine;

import dev.dockslip.engine.call.PermitNetwork;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.PermitMessage;
import java.util.List;
import java.util.stream.Stream;

/** Connects the rate limits to a node's partitions and peers. */
record NodePermitNetwork(int localNodeId, LocalPartitions partitions, ReplicationHost replication)
    implements PermitNetwork {
  private static final int LOAN_FORMAT_VERSION = 5;

  @Override
  public List<Integer> listIssuerCandidates(String service) {
    List<Integer> replicas = partitions.getPlacement().findFoundingPartition(service).replicas();
    return Stream.concat(Stream.of(localNodeId), replicas.stream()).distinct().toList();
  }

  @Override
  public long getLeaseTerm(String service) {
    Placement current = partitions.getPlacement();
    return current.partitions().isEmpty()
        ? 0
        : getPartitionLeaseTerm(current.findFoundingPartition(service).id());
  }

  @Override
  public long getPartitionLeaseTerm(int partitionId) {
    Partition partition = partitions.findPartition(partitionId);
    return partition == null ? 0 : partition.getLeaseTerm();
  }

  @Override
  public boolean supportsLoans() {
    Placement current = partitions.getPlacement();
    return current.formatVersion() >= LOAN_FORMAT_VERSION && !current.partitions().isEmpty();
  }

  @Override
  public List<Integer> listSharePartitions(String service) {
    if (!supportsLoans()) {
      return List.of();
    }
    Placement current = partitions.getPlacement();
    return Stream.concat(
            Stream.of(current.findFoundingPartition(service).id()),
            current.listFoundingPartitions().stream().map(Placement.Partition::id).sorted())
        .distinct()
        .toList();
  }

  @Override
  public List<Integer> listMemberIds() {
    Placement current = partitions.getPlacement();
    return supportsLoans()
        ? current.members().stream()
            .map(Placement.Member::id)
            .filter(id -> !current.isRemoved(id))
            .toList()
        : List.of();
  }

  @Override
  public void sendMessage(int nodeId, PermitMessage message) {
    replication.sendToNode(nodeId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message)));
  }
}
