package dev.dockslip.server.calls;

import dev.dockslip.api.CallIdHeader;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.TraceContext;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * One thread, and its HTTP/1.1 keep-alive connections to one service. A connection carries one
 * attempt at a time, so the service's concurrency limit bounds their number.
 *
 * <p>Services share no thread. A header supplier, DNS look-up or TLS handshake that blocks
 * therefore delays its own service alone.
 */
final class HttpServiceClient {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);

  private final Supplier<Map<String, String>> headerSupplier;
  private final CallIdHeader callIdHeader;
  private final Duration timeout;
  private final String host;
  private final int port;
  private final boolean usesTls;
  private final String requestTarget;
  private final AsciiString hostHeader;
  private final EventLoop eventLoop;
  private final AtomicInteger queuedAttemptCount = new AtomicInteger();

  /** Ordered from the most to the least recently used. */
  private final LinkedHashSet<HttpServiceConnection> idleConnections = new LinkedHashSet<>();

  HttpServiceClient(String serviceName, ServiceEndpoint.Http endpoint, Duration timeout) {
    URI uri = URI.create(endpoint.uri().toASCIIString());
    this.headerSupplier = endpoint.headers();
    callIdHeader = endpoint.callIdHeader();
    this.timeout = timeout;
    host = uri.getHost().replaceAll("[\\[\\]]", "");
    usesTls = uri.getScheme().equals("https");
    port = uri.getPort() >= 0 ? uri.getPort() : usesTls ? 443 : 80;
    hostHeader = new AsciiString(uri.getHost() + (uri.getPort() >= 0 ? ":" + port : ""));
    requestTarget =
        (uri.getRawPath().isEmpty() ? "/" : uri.getRawPath())
            + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
    eventLoop =
        new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory("service-" + serviceName, true),
                NioIoHandler.newFactory())
            .next();
    var _ =
        eventLoop.scheduleWithFixedDelay(
            this::closeExpiredConnections,
            IDLE_TIMEOUT.toSeconds(),
            IDLE_TIMEOUT.toSeconds(),
            TimeUnit.SECONDS);
  }

  void send(
      String callId,
      byte[] body,
      @Nullable TraceContext traceContext,
      Consumer<AttemptResult> callback) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    queuedAttemptCount.incrementAndGet();
    eventLoop.execute(
        () -> {
          queuedAttemptCount.decrementAndGet();
          startAttempt(callId, body, traceContext, deadlineNanos, callback);
        });
  }

  /** Returns the attempts that wait for the thread. */
  int getQueuedAttemptCount() {
    return queuedAttemptCount.get();
  }

  void close() {
    eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1000);
  }

  private void startAttempt(
      String callId,
      byte[] body,
      @Nullable TraceContext traceContext,
      long deadlineNanos,
      Consumer<AttemptResult> callback) {
    FullHttpRequest request;
    try {
      request = createRequest(callId, body, traceContext);
    } catch (RuntimeException exception) {
      // The message may quote a credential, and the reason is logged and journaled.
      callback.accept(
          new AttemptResult.Ambiguous(
              "cannot create the headers: " + exception.getClass().getName(), 0));
      return;
    }
    HttpServiceConnection connection =
        idleConnections.isEmpty() ? connect() : idleConnections.removeFirst();
    connection.send(request, deadlineNanos, callback);
  }

  private FullHttpRequest createRequest(
      String callId, byte[] body, @Nullable TraceContext traceContext) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1, HttpMethod.POST, requestTarget, Unpooled.wrappedBuffer(body));
    HttpHeaders headers = request.headers();
    headers.set(HttpHeaderNames.HOST, hostHeader);
    headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    if (traceContext != null) {
      headers.set(TraceContext.TRACEPARENT_HEADER, traceContext.traceparent());
      if (!traceContext.tracestate().isEmpty()) {
        headers.set(TraceContext.TRACESTATE_HEADER, traceContext.tracestate());
      }
    }
    headerSupplier.get().forEach(headers::set);
    // Set last, so that the application cannot change the call's identity or framing.
    headers.remove(HttpHeaderNames.TRANSFER_ENCODING);
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    headers.set(callIdHeader.name(), callIdHeader.formatValue(callId));
    return request;
  }

  private HttpServiceConnection connect() {
    HttpServiceConnection connection =
        new HttpServiceConnection(eventLoop, timeout, idleConnections);
    ChannelFuture connecting =
        new Bootstrap()
            .group(eventLoop)
            .channel(NioSocketChannel.class)
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, 0) // The attempt's timeout covers it.
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) throws NoSuchAlgorithmException {
                    if (usesTls) {
                      channel.pipeline().addLast(createTlsHandler());
                    }
                    channel
                        .pipeline()
                        .addLast(
                            new HttpClientCodec(),
                            new HttpObjectAggregator(Limits.MAX_PAYLOAD_BYTES),
                            connection);
                  }
                })
            .connect(host, port);
    connection.attach(connecting);
    return connection;
  }

  /** Verifies the certificate against the JVM's default trust store, and the host name. */
  private SslHandler createTlsHandler() throws NoSuchAlgorithmException {
    SSLEngine engine = SSLContext.getDefault().createSSLEngine(host, port);
    engine.setUseClientMode(true);
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    return new SslHandler(engine);
  }

  private void closeExpiredConnections() {
    while (!idleConnections.isEmpty()
        && idleConnections.getLast().getIdleNanos() >= IDLE_TIMEOUT.toNanos()) {
      idleConnections.removeLast().close();
    }
  }
}
