package dev.dockslip.engine.replication;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.PlacementUpdate;
import dev.dockslip.protocol.transport.Connection;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Either end of a short connection on which a node asks a seed for a newer placement. */
final class PlacementFetcher implements PeerConnections.Handler {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final HostContext host;
  private final Connection connection;

  private PlacementFetcher(HostContext host, Function<PlacementFetcher, Connection> connector) {
    this.host = host;
    connection = connector.apply(this);
    host.loop.schedule(TIMEOUT_NANOS, () -> host.connections.close(connection));
  }

  /** Sends a newer placement and returns the connection's handler, or returns null to close it. */
  static PeerConnections.@Nullable Handler answerRequest(
      HostContext host, Connection connection, Hello request) {
    if (host.placement.version() <= request.placementVersion()) {
      return null;
    }
    connection.send(PeerMessage.encodeFrame(new PlacementUpdate(host.placement)));
    return closeLater(host, connection);
  }

  /** Returns a handler that keeps {@code connection} open until its response has arrived. */
  static PeerConnections.Handler closeLater(HostContext host, Connection connection) {
    return new PlacementFetcher(host, _ -> connection);
  }

  /** Asks the node at {@code address}. A founder that waits for the others adds its proposal. */
  static void sendRequest(HostContext host, String address) {
    Hello hello = host.createHello(Hello.ANY_RECEIVER);
    FoundingQuorum quorum = host.foundingQuorum;
    new PlacementFetcher(host, handler -> host.connections.connect(address, handler))
        .connection.send(
            quorum == null
                ? PeerMessage.encodeFrame(hello)
                : PeerMessage.encodeFrame(hello, new PlacementUpdate(quorum.proposal)));
  }

  @Override
  public void handleMessage(PeerMessage message) {
    if (!(message instanceof PlacementUpdate update)) {
      throw message.createUnexpectedError();
    }
    host.connections.close(connection);
    if (!host.isRemoved(connection.getCertifiedNodeId())) {
      host.handlePlacementUpdate(connection, update);
    }
  }

  @Override
  public void onClose() {}
}
