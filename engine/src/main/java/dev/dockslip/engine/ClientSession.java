package dev.dockslip.engine;

import dev.dockslip.engine.leader.Session;
import dev.dockslip.protocol.transport.Connection;

/** One client connection. */
final class ClientSession implements Session {
  /** What may be sent to a client that is not reading, before its connection is closed. */
  private static final long MAX_UNREAD_BYTES = 128L << 20;

  private final Connection connection;
  private long unreadBytes;
  private volatile boolean isOpen = true;

  ClientSession(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void sendFrame(byte[] frame) {
    unreadBytes = connection.isWritable() ? 0 : unreadBytes + frame.length;
    if (unreadBytes > MAX_UNREAD_BYTES) {
      connection.close();
    } else {
      connection.send(frame);
    }
  }

  /** Sends {@code frame} unless the client is behind. */
  void offerFrame(byte[] frame) {
    if (connection.isWritable()) {
      connection.send(frame);
    }
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public boolean isPeer() {
    return false;
  }

  void markClosed() {
    isOpen = false;
  }
}
