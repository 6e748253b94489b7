package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.SnapshotOffer;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.raft.Health;
import dev.dockslip.raft.Timeouts;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.StateStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft groups of one node over its log store and its connections to peers.
 *
 * <p>Create the host, add each partition that the placement assigns to the node, and start it. All
 * of this, and every other method, runs on the event loop.
 *
 * <p>A replica whose disk is empty, corrupt, copied or rolled back does not vote until it has
 * recovered, which needs a majority of intact replicas. A rollback that the log store cannot see is
 * detected on connecting to a peer that has seen a later position. It goes unnoticed only if the
 * node first forms a majority with peers that have not, which takes a second fault.
 */
public final class ReplicationHost {
  /** The size limit of a command or node message. A frame has room for one, besides a batch. */
  public static final int MAX_PAYLOAD_BYTES = 24 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationHost.class);

  /** One second. These writes also reveal a stalled disk while no entries are appended. */
  private static final int PEER_POSITION_SAVE_INTERVAL_TICKS = 20;

  private static final int RECOVERY_WARNING_INTERVAL_TICKS = 600;

  /**
   * What the host runs on.
   *
   * @param wallClockNanos nanoseconds since the Unix epoch
   * @param random seeded differently on every start
   * @param backgroundExecutor runs the blocking reads and writes of snapshots
   * @param fatalErrorHandler told once that the host has stopped after a storage failure or a
   *     broken invariant
   */
  public record Environment(
      EventLoop eventLoop,
      Network network,
      LongSupplier wallClockNanos,
      RandomGenerator random,
      LogStore logStore,
      StateStore stateStore,
      Executor backgroundExecutor,
      Consumer<Throwable> fatalErrorHandler) {}

  private final HostContext host;
  private final DiskMonitor diskMonitor;
  private final Map<Integer, InboundLink> inboundLinks = new LinkedHashMap<>();
  private BiConsumer<Integer, byte[]> nodeMessageHandler = (_, _) -> {};
  private boolean isStarted;
  private long tickCount;

  /**
   * Takes over the log store.
   *
   * @throws IllegalStateException if the store belongs to another node or cluster
   */
  public ReplicationHost(int nodeId, Placement placement, Environment environment) {
    List<Placement.Partition> partitions = findLocalPartitions(nodeId, placement);
    LogStore logStore = environment.logStore();
    logStore.setListener(new LogListener());
    host = new HostContext(nodeId, placement, environment, this::acceptConnection);
    diskMonitor = new DiskMonitor(logStore);
    // An empty or corrupt store holds no hard states, which already means recovery.
    if (logStore.getCondition() == LogStore.Condition.COPIED) {
      setRecovering(host.metadata, partitions, true);
    }
    logStore.markIntact();
    for (Placement.Member member : placement.members()) {
      int peerId = member.id();
      if (peerId != nodeId) {
        host.outboundLinks.put(peerId, new OutboundLink(host, member));
        inboundLinks.put(
            peerId,
            new InboundLink(host, peerId, message -> nodeMessageHandler.accept(peerId, message)));
      }
    }
  }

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
    trustStore(logStore, nodeId, placement);
  }

  /**
   * Records an operator's statement that the store holds everything this node ever wrote, so that
   * it votes without recovery. This is needed when a majority of a partition's replicas were moved
   * to new disks. If the statement is false, committed entries can be lost. The caller flushes and
   * reopens the store.
   */
  public static void trustStore(LogStore logStore, int nodeId, Placement placement) {
    NodeMetadata metadata = new NodeMetadata(logStore);
    List<Placement.Partition> partitions = findLocalPartitions(nodeId, placement);
    metadata.claimStore(placement.clusterId(), nodeId);
    setRecovering(metadata, partitions, false);
    logStore.markIntact();
  }

  /** Opens a local partition's state, which blocks, and creates its listener. */
  public void addPartition(int partition, Function<Replica, ReplicaListener> listenerFactory) {
    Placement.Partition assignment = host.placement.findPartitionById(partition);
    if (assignment == null || !assignment.replicas().contains(host.nodeId)) {
      throw new IllegalArgumentException(
          "partition %d has no replica on node %d".formatted(partition, host.nodeId));
    }
    if (isStarted || host.replicas.containsKey(partition)) {
      throw new IllegalStateException(
          "partition " + partition + " must be added once, before start");
    }
    host.replicas.put(partition, new PartitionReplica(host, assignment, listenerFactory));
  }

  /** Passes each listener its store, connects to the peers and starts the heartbeats. */
  public void start() {
    isStarted = true;
    host.replicas.values().forEach(PartitionReplica::announceStore);
    host.outboundLinks.values().forEach(OutboundLink::start);
    host.loop.execute(this::tick);
  }

  /** Returns the listener for accepted peer connections. */
  public ConnectionListener getPeerListener() {
    return host.connections;
  }

  /**
   * Sends {@code message} to any member, including this node. Messages arrive in order, but are
   * dropped while the connection is down or backed up.
   */
  public void sendToNode(int nodeId, byte[] message) {
    checkPayloadSize("message", message);
    if (nodeId == host.nodeId) {
      host.loop.execute(() -> nodeMessageHandler.accept(nodeId, message));
    } else {
      host.getOutboundLink(nodeId).sendApplicationMessage(message);
    }
  }

  /**
   * Sets the handler that receives each message of {@link #sendToNode} with its sender's id. A
   * {@link MalformedDataException} from it closes the sender's connection.
   */
  public void setNodeMessageHandler(BiConsumer<Integer, byte[]> handler) {
    nodeMessageHandler = handler;
  }

  /**
   * If this node leads {@code partition}, starts to hand it over to the replica on {@code nodeId}.
   */
  public void transferLeadership(int partition, int nodeId) {
    PartitionReplica replica = host.replicas.get(partition);
    if (replica != null) {
      replica.transferLeadership(nodeId);
    }
  }

  /** Returns the status of each local partition. */
  public List<PartitionStatus> getStatus() {
    return host.replicas.values().stream().map(PartitionReplica::getStatus).toList();
  }

  /** Returns whether any local replica is a non-voter that recovers from the loss of its disk. */
  public boolean isRecovering() {
    return host.replicas.values().stream().anyMatch(PartitionReplica::isRecovering);
  }

  /** Closes the connections and stops calling listeners. The caller closes the stores. */
  public void close() {
    host.loop.stop();
  }

  /** Renders a frame of a peer connection, for traces. */
  public static String formatPeerFrame(byte[] frame) {
    return PeerMessage.decodeFrame(frame).toString();
  }

  static void checkPayloadSize(String name, byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "%s has %d bytes, above the limit of %d"
              .formatted(name, payload.length, MAX_PAYLOAD_BYTES));
    }
  }

  private static List<Placement.Partition> findLocalPartitions(int nodeId, Placement placement) {
    if (placement.findMember(nodeId) == null) {
      throw new IllegalArgumentException(
          "node %d is not a member of cluster %s".formatted(nodeId, placement.clusterId()));
    }
    return placement.partitions().stream()
        .filter(partition -> partition.replicas().contains(nodeId))
        .toList();
  }

  private static void setRecovering(
      NodeMetadata metadata, List<Placement.Partition> partitions, boolean isRecovering) {
    for (Placement.Partition partition : partitions) {
      metadata.putHardState(
          partition.id(), metadata.getHardState(partition.id()).withRecovering(isRecovering));
    }
  }

  private void tick() {
    host.loop.schedule(Timeouts.TICK, this::tick);
    long now = host.loop.getNanoTime();
    long wallClockNanos = host.environment.wallClockNanos().getAsLong();
    host.clockEstimator.addSample(host.nodeId, now, wallClockNanos, host.loop.getNanoTime());
    diskMonitor.tick();
    boolean isDiskStalled = diskMonitor.isStalled();
    host.outboundLinks.values().forEach(OutboundLink::tick);
    for (PartitionReplica replica : host.replicas.values()) {
      replica.tick(host.loop.getNanoTime(), isDiskStalled);
    }
    if (tickCount % PEER_POSITION_SAVE_INTERVAL_TICKS == 0) {
      inboundLinks.values().forEach(InboundLink::savePeerPosition);
    }
    if (tickCount % RECOVERY_WARNING_INTERVAL_TICKS == 0 && isRecovering()) {
      LOGGER.warn(
          "Node {} may have lost data and does not vote in partitions {}. Recovery needs every other replica to be reachable, and a majority of the replicas to be intact",
          host.nodeId,
          getStatus().stream()
              .filter(status -> status.health() == Health.RECOVERING)
              .map(PartitionStatus::partition)
              .toList());
    }
    tickCount++;
    host.scheduleFlush();
  }

  private PeerConnections.@Nullable Handler acceptConnection(
      Connection connection, List<PeerMessage> messages) {
    if (!(messages.getFirst() instanceof Hello hello)) {
      throw messages.getFirst().createUnexpectedError();
    }
    InboundLink link = inboundLinks.get(hello.senderId());
    if (link == null
        || hello.receiverId() != host.nodeId
        || !hello.clusterId().equals(host.placement.clusterId())) {
      throw new MalformedDataException(
          "node %d of cluster %s expected node %d, but reached node %d of cluster %s, whose peers are %s"
              .formatted(
                  hello.senderId(),
                  hello.clusterId(),
                  hello.receiverId(),
                  host.nodeId,
                  host.placement.clusterId(),
                  inboundLinks.keySet()));
    }
    if (!isStarted) {
      return null;
    }
    if (messages.getLast() instanceof SnapshotOffer offer) {
      return host.getSharedReplica(offer.partition(), hello.senderId())
          .acceptSnapshot(connection, offer);
    }
    link.attach(connection, hello.bootId());
    return link;
  }

  private final class LogListener implements LogStore.Listener {
    @Override
    public void onDurable(long position) {
      host.loop.runGuarded(
          () -> {
            long now = host.loop.getNanoTime();
            host.outboundLinks.values().forEach(OutboundLink::onDurable);
            for (PartitionReplica replica : host.replicas.values()) {
              replica.onDurable(now, position);
            }
          });
    }

    @Override
    public void onCheckpointNeeded(int partition, long index) {
      host.loop.execute(
          () -> {
            PartitionReplica replica = host.replicas.get(partition);
            if (isStarted && replica != null) {
              replica.onCheckpointNeeded(index);
            }
          });
    }

    @Override
    public void onFailure(Throwable cause) {
      host.loop.fail(cause);
    }
  }
}
