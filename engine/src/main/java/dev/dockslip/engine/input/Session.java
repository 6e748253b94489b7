package dev.dockslip.engine.input;

import org.jspecify.annotations.Nullable;

/** The connection of a client, or of another node's partitions. */
public interface Session {
  /** Sends an encoded frame. Called on the event loop. */
  void sendFrame(byte[] frame);

  /** Returns whether frames can still be delivered. Thread-safe. */
  boolean isOpen();

  /** Returns whether this is another node, whose inputs are messages between keys. */
  boolean isPeer();

  /** Returns the sender's clock. Without samples of it, inputs take their time of arrival. */
  default ClientClock getClientClock() {
    return ClientClock.UNSAMPLED;
  }

  /** Returns what the node's partitions share of this client's reports, or null. */
  default @Nullable SharedReports findSharedReports() {
    return null;
  }
}
