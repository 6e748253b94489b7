package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.Application;
import dev.dockslip.engine.replication.PeerMessage.Ping;
import dev.dockslip.engine.replication.PeerMessage.Pong;
import dev.dockslip.engine.replication.PeerMessage.Progress;
import dev.dockslip.engine.replication.PeerMessage.Welcome;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.Connection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection that carries all of this node's messages to one peer, batched into frames.
 *
 * <p>Nothing is sent until the peer has reported what it remembers of this node's disk, and the
 * conclusion is durable. So a rolled-back node never votes for, or acknowledges to, a peer that
 * could have told it about the rollback.
 */
final class OutboundLink implements PeerConnections.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(OutboundLink.class);

  /** A frame that reaches this size is sent without waiting for the flush. */
  private static final int TARGET_FRAME_BYTES = 1 << 20;

  /** Application messages are dropped once this much is queued on an unwritable connection. */
  private static final long MAX_BACKLOG_BYTES = 8 << 20;

  private static final int SILENCE_TIMEOUT_TICKS = 40;
  private static final int RECONNECT_DELAY_TICKS = 4;
  private static final int PING_INTERVAL_TICKS = 2;

  private enum State {
    DISCONNECTED,
    AWAITING_WELCOME,
    AWAITING_FSYNC,
    ESTABLISHED
  }

  private final HostContext host;
  private final Placement.Member peer;
  private State state = State.DISCONNECTED;
  private @Nullable Connection connection;
  private ByteWriter frame = new ByteWriter();
  private boolean isFlushScheduled;
  private long backlogBytes;
  private boolean hasBlockedReplica;
  private long peerBootId;

  /** The position that must be durable before the link is used. */
  private long requiredPosition;

  private long reportedPosition;
  private int silentTicks;
  private int ticksSincePing;

  OutboundLink(HostContext host, Placement.Member peer) {
    this.host = host;
    this.peer = peer;
  }

  void start() {
    requiredPosition = host.logStore.getWrittenPosition();
    connect();
  }

  void tick() {
    silentTicks++;
    if (connection == null) {
      if (silentTicks >= RECONNECT_DELAY_TICKS) {
        connect();
      }
    } else if (silentTicks > SILENCE_TIMEOUT_TICKS) {
      host.connections.close(connection);
      connect();
    } else if (++ticksSincePing >= PING_INTERVAL_TICKS) {
      sendPing();
    }
  }

  /** The peer has connected to this node, so it is up, and may have restarted. */
  void onPeerConnected(long bootId) {
    if (connection != null && state != State.AWAITING_WELCOME && bootId != peerBootId) {
      host.connections.close(connection);
    }
    if (connection == null) {
      connect();
    }
  }

  void onDurable() {
    if (state == State.AWAITING_FSYNC && host.logStore.getDurablePosition() >= requiredPosition) {
      state = State.ESTABLISHED;
      LOGGER.info("Node {} is connected to node {}", host.nodeId, peer.id());
      sendPing();
    }
  }

  boolean isEstablished() {
    return state == State.ESTABLISHED;
  }

  /** Returns whether entries may be sent. If not, {@link #resumeBlockedReplicas} follows up. */
  boolean checkWritable() {
    boolean isWritable = isWritable();
    hasBlockedReplica |= !isWritable;
    return isWritable;
  }

  /** Lets replicas send again if the connection has drained. Connections do not report that. */
  void resumeBlockedReplicas() {
    if (hasBlockedReplica && isWritable()) {
      hasBlockedReplica = false;
      host.getSharedReplicas(peer.id()).forEach(PartitionReplica::scheduleFlush);
    }
  }

  void sendApplicationMessage(byte[] payload) {
    if (backlogBytes < MAX_BACKLOG_BYTES || isWritable()) {
      send(new Application(payload));
    }
  }

  /** Adds {@code message} to the next frame, or drops it if the link is down. */
  void send(PeerMessage message) {
    if (!isEstablished()) {
      return;
    }
    // The peer must know of every write that a message relies on, in case the write is lost later.
    long position = host.logStore.getDurablePosition();
    if (position != reportedPosition) {
      reportedPosition = position;
      new Progress(host.bootHistory.getCurrentBoot().withPosition(position)).write(frame);
    }
    message.write(frame);
    if (frame.getSize() >= TARGET_FRAME_BYTES) {
      sendFrame();
    } else if (!isFlushScheduled) {
      isFlushScheduled = true;
      host.scheduleFlush(this);
    }
  }

  void flush() {
    isFlushScheduled = false;
    if (frame.getSize() > 0) {
      sendFrame();
    }
  }

  @Override
  public void handleMessage(PeerMessage message) {
    silentTicks = 0;
    long now = host.loop.getNanoTime();
    resumeBlockedReplicas();
    switch (message) {
      case Welcome welcome when state == State.AWAITING_WELCOME -> handleWelcome(welcome);
      case Pong pong when now - pong.timestamp() >= 0 ->
          host.clockEstimator.addSample(peer.id(), pong.timestamp(), pong.wallClockNanos(), now);
      default -> throw message.createUnexpectedError();
    }
  }

  @Override
  public void onClose() {
    if (isEstablished()) {
      LOGGER.info("Node {} is disconnected from node {}", host.nodeId, peer.id());
    }
    state = State.DISCONNECTED;
    connection = null;
    frame.clear();
    backlogBytes = 0;
    reportedPosition = 0;
    silentTicks = 0;
  }

  private boolean isWritable() {
    return isEstablished() && requireNonNull(connection).isWritable();
  }

  private void connect() {
    state = State.AWAITING_WELCOME;
    silentTicks = 0;
    connection = host.connections.connect(peer.peerAddress(), this);
    connection.send(PeerMessage.encodeFrame(host.createHello(peer.id())));
  }

  private void handleWelcome(Welcome welcome) {
    peerBootId = welcome.bootId();
    if (host.bootHistory.isRolledBack(welcome.rememberedPosition())) {
      handleRollback(welcome.rememberedPosition());
    }
    state = State.AWAITING_FSYNC;
    onDurable();
  }

  private void handleRollback(DiskPosition seen) {
    // A recovery cannot end without a response from every replica, which replaces what that peer
    // remembers. So if all shared partitions are recovering, the evidence has been acted on.
    if (!host.getSharedReplicas(peer.id()).stream().allMatch(PartitionReplica::isRecovering)) {
      LOGGER.warn(
          "The log of node {} was rolled back: it started at {}, but node {} has seen {}. Rejoining as a non-voter",
          host.nodeId,
          host.bootHistory.getCurrentBoot(),
          peer.id(),
          seen);
      host.replicas.values().forEach(PartitionReplica::startRecovery);
    }
    if (host.replicas.values().stream().allMatch(PartitionReplica::isRecovering)) {
      host.bootHistory.restartAfter(seen);
      long position = host.logStore.getWrittenPosition();
      host.outboundLinks.values().forEach(link -> link.requiredPosition = position);
    }
  }

  private void sendPing() {
    ticksSincePing = 0;
    send(new Ping(host.loop.getNanoTime()));
  }

  private void sendFrame() {
    Connection target = requireNonNull(connection);
    byte[] bytes = frame.toByteArray();
    backlogBytes = target.isWritable() ? 0 : backlogBytes + bytes.length;
    frame = bytes.length > 4 * TARGET_FRAME_BYTES ? new ByteWriter() : frame.clear();
    target.send(bytes);
  }
}
