package dev.dockslip.protocol.transport;

import org.jspecify.annotations.Nullable;

/**
 * An ordered, reliable stream of frames. The peer receives a prefix of what was sent. Every method
 * is called on the event loop that owns the connection.
 */
public interface Connection {
  /** The size limit of a frame. A larger one closes the connection. */
  int MAX_FRAME_BYTES = 32 << 20;

  /** The {@link #getCertifiedNodeId} of a side that presented no node's certificate. */
  int UNCERTIFIED = 0;

  /**
   * Queues {@code frame}, which must not be modified afterwards. Frames queued by consecutive tasks
   * share one write. A closed connection drops the frame.
   */
  void send(byte[] frame);

  /** Returns false while the connection is closed or too many bytes are queued. */
  boolean isWritable();

  /**
   * Returns whether a frame of {@code frameBytes} fits the memory that this connection shares with
   * others, after closing stalled ones. Sending a frame that does not fit may close any of them.
   */
  default boolean ensureCapacity(int frameBytes) {
    return isWritable();
  }

  /** Closes the connection. {@link ConnectionListener#onClose} follows, never inside this call. */
  void close();

  /** Returns the node id in the other side's certificate, once a frame has arrived. */
  default int getCertifiedNodeId() {
    return UNCERTIFIED;
  }

  /** Returns why TLS failed on this connection, or null. */
  default @Nullable String getTlsFailure() {
    return null;
  }
}
