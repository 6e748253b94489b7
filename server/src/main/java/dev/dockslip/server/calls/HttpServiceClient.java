package dev.dockslip.server.calls;

import dev.dockslip.api.CallIdHeader;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.TraceContext;
import io.netty.buffer.Unpooled;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * One thread, and its HTTP/1.1 keep-alive connections to one service. A connection carries one
 * attempt at a time, so the service's concurrency limit bounds their number.
 *
 * <p>Services share no thread. A header supplier, classifier or TLS handshake that blocks therefore
 * delays its own service alone.
 */
final class HttpServiceClient {
  private static final AsciiString USER_AGENT = AsciiString.cached("Dockslip");

  private final ServiceEndpoint.Http endpoint;
  private final Duration timeout;
  private final HttpRoute route;

  /**
   * A service may close an idle connection just as a request is written, which looks like a lost
   * response. A call that cannot be repeated therefore gets a new connection.
   */
  private final boolean reusesConnections;

  private final EventLoop eventLoop;
  private final AtomicInteger queuedAttemptCount = new AtomicInteger();
  private final HttpConnectionPool pool;

  HttpServiceClient(String serviceName, ServiceEndpoint.Http endpoint, ServicePolicy policy) {
    this.endpoint = endpoint;
    timeout = policy.timeout();
    reusesConnections = !policy.isAtMostOnce();
    route = HttpRoute.of(endpoint.uri());
    eventLoop =
        new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory("service-" + serviceName, true),
                NioIoHandler.newFactory())
            .next();
    pool = new HttpConnectionPool(route, reusesConnections, eventLoop);
  }

  void send(
      String callId, byte[] body, @Nullable TraceContext traceContext, ResponseReceiver callback) {
    long startNanos = System.nanoTime();
    queuedAttemptCount.incrementAndGet();
    eventLoop.execute(
        () -> {
          queuedAttemptCount.decrementAndGet();
          startAttempt(callId, body, traceContext, startNanos, callback);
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
      long startNanos,
      ResponseReceiver callback) {
    FullHttpRequest request;
    try {
      request = createRequest(callId, body, traceContext);
    } catch (Exception | Error exception) {
      // The message may quote a credential, and the reason is logged and journaled.
      callback.accept(
          new AttemptResult.NotProcessed(
              "cannot create the headers: " + exception.getClass().getName(), 0));
      return;
    }
    sendRequest(
        new HttpServiceConnection.Attempt(
            request, startNanos, timeout, endpoint.classifier(), callback));
  }

  /**
   * Writes the request only in the first nine tenths of the timeout. A late request could reach the
   * service after the engine has settled the call.
   */
  private void sendRequest(HttpServiceConnection.Attempt attempt) {
    long deadlineNanos = attempt.startNanos() + timeout.toNanos() / 10 * 9;
    Future<HttpServiceConnection> connection = pool.acquireConnection(deadlineNanos);
    var _ =
        connection.addListener(
            _ -> {
              if (!connection.isSuccess()) {
                attempt
                    .callback()
                    .accept(
                        new AttemptResult.NotProcessed("cannot connect: " + connection.cause(), 0));
              } else if (System.nanoTime() - deadlineNanos >= 0
                  || !attempt.callback().tryStartSending()) {
                connection.getNow().close();
                attempt
                    .callback()
                    .accept(
                        new AttemptResult.NotProcessed(
                            "not sent within the timeout of " + timeout.toMillis() + " ms", 0));
              } else {
                connection.getNow().sendRequest(attempt);
              }
            });
  }

  private FullHttpRequest createRequest(
      String callId, byte[] body, @Nullable TraceContext traceContext) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            route.requestTarget(),
            Unpooled.wrappedBuffer(body));
    HttpHeaders headers = request.headers();
    headers.set(HttpHeaderNames.HOST, route.authority());
    headers.set(HttpHeaderNames.USER_AGENT, USER_AGENT);
    // Without this header, any coding is allowed. A compressed body needs 1 MiB of reserved memory.
    headers.set(HttpHeaderNames.ACCEPT_ENCODING, HttpHeaderValues.IDENTITY);
    if (route.authorization() != null) {
      headers.set(HttpHeaderNames.AUTHORIZATION, route.authorization());
    }
    if (!reusesConnections) {
      headers.set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    }
    headers.set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
    if (traceContext != null) {
      headers.set(TraceContext.TRACEPARENT_HEADER, traceContext.traceparent());
      if (!traceContext.tracestate().isEmpty()) {
        headers.set(TraceContext.TRACESTATE_HEADER, traceContext.tracestate());
      }
    }
    endpoint.headers().get().forEach(headers::set);
    // Set last, so that the application cannot change the call's identity or framing.
    headers.remove(HttpHeaderNames.TRANSFER_ENCODING);
    headers.setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    CallIdHeader callIdHeader = endpoint.callIdHeader();
    headers.set(callIdHeader.name(), callIdHeader.formatValue(callId));
    return request;
  }
}
