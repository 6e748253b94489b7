package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.Application;
import dev.dockslip.engine.replication.PeerMessage.Ping;
import dev.dockslip.engine.replication.PeerMessage.Pong;
import dev.dockslip.engine.replication.PeerMessage.Progress;
import dev.dockslip.engine.replication.PeerMessage.Raft;
import dev.dockslip.engine.replication.PeerMessage.Welcome;
import dev.dockslip.protocol.transport.Connection;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Receives one peer's messages, and remembers how far that peer's disk has come. */
final class InboundLink implements PeerConnections.Handler {
  private final HostContext host;
  private final int peerId;
  private final OutboundLink outboundLink;
  private final Consumer<byte[]> applicationHandler;
  private @Nullable Connection connection;
  private DiskPosition peerPosition;
  private DiskPosition savedPeerPosition;

  InboundLink(HostContext host, int peerId, Consumer<byte[]> applicationHandler) {
    this.host = host;
    this.peerId = peerId;
    this.outboundLink = host.getOutboundLink(peerId);
    this.applicationHandler = applicationHandler;
    this.peerPosition = host.metadata.getPeerPosition(peerId);
    this.savedPeerPosition = peerPosition;
  }

  /** Replaces the previous connection, so that none of its messages can follow newer ones. */
  void attach(Connection newConnection, long peerBootId) {
    if (connection != null) {
      host.connections.close(connection);
    }
    connection = newConnection;
    newConnection.send(
        PeerMessage.encodeFrame(
            new Welcome(host.bootHistory.getCurrentBoot().bootId(), peerPosition)));
    outboundLink.onPeerConnected(peerBootId);
  }

  void savePeerPosition() {
    if (!peerPosition.equals(savedPeerPosition)) {
      savedPeerPosition = peerPosition;
      host.metadata.putPeerPosition(peerId, peerPosition);
      host.scheduleFlush();
    }
  }

  @Override
  public void handleMessage(PeerMessage message) {
    outboundLink.resumeBlockedReplicas();
    switch (message) {
      case Progress progress -> handleProgress(progress.position());
      case Raft raft ->
          host.getSharedReplica(raft.partition(), peerId).handleMessage(peerId, raft.message());
      case Application application -> applicationHandler.accept(application.payload());
      case Ping ping ->
          requireNonNull(connection)
              .send(
                  PeerMessage.encodeFrame(
                      new Pong(ping.timestamp(), host.environment.wallClockNanos().getAsLong())));
      default -> throw message.createUnexpectedError();
    }
  }

  @Override
  public void onClose() {
    connection = null;
  }

  private void handleProgress(DiskPosition position) {
    peerPosition = position;
    // A new boot is saved before any response to its recovery requests, which wait for the fsync.
    // Otherwise a crash here could restore evidence of a rollback that the peer has recovered from.
    if (position.bootId() != savedPeerPosition.bootId()) {
      savePeerPosition();
    }
  }
}
