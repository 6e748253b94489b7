package dev.dockslip.engine;

import dev.dockslip.engine.call.PermitNetwork;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.PermitMessage;
import java.util.List;

/** Connects the rate limits to a node's partitions and peers. */
record NodePermitNetwork(LocalPartitions partitions, ReplicationHost replication)
    implements PermitNetwork {
  @Override
  public List<Integer> listIssuerCandidates(String service) {
    return partitions.getPlacement().findFoundingPartition(service).replicas();
  }

  @Override
  public long getLeaseTerm(String service) {
    Placement current = partitions.getPlacement();
    Partition partition =
        current.partitions().isEmpty()
            ? null
            : partitions.findPartition(current.findFoundingPartition(service).id());
    return partition == null ? 0 : partition.getLeaseTerm();
  }

  @Override
  public void sendMessage(int nodeId, PermitMessage message) {
    replication.sendToNode(nodeId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message)));
  }
}
