package dev.dockslip.protocol.transport;

/** Receives the events of connections, on their event loop. */
public interface ConnectionListener {
  /** Receives one frame, which the listener may keep. */
  void onFrame(Connection connection, byte[] frame);

  /** Called once per connection, after its last frame. */
  void onClose(Connection connection);
}
