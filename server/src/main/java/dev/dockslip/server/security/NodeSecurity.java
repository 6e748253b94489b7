package dev.dockslip.server.security;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.http.Authorizer;
import javax.net.ssl.SSLException;

/** How a node's three listeners are protected: by TLS and tokens, or by being on loopback. */
public interface NodeSecurity {
  /**
   * Reads the certificates and the key that {@code configuration} names, if any.
   *
   * @throws ConfigurationException if they do not make a valid certificate of this node
   */
  static NodeSecurity load(ServerConfiguration configuration) {
    SecuritySettings settings = configuration.security();
    return settings == null
        ? new LoopbackSecurity()
        : new TlsSecurity(
            settings,
            new NodeIdentity(configuration.placement().clusterId(), configuration.nodeId()));
  }

  /** Returns the network between nodes, on which both sides present a certificate. */
  NettyNetwork createPeerNetwork(NettyEventLoop eventLoop) throws SSLException;

  /** Returns the network for the listener of {@link #authorizeClients}. */
  NettyNetwork createClientNetwork(NettyEventLoop eventLoop) throws SSLException;

  /** Returns a network that asks browsers for no certificate, and connects as this node. */
  NettyNetwork createHttpNetwork(NettyEventLoop eventLoop) throws SSLException;

  /** Returns a listener that passes only authorized requests to {@code node}. */
  ConnectionListener authorizeClients(ConnectionListener node);

  Authorizer createHttpAuthorizer();
}
