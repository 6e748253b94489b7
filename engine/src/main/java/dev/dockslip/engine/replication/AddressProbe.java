package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.HelloResponse;
import dev.dockslip.protocol.transport.Connection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stops a process that has both the id and the addresses of a running member, which the placement
 * cannot tell apart. The process dials its own peer address, and stops if another one answers.
 *
 * <p>The first probe precedes every link. Peers would otherwise remember the duplicate's disk, and
 * tell the member that its own was rolled back.
 */
final class AddressProbe implements PeerConnections.Handler {
  /** Also delays the start of a node whose network drops connections to its own address. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final HostContext host;
  private final String peerAddress;

  /** Sent as the boot id, which a copy of the data directory could share. */
  private final long processId;

  private boolean hasProbed;

  AddressProbe(HostContext host, String peerAddress) {
    this.host = host;
    this.peerAddress = peerAddress;
    processId = host.environment.random().nextLong();
  }

  boolean hasProbed() {
    return hasProbed;
  }

  void sendProbe() {
    Connection connection = host.connections.connect(peerAddress, this);
    connection.send(
        PeerMessage.encodeFrame(
            new Hello(
                host.placement.formatVersion(),
                host.placement.clusterId(),
                host.nodeId,
                host.nodeId,
                processId,
                /* placementVersion= */ 0)));
    host.loop.schedule(TIMEOUT_NANOS, () -> host.connections.close(connection));
    host.loop.schedule(INTERVAL_NANOS, this::sendProbe);
  }

  /** Answers the probe of another process, and returns its handler, or null for this one's own. */
  PeerConnections.@Nullable Handler answerProbe(Connection connection, Hello probe) {
    if (probe.bootId() == processId) {
      return null;
    }
    connection.send(PeerMessage.encodeFrame(new HelloResponse(processId, 0, DiskPosition.UNKNOWN)));
    return PlacementFetcher.closeLater(host, connection);
  }

  @Override
  public void handleMessage(PeerMessage message) {
    throw new IllegalStateException(
        "node.id = %d and its address %s belong to another running process; give this node an unused id, its own addresses and an empty data directory"
            .formatted(host.nodeId, peerAddress));
  }

  @Override
  public void onClose() {
    if (!hasProbed) {
      hasProbed = true;
      host.loop.execute(() -> host.outboundLinks.values().forEach(OutboundLink::connectIfNeeded));
    }
  }
}
