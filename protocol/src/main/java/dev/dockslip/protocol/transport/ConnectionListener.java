package dev.dockslip.protocol.transport;

/** Receives the events of connections, on their event loop. */
public interface ConnectionListener {
  /** Receives one frame, which the listener may keep. */
  void onFrame(Connection connection, byte[] frame);

  /** Called up to ten times a second while bytes keep arriving without completing a frame. */
  default void onPartialFrame(Connection connection) {}

  /** Called once per connection, after its last frame. */
  void onClose(Connection connection);
}
