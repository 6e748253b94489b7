package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.log.LogStore;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** What the partitions and peer links of one node share. */
final class HostContext {
  final int nodeId;
  final Placement placement;
  final ReplicationHost.Environment environment;
  final LogStore logStore;
  final HostLoop loop;
  final PeerConnections connections;
  final NodeMetadata metadata;
  final BootHistory bootHistory;
  final ClockEstimator clockEstimator = new ClockEstimator();
  final Map<Integer, PartitionReplica> replicas = new LinkedHashMap<>();
  final Map<Integer, OutboundLink> outboundLinks = new LinkedHashMap<>();

  private final ArrayDeque<PartitionReplica> changedReplicas = new ArrayDeque<>();
  private final ArrayDeque<OutboundLink> changedLinks = new ArrayDeque<>();
  private boolean isFlushScheduled;

  HostContext(
      int nodeId,
      Placement placement,
      ReplicationHost.Environment environment,
      PeerConnections.Acceptor acceptor) {
    this.nodeId = nodeId;
    this.placement = placement;
    this.environment = environment;
    this.logStore = environment.logStore();
    this.loop = new HostLoop(environment, this::closeConnections);
    this.connections = new PeerConnections(loop, environment.network(), acceptor);
    this.metadata = new NodeMetadata(logStore);
    long startPosition = logStore.getWrittenPosition();
    metadata.claimStore(placement.clusterId(), nodeId);
    this.bootHistory = new BootHistory(metadata, environment.random().nextLong(), startPosition);
  }

  OutboundLink getOutboundLink(int peerId) {
    OutboundLink link = outboundLinks.get(peerId);
    if (link == null) {
      throw new IllegalArgumentException("node " + peerId + " is not a peer of node " + nodeId);
    }
    return link;
  }

  /** Returns the replica that a message from {@code senderId} addresses. */
  PartitionReplica getSharedReplica(int partition, int senderId) {
    PartitionReplica replica = replicas.get(partition);
    if (replica == null || !replica.isReplicatedOn(senderId)) {
      throw new MalformedDataException(
          "nodes %d and %d do not both replicate partition %d"
              .formatted(senderId, nodeId, partition));
    }
    return replica;
  }

  List<PartitionReplica> getSharedReplicas(int peerId) {
    return replicas.values().stream().filter(replica -> replica.isReplicatedOn(peerId)).toList();
  }

  Hello createHello(int peerId) {
    return new Hello(placement.clusterId(), nodeId, peerId, bootHistory.getCurrentBoot().bootId());
  }

  /** Returns an executor for blocking work. An exception of a task stops the node. */
  Executor createSerialExecutor() {
    return new SerialExecutor(
        environment.backgroundExecutor(), cause -> loop.execute(() -> loop.fail(cause)));
  }

  void scheduleFlush(PartitionReplica replica) {
    changedReplicas.addLast(replica);
    scheduleFlush();
  }

  void scheduleFlush(OutboundLink link) {
    changedLinks.addLast(link);
    scheduleFlush();
  }

  /**
   * Flushes after the tasks that are already queued on the loop. They share one frame per peer and
   * one fsync, so batches grow with the load and an idle node adds no delay.
   */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    for (int count = changedReplicas.size(); count > 0 && !loop.isStopped(); count--) {
      changedReplicas.removeFirst().flush();
    }
    while (!changedLinks.isEmpty()) {
      changedLinks.removeFirst().flush();
    }
    isFlushScheduled = false;
    if (!changedReplicas.isEmpty()) {
      scheduleFlush();
    }
    if (!loop.isStopped()) {
      logStore.flush();
    }
  }

  private void closeConnections() {
    connections.closeAll();
  }
}
