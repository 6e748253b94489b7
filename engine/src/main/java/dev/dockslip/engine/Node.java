package dev.dockslip.engine;

import dev.dockslip.api.Application;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.ConnectionListener;

/** One member of a cluster. Every method is called on the environment's event loop. */
public final class Node {
  public Node(
      int nodeId,
      Placement placement,
      Application application,
      NodeSettings settings,
      NodeEnvironment environment) {}

  /** Starts replication and recovery. */
  public void start() {}

  /** Returns the listener for connections that clients open. */
  public ConnectionListener getClientListener() {
    throw new UnsupportedOperationException();
  }

  /** Returns the listener for connections that other nodes open. */
  public ConnectionListener getPeerListener() {
    throw new UnsupportedOperationException();
  }

  /** Stops the node. The caller then stops its executors and closes the stores. */
  public void close() {}
}
