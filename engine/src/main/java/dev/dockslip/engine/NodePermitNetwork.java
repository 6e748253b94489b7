package dev.dockslip.engine;

import dev.dockslip.engine.call.PermitNetwork;
import dev.dockslip.engine.partition.Partition;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.PermitMessage;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the rate limits to a node's partitions and peers. */
record NodePermitNetwork(
    Supplier<Placement> placement,
    IntFunction<@Nullable Partition> localPartitions,
    ReplicationHost replication)
    implements PermitNetwork {
  @Override
  public List<Integer> listIssuerCandidates(String service) {
    return placement.get().findPartition(service).replicas();
  }

  @Override
  public long getLeaseTerm(String service) {
    Placement current = placement.get();
    Partition partition =
        current.partitions().isEmpty()
            ? null
            : localPartitions.apply(current.findPartition(service).id());
    return partition == null ? 0 : partition.getLeaseTerm();
  }

  @Override
  public void sendMessage(int nodeId, PermitMessage message) {
    replication.sendToNode(nodeId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message)));
  }
}
