package dev.dockslip.engine.replication;

import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.Network;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decodes the frames of all peer connections, and passes each message to its connection's handler.
 */
final class PeerConnections implements ConnectionListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeerConnections.class);

  /** The protocol state of one connection. */
  interface Handler {
    /** Processes {@code message}. A {@link MalformedDataException} closes the connection. */
    void handleMessage(PeerMessage message);

    /** Called while a frame arrives slowly. */
    default void onPartialFrame() {}

    /** Called once, when either side closes the connection. No message follows. */
    void onClose();
  }

  /** Chooses the handler of an accepted connection. */
  interface Acceptor {
    /**
     * Returns the handler for a connection that starts with {@code messages}, or null to refuse.
     */
    @Nullable Handler acceptConnection(Connection connection, List<PeerMessage> messages);
  }

  private final HostLoop loop;
  private final Network network;
  private final Acceptor acceptor;
  private final Map<Connection, Handler> handlers = new LinkedHashMap<>();

  /** Closed here, but frames that were already received may still be delivered. */
  private final Set<Connection> closingConnections = new HashSet<>();

  PeerConnections(HostLoop loop, Network network, Acceptor acceptor) {
    this.loop = loop;
    this.network = network;
    this.acceptor = acceptor;
  }

  /** Throws {@link MalformedDataException} if the other side is certified as another node. */
  static void checkCertifiedNodeId(Connection connection, int expectedId) {
    int certifiedId = connection.getCertifiedNodeId();
    if (certifiedId != Connection.UNCERTIFIED && certifiedId != expectedId) {
      throw new MalformedDataException(
          "the certificate is that of node %d; expected node %d"
              .formatted(certifiedId, expectedId));
    }
  }

  Connection connect(String address, Handler handler) {
    Connection connection = network.connect(address, this);
    handlers.put(connection, handler);
    return connection;
  }

  /** Closes {@code connection} and notifies its handler at once, unless it is already closed. */
  void close(Connection connection) {
    Handler handler = handlers.remove(connection);
    if (handler != null) {
      refuse(connection);
      handler.onClose();
    }
  }

  void closeAll() {
    List.copyOf(handlers.keySet()).forEach(this::close);
  }

  @Override
  public void onFrame(Connection connection, byte[] frame) {
    if (loop.isStopped()) {
      connection.close();
    } else if (!closingConnections.contains(connection)) {
      loop.runGuarded(() -> dispatchFrame(connection, frame));
    }
  }

  @Override
  public void onPartialFrame(Connection connection) {
    Handler handler = handlers.get(connection);
    if (handler != null) {
      loop.runGuarded(handler::onPartialFrame);
    }
  }

  @Override
  public void onClose(Connection connection) {
    closingConnections.remove(connection);
    Handler handler = handlers.remove(connection);
    if (handler != null) {
      loop.runGuarded(handler::onClose);
    }
  }

  private void dispatchFrame(Connection connection, byte[] frame) {
    try {
      List<PeerMessage> messages = PeerMessage.decodeFrame(frame);
      Handler handler = handlers.get(connection);
      if (handler == null) {
        accept(connection, messages);
        return;
      }
      for (PeerMessage message : messages) {
        if (handlers.containsKey(connection)) {
          handler.handleMessage(message);
        }
      }
    } catch (MalformedDataException cause) {
      LOGGER.warn("Closing the peer {}: {}", connection, cause.getMessage());
      if (handlers.containsKey(connection)) {
        close(connection);
      } else {
        refuse(connection);
      }
    }
  }

  private void accept(Connection connection, List<PeerMessage> messages) {
    Handler handler = acceptor.acceptConnection(connection, messages);
    if (handler == null) {
      refuse(connection);
    } else {
      handlers.put(connection, handler);
    }
  }

  private void refuse(Connection connection) {
    closingConnections.add(connection);
    connection.close();
  }
}
