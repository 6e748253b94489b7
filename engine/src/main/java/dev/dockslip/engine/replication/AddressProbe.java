package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.HelloResponse;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.Connection;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stops a process that has the id of a running member. The process dials its own peer address, and
 * stops if another one answers. At its start, it also dials the address that the placement has for
 * its id, as after a copy of the member's data directory.
 *
 * <p>The first probes precede every link. Peers would otherwise remember the duplicate's disk, and
 * tell the member that its own was rolled back.
 */
final class AddressProbe {
  /** Also delays the start of a node whose network drops connections to its own address. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final HostContext host;
  private final String peerAddress;

  /** Sent as the boot id, which a copy of the data directory could share. */
  private final long processId;

  private int pendingProbeCount;
  private boolean hasProbed;

  AddressProbe(HostContext host, String peerAddress) {
    this.host = host;
    this.peerAddress = peerAddress;
    processId = host.environment.random().nextLong();
  }

  boolean hasProbed() {
    return hasProbed;
  }

  void start() {
    Placement.Member member = host.placement.findMember(host.nodeId);
    if (member != null && !member.peerAddress().equals(peerAddress)) {
      sendProbe(member.peerAddress());
    }
    probeOwnAddress();
  }

  private void probeOwnAddress() {
    sendProbe(peerAddress);
    host.loop.schedule(INTERVAL_NANOS, this::probeOwnAddress);
  }

  private void sendProbe(String address) {
    pendingProbeCount++;
    Connection connection = host.connections.connect(address, new ProbeHandler(address));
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
  }

  /** Answers the probe of another process, and returns its handler, or null for this one's own. */
  PeerConnections.@Nullable Handler answerProbe(Connection connection, Hello probe) {
    if (probe.bootId() == processId) {
      return null;
    }
    connection.send(PeerMessage.encodeFrame(new HelloResponse(processId, 0, DiskPosition.UNKNOWN)));
    return PlacementFetcher.closeLater(host, connection);
  }

  private final class ProbeHandler implements PeerConnections.Handler {
    private final String address;

    ProbeHandler(String address) {
      this.address = address;
    }

    @Override
    public void handleMessage(PeerMessage message) {
      throw new IllegalStateException(
          "node.id = %d belongs to the member at %s, which is another running process; give this node an unused id, its own addresses and an empty data directory"
              .formatted(host.nodeId, address));
    }

    @Override
    public void onClose() {
      if (--pendingProbeCount == 0 && !hasProbed) {
        hasProbed = true;
        host.loop.execute(() -> host.outboundLinks.values().forEach(OutboundLink::connectIfNeeded));
      }
    }
  }
}
