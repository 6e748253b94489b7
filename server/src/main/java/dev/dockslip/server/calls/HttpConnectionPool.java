package dev.dockslip.server.calls;

import dev.dockslip.client.netty.HostConnector;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Limits;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.net.SocketAddress;
import java.security.NoSuchAlgorithmException;
import java.util.LinkedHashSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * One thread's keep-alive connections to a service. They have a limited lifetime, and failures
 * shorten it, so that attempts follow the host's name to an address that works.
 */
final class HttpConnectionPool {
  private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** An error response does not close a younger connection, which bounds the handshake rate. */
  private static final long MIN_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String host;
  private final HttpRoute route;
  private final boolean reusesConnections;
  private final EventLoop eventLoop;
  private final Bootstrap bootstrap;
  private final HostConnector connector;

  /** Ordered from the most to the least recently used. */
  private final LinkedHashSet<HttpServiceConnection> idleConnections = new LinkedHashSet<>();

  /** Whether the next attempt skips the idle connections, which may lead to a failed address. */
  private boolean needsNewConnection;

  HttpConnectionPool(HttpRoute route, boolean reusesConnections, EventLoop eventLoop) {
    this.route = route;
    this.reusesConnections = reusesConnections;
    host = route.host().replaceAll("[\\[\\]]", "");
    this.eventLoop = eventLoop;
    bootstrap =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0); // Each caller passes a deadline.
    connector =
        route.proxy() == null
            ? new HostConnector(host, route.port())
            : new HostConnector(route.proxy().getHostString(), route.proxy().getPort());
    var _ =
        eventLoop.scheduleWithFixedDelay(
            () -> closeIdleConnections(HttpConnectionPool::isExpired),
            IDLE_TIMEOUT_NANOS,
            IDLE_TIMEOUT_NANOS,
            TimeUnit.NANOSECONDS);
  }

  /** Returns a connection that is ready for a request, or fails at {@code deadlineNanos}. */
  Future<HttpServiceConnection> acquireConnection(long deadlineNanos) {
    while (!needsNewConnection && !idleConnections.isEmpty()) {
      HttpServiceConnection connection = idleConnections.removeFirst();
      if (!isExpired(connection)) {
        return eventLoop.newSucceededFuture(connection);
      }
      connection.close();
    }
    needsNewConnection = false;
    return openConnection(deadlineNanos);
  }

  /**
   * Keeps or closes a connection that has received a complete response.
   *
   * @param keepAliveNanos how long the service keeps it open while it is idle, or 0
   */
  void releaseConnection(
      HttpServiceConnection connection, AttemptResult result, long keepAliveNanos) {
    boolean hasFailed =
        !(result instanceof AttemptResult.Definite || result instanceof AttemptResult.Refused);
    long nowNanos = System.nanoTime();
    long lifetimeNanos = hasFailed ? MIN_LIFETIME_NANOS : MAX_LIFETIME_NANOS;
    if (reusesConnections
        && keepAliveNanos > 0
        && connection.isOpen()
        && nowNanos - connection.connectNanos < lifetimeNanos) {
      connection.idleSinceNanos = nowNanos;
      // The other half covers the latency of this response and of the next request.
      connection.idleTimeoutNanos = Math.min(IDLE_TIMEOUT_NANOS, keepAliveNanos / 2);
      idleConnections.addFirst(connection);
      return;
    }
    if (hasFailed) {
      reportFailure(connection.address);
    }
    connection.close();
  }

  void removeConnection(HttpServiceConnection connection) {
    idleConnections.remove(connection);
  }

  /** Makes the next attempt resolve the name again, and prefer any other address. */
  void reportFailure(SocketAddress address) {
    connector.reportFailure(address);
    needsNewConnection = true;
  }

  /**
   * Closes the idle connections to {@code address} that have had no response since {@code
   * startNanos}.
   */
  void closeUnresponsiveConnections(SocketAddress address, long startNanos) {
    closeIdleConnections(
        connection ->
            connection.address.equals(address) && connection.idleSinceNanos - startNanos < 0);
  }

  private static boolean isExpired(HttpServiceConnection connection) {
    return !connection.isOpen()
        || System.nanoTime() - connection.idleSinceNanos >= connection.idleTimeoutNanos;
  }

  private void closeIdleConnections(Predicate<HttpServiceConnection> condition) {
    idleConnections.stream().filter(condition).toList().forEach(HttpServiceConnection::close);
  }

  private Future<HttpServiceConnection> openConnection(long deadlineNanos) {
    Promise<HttpServiceConnection> result = eventLoop.newPromise();
    Future<?> timeoutTask =
        eventLoop.schedule(
            () -> result.tryFailure(new TimeoutException("no connection to " + route.authority())),
            deadlineNanos - System.nanoTime(),
            TimeUnit.NANOSECONDS);
    Future<Channel> channel = connector.connect(bootstrap);
    runOnSuccess(channel, result, () -> openTunnel(channel.getNow(), result));
    return result.addListener(
        _ -> {
          timeoutTask.cancel(false);
          channel.cancel(false);
          if (!result.isSuccess() && channel.isSuccess()) {
            reportFailure(channel.getNow().remoteAddress());
            var _ = channel.getNow().close();
          }
        });
  }

  private void openTunnel(Channel channel, Promise<HttpServiceConnection> result) {
    Future<?> tunnel =
        route.usesTls() && route.proxy() != null
            ? ProxyTunnel.open(channel, route.host() + ":" + route.port())
            : channel.newSucceededFuture();
    runOnSuccess(tunnel, result, () -> initializeChannel(channel, result));
  }

  private void initializeChannel(Channel channel, Promise<HttpServiceConnection> result) {
    try {
      Future<?> handshake = route.usesTls() ? startTls(channel) : channel.newSucceededFuture();
      HttpServiceConnection connection = new HttpServiceConnection(channel, this);
      HttpDecoderConfig limits =
          new HttpDecoderConfig()
              .setMaxInitialLineLength(Limits.MAX_PAYLOAD_BYTES)
              .setMaxHeaderSize(Limits.MAX_PAYLOAD_BYTES);
      HttpClientCodec codec =
          new HttpClientCodec(
              limits,
              HttpClientCodec.DEFAULT_PARSE_HTTP_AFTER_CONNECT_REQUEST,
              HttpClientCodec.DEFAULT_FAIL_ON_MISSING_RESPONSE);
      channel
          .pipeline()
          .addLast(new ReadThrottle(connection::countReceivedBytes), codec, connection);
      runOnSuccess(handshake, result, () -> result.trySuccess(connection));
    } catch (NoSuchAlgorithmException exception) {
      result.tryFailure(exception);
    }
  }

  /** Verifies the certificate against the JVM's default trust store, and the host name. */
  private Future<?> startTls(Channel channel) throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine(host, route.port());
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    SslHandler handler = new SslHandler(engine);
    channel.pipeline().addLast(handler);
    return handler.handshakeFuture();
  }

  /** Runs {@code action} if {@code step} succeeds, and otherwise fails {@code result}. */
  private static void runOnSuccess(Future<?> step, Promise<?> result, Runnable action) {
    var _ =
        step.addListener(
            _ -> {
              if (step.isSuccess()) {
                action.run();
              } else {
                result.tryFailure(step.cause());
              }
            });
  }
}
