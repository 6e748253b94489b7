package dev.dockslip.protocol.transport;

/** Opens connections that belong to one {@link EventLoop}. */
public interface Network {
  /**
   * Starts to connect to {@code address} ({@code host:port}). The connection buffers frames until
   * it is established. A failure is reported later, through {@link ConnectionListener#onClose}.
   */
  Connection connect(String address, ConnectionListener listener);
}
