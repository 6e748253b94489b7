package dev.dockslip.client.netty;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.transport.Connection;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The TLS layer of one channel. */
final class TlsSession {
  private static final AttributeKey<TlsSession> ATTRIBUTE =
      AttributeKey.valueOf(TlsSession.class, "session");

  private final TlsContexts contexts;
  private final SslHandler handler;

  private TlsSession(TlsContexts contexts, SslHandler handler, Channel channel) {
    this.contexts = contexts;
    this.handler = handler;
    channel.pipeline().addFirst(handler);
    channel.attr(ATTRIBUTE).set(this);
  }

  /** Secures a channel that is being opened to {@code address}. */
  static void startConnecting(TlsContexts contexts, Channel channel, InetSocketAddress address) {
    String host = address.getHostString().replaceAll("^\\[|]$", "");
    new TlsSession(
        contexts,
        contexts.connectContext().newHandler(channel.alloc(), host, address.getPort()),
        channel);
  }

  /** Returns the session of {@code channel}, or null if it has no TLS. */
  static @Nullable TlsSession findSession(Channel channel) {
    return channel.attr(ATTRIBUTE).get();
  }

  /** Secures an accepted channel. */
  static void startAccepting(TlsContexts contexts, Channel channel) {
    SslContext context = requireNonNull(contexts.acceptContext(), "acceptContext");
    new TlsSession(contexts, context.newHandler(channel.alloc()), channel);
  }

  boolean isAccepted() {
    return !handler.engine().getUseClientMode();
  }

  /**
   * Returns the node id of the other side's certificate, once the handshake is complete.
   *
   * @throws IllegalArgumentException if the certificate is not acceptable
   */
  int readNodeId() {
    try {
      return contexts
          .nodeIdReader()
          .applyAsInt((X509Certificate) handler.engine().getSession().getPeerCertificates()[0]);
    } catch (SSLPeerUnverifiedException exception) {
      return Connection.UNCERTIFIED;
    }
  }
}
