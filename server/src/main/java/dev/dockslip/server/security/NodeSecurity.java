package dev.dockslip.server.security;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ConfigurationSource;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.http.Authorizer;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** How a node's three listeners are protected: by TLS and tokens, or by being on loopback. */
public interface NodeSecurity {
  /**
   * Reads the certificates and the key that {@code configuration} names, if any.
   *
   * @throws ConfigurationException if they do not make a valid certificate of this node
   */
  static NodeSecurity load(ServerConfiguration configuration) {
    SecuritySettings settings = configuration.security();
    if (settings == null) {
      return new LoopbackSecurity();
    }
    ConfigurationSource source = configuration.source();
    return new TlsSecurity(
        settings,
        () -> source == null ? settings : readSettings(source),
        new NodeIdentity(configuration.placement().clusterId(), configuration.nodeId()));
  }

  private static SecuritySettings readSettings(ConfigurationSource source) {
    SecuritySettings settings = source.reloadConfiguration().security();
    if (settings == null) {
      throw new ConfigurationException(source + ": removing the security settings needs a restart");
    }
    return settings;
  }

  /** Returns the network between nodes, on which both sides present a certificate. */
  NettyNetwork createPeerNetwork(NettyEventLoop eventLoop);

  /** Returns the network for the listener of {@link #authorizeClients}. */
  NettyNetwork createClientNetwork(NettyEventLoop eventLoop);

  /** Returns a network that asks browsers for no certificate, and connects as this node. */
  NettyNetwork createHttpNetwork(NettyEventLoop eventLoop);

  /** Returns a listener that passes only authorized requests to {@code node}, on its loop. */
  ConnectionListener authorizeClients(ConnectionListener node, NettyEventLoop eventLoop);

  Authorizer createHttpAuthorizer();

  /**
   * Applies changed tokens and certificates until {@code executor}, which reads them, ends.
   *
   * @param expiryListener learns on {@code eventLoop} whether the chain in use has expired
   */
  void startReloading(
      Executor executor, NettyEventLoop eventLoop, Consumer<Boolean> expiryListener);

  /** Returns the first expiry among the chain in use and its authority, or else the epoch. */
  Instant getCertificateExpiryTime();

  /** Returns whether earlier tokens or certificates are in use, because the files are invalid. */
  boolean hasReloadFailed();
}
