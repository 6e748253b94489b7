package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.HelloResponse;
import dev.dockslip.engine.replication.PeerMessage.Ping;
import dev.dockslip.engine.replication.PeerMessage.PlacementUpdate;
import dev.dockslip.engine.replication.PeerMessage.Pong;
import dev.dockslip.engine.replication.PeerMessage.Progress;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.raft.Timeouts;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The connection that carries all of this node's messages to one peer, batched into frames.
 *
 * <p>Nothing is sent until the peer has reported what it remembers of this node's disk, and the
 * conclusion is durable. So a rolled-back node never votes for, or acknowledges to, a peer that
 * could have told it about the rollback.
 *
 * <p>The link to a replication peer is always connected, and is pinged continuously. Any other link
 * connects when it has a message to send, pings only along with messages, and closes when idle.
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
  private static final int ON_DEMAND_PING_INTERVAL_TICKS = 40;

  private static final int UNREACHABLE_TICKS = 10;

  /** Two minutes. */
  private static final int IDLE_TIMEOUT_TICKS = 2_400;

  private enum State {
    DISCONNECTED,
    AWAITING_HELLO_RESPONSE,
    AWAITING_FSYNC,
    ESTABLISHED
  }

  private final HostContext host;
  private final int peerId;

  /** Application messages that wait for the handshake. */
  private final List<PeerMessage> pendingMessages = new ArrayList<>();

  private State state = State.DISCONNECTED;
  private @Nullable Connection connection;

  /** Set while the link is established. */
  private @Nullable LinkMeter meter;

  private String connectedAddress = "";
  private final ByteWriter frame = new ByteWriter();
  private boolean isFlushScheduled;
  private long backlogBytes;
  private boolean hasBlockedReplica;
  private long peerBootId;

  private long reportedPosition;
  private long sentPlacementVersion;
  private boolean isResponseDue;
  private int silentTicks = RECONNECT_DELAY_TICKS;
  private int ticksSincePing;
  private long establishedTicks;

  /** The ticks since the first attempt to connect after the last success, from 1, or else 0. */
  private long connectingTicks;

  OutboundLink(HostContext host, int peerId) {
    this.host = host;
    this.peerId = peerId;
  }

  /**
   * Follows a change of the peer's address, and connects to a new replication peer, which has
   * ignored the positions reported so far.
   */
  void onPlacementChanged() {
    reportedPosition = 0;
    if (connection != null && !connectedAddress.equals(host.getPeerAddress(peerId))) {
      host.connections.close(connection);
    }
    connectIfNeeded();
  }

  void connectIfNeeded() {
    if (connection == null && (host.isReplicationPeer(peerId) || !pendingMessages.isEmpty())) {
      connect();
    }
  }

  void tick() {
    boolean isReplicating = host.isReplicationPeer(peerId);
    ticksSincePing++;
    establishedTicks = isEstablished() ? establishedTicks + 1 : 0;
    connectingTicks += connectingTicks > 0 ? 1 : 0;
    if (connection == null) {
      silentTicks = Math.min(silentTicks + 1, RECONNECT_DELAY_TICKS);
      if (silentTicks == RECONNECT_DELAY_TICKS && (isReplicating || !pendingMessages.isEmpty())) {
        connect();
      }
    } else if ((isReplicating || isResponseDue) && ++silentTicks > SILENCE_TIMEOUT_TICKS) {
      host.connections.close(connection);
      if (isReplicating) {
        connect();
      }
    } else if (isReplicating && ticksSincePing >= PING_INTERVAL_TICKS) {
      sendPing();
    } else if (ticksSincePing > IDLE_TIMEOUT_TICKS) {
      host.connections.close(connection);
    }
    if (frame.getSize() > 0) {
      scheduleFlush();
    }
  }

  /** The peer has connected to this node, so it is up, and may have restarted. */
  void onPeerConnected(long bootId) {
    if (connection != null && state != State.AWAITING_HELLO_RESPONSE && bootId != peerBootId) {
      host.connections.close(connection);
    }
    if (connection == null && host.isReplicationPeer(peerId)) {
      connect();
    }
  }

  void onDurable() {
    if (state == State.AWAITING_FSYNC
        && host.logStore.getDurablePosition() >= host.requiredPosition) {
      state = State.ESTABLISHED;
      meter = new LinkMeter(host.loop.getNanoTime());
      connectingTicks = 0;
      logIfReplicating("Node {} is connected to node {}");
      sendPing();
      flush(); // The peer needs a ping before it can report the progress of a large frame.
      pendingMessages.forEach(this::send);
      pendingMessages.clear();
      backlogBytes = 0;
    }
  }

  boolean isEstablished() {
    return state == State.ESTABLISHED;
  }

  @Nullable LinkMeter findMeter() {
    return meter;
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
      host.getSharedReplicas(peerId).forEach(PartitionReplica::scheduleFlush);
    }
  }

  void sendApplicationMessage(PeerMessage message, int byteCount) {
    if (backlogBytes >= MAX_BACKLOG_BYTES && !isWritable()) {
      return;
    }
    if (isEstablished()) {
      send(message);
      if (ticksSincePing >= ON_DEMAND_PING_INTERVAL_TICKS) {
        sendPing();
      }
    } else {
      pendingMessages.add(message);
      backlogBytes += byteCount;
      connectIfDue();
    }
  }

  /** Keeps the sample of the peer's clock recent, for as long as this is called at each tick. */
  void sampleClock() {
    if (!isEstablished()) {
      connectIfDue();
    } else if (ticksSincePing >= PING_INTERVAL_TICKS) {
      sendPing();
    }
  }

  void connectIfDue() {
    if (connection == null && silentTicks >= RECONNECT_DELAY_TICKS) {
      connect();
    }
  }

  /** Returns whether attempts to connect have failed for longer than a handshake takes. */
  boolean isUnreachable() {
    return connectingTicks > UNREACHABLE_TICKS;
  }

  /** Sends the current placement, unless this connection has carried it. A handshake also does. */
  void sendPlacement() {
    if (connection == null) {
      connect();
    } else if (state != State.AWAITING_HELLO_RESPONSE
        && sentPlacementVersion < host.placement.version()) {
      sentPlacementVersion = host.placement.version();
      connection.send(PeerMessage.encodeFrame(new PlacementUpdate(host.placement)));
    }
  }

  /** Like {@link #sendPlacement}, and also pings, which gets a newer one or closes a dead link. */
  void exchangePlacement() {
    sendPlacement();
    if (isEstablished()) {
      sendPing();
    }
  }

  /** Sends {@code message} in this round of the event loop, or drops it if the link is down. */
  void send(PeerMessage message) {
    sendWithNextFrame(message);
    if (frame.getSize() >= TARGET_FRAME_BYTES) {
      sendFrame();
    } else if (isEstablished()) {
      scheduleFlush();
    }
  }

  /** Like {@link #send}, but lets {@code message} wait for another one or for the next tick. */
  void sendWithNextFrame(PeerMessage message) {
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
  }

  void flush() {
    isFlushScheduled = false;
    if (frame.getSize() > 0) {
      sendFrame();
    }
  }

  @Override
  public void handleMessage(PeerMessage message) {
    PeerConnections.checkCertifiedNodeId(requireNonNull(connection), peerId);
    silentTicks = 0;
    isResponseDue = state == State.AWAITING_HELLO_RESPONSE && !(message instanceof HelloResponse);
    long now = host.loop.getNanoTime();
    resumeBlockedReplicas();
    switch (message) {
      case HelloResponse response when state == State.AWAITING_HELLO_RESPONSE ->
          handleHelloResponse(response);
      case Pong pong when now - pong.timestamp() >= 0 -> {
        host.clockEstimator.addSample(peerId, pong.timestamp(), pong.wallClockNanos(), now);
        host.getPeerDelay(peerId).addPong(pong.timestamp(), now);
        if (meter != null) {
          meter.addPong(pong, now);
        }
      }
      case PlacementUpdate _ when host.isRemoved(peerId) -> {}
      case PlacementUpdate update -> host.handlePlacementUpdate(requireNonNull(connection), update);
      default -> throw message.createUnexpectedError();
    }
  }

  @Override
  public void onClose() {
    if (isEstablished()) {
      logIfReplicating("Node {} is disconnected from node {}");
      // The next attempt shows whether the peer is down. A peer that keeps closing is not flooded.
      if (establishedTicks >= RECONNECT_DELAY_TICKS) {
        host.loop.execute(this::connectIfNeeded);
      }
    } else if (state == State.AWAITING_HELLO_RESPONSE) {
      host.peerLiveness.setRefusing(peerId, true);
    }
    state = State.DISCONNECTED;
    connection = null;
    meter = null;
    host.getPeerDelay(peerId).clearRoundTrip();
    frame.clear();
    pendingMessages.clear();
    backlogBytes = 0;
    reportedPosition = 0;
    silentTicks = 0;
  }

  private boolean isWritable() {
    return isEstablished() && requireNonNull(connection).isWritable();
  }

  private void connect() {
    if (!host.addressProbe.hasProbed()) {
      return;
    }
    state = State.AWAITING_HELLO_RESPONSE;
    connectingTicks = Math.max(1, connectingTicks);
    silentTicks = 0;
    ticksSincePing = 0;
    establishedTicks = 0;
    isResponseDue = true;
    connectedAddress = host.getPeerAddress(peerId);
    connection = host.connections.connect(connectedAddress, this);
    connection.send(PeerMessage.encodeFrame(host.createHello(peerId)));
  }

  private void handleHelloResponse(HelloResponse response) {
    peerBootId = response.bootId();
    host.peerLiveness.setRefusing(peerId, false);
    if (!host.isRemoved(peerId) && host.bootHistory.isRolledBack(response.rememberedPosition())) {
      handleRollback(response.rememberedPosition());
    }
    state = State.AWAITING_FSYNC;
    // An equal version is sent too, because a restored control group may have issued it again.
    sentPlacementVersion = Math.max(response.placementVersion() - 1, 0);
    sendPlacement();
    onDurable();
  }

  private void handleRollback(DiskPosition seen) {
    boolean isReplicating = host.isReplicationPeer(peerId);
    if (!isReplicating && !host.bootHistory.isNearCurrentBoot(seen)) {
      return;
    }
    Collection<PartitionReplica> replicas =
        isReplicating ? host.getSharedReplicas(peerId) : host.replicas.values();
    // A recovery cannot end without a response from every replica, which replaces what that peer
    // remembers. So if all shared partitions are recovering, the evidence has been acted on.
    if (!replicas.stream().allMatch(PartitionReplica::isRecovering)) {
      LOGGER.warn(
          "The log of node {} was rolled back: it started at {}, but node {} has seen {}. Rejoining as a non-voter",
          host.nodeId,
          host.bootHistory.getCurrentBoot(),
          peerId,
          seen);
      host.replicas.values().forEach(PartitionReplica::startRecovery);
      // A founder's replica of a new child may not be open yet.
      host.localGroups.forEach(group -> host.metadata.setRecovering(group.id(), true));
      host.metadata.putLossCause(DataLossCause.ROLLED_BACK);
    }
    if (host.replicas.values().stream().allMatch(PartitionReplica::isRecovering)) {
      host.bootHistory.restartAfter(seen);
      host.requiredPosition = host.logStore.getWrittenPosition();
    }
  }

  private void sendPing() {
    ticksSincePing = 0;
    isResponseDue = true;
    long roundTripNanos = host.getPeerDelay(peerId).getMeasuredRoundTripNanos();
    if (roundTripNanos > Timeouts.BASE_ROUND_TRIP) {
      sendWithNextFrame(new PeerMessage.RoundTrip(roundTripNanos));
    }
    long nowNanos = host.loop.getNanoTime();
    if (meter != null) {
      int paddingBytes = meter.probe.takeBurstBytes(nowNanos);
      if (paddingBytes > 0) {
        sendWithNextFrame(PeerMessage.Relayed.createPadding(paddingBytes));
      }
      meter.addPing(nowNanos, frame.getSize());
    }
    send(new Ping(nowNanos, host.placement.version()));
  }

  private void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      host.scheduleFlush(this);
    }
  }

  private void logIfReplicating(String format) {
    if (host.isReplicationPeer(peerId)) {
      LOGGER.info(format, host.nodeId, peerId);
    }
  }

  private void sendFrame() {
    Connection target = requireNonNull(connection);
    byte[] bytes = frame.toByteArray();
    backlogBytes = target.isWritable() ? 0 : backlogBytes + bytes.length;
    requireNonNull(meter).addSentBytes(bytes.length);
    frame.clear(/* maxRetainedBytes= */ 2 * TARGET_FRAME_BYTES);
    target.send(bytes);
  }
}
