package dev.dockslip.server.security;

import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.server.http.Authorizer;
import dev.dockslip.server.http.LoopbackAuthorizer;
import java.time.Instant;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Trusts every program of this machine. */
public final class LoopbackSecurity implements NodeSecurity {
  @Override
  public NettyNetwork createPeerNetwork(NettyEventLoop eventLoop) {
    return new NettyNetwork(eventLoop);
  }

  @Override
  public NettyNetwork createClientNetwork(NettyEventLoop eventLoop) {
    return new NettyNetwork(eventLoop);
  }

  @Override
  public NettyNetwork createHttpNetwork(NettyEventLoop eventLoop) {
    return new NettyNetwork(eventLoop);
  }

  @Override
  public ConnectionListener authorizeClients(ConnectionListener node, NettyEventLoop eventLoop) {
    return node;
  }

  @Override
  public Authorizer createHttpAuthorizer() {
    return new LoopbackAuthorizer();
  }

  @Override
  public void startReloading(
      Executor executor, NettyEventLoop eventLoop, Consumer<Boolean> expiryListener) {}

  @Override
  public Instant getCertificateExpiryTime() {
    return Instant.EPOCH;
  }

  @Override
  public boolean hasReloadFailed() {
    return false;
  }
}
