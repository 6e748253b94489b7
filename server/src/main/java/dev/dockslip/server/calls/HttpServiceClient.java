package dev.dockslip.server.calls;

import dev.dockslip.api.CallNotProcessedException;
import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.rest.RestEnvelope;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.TraceContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One thread, and its HTTP/1.1 keep-alive connections to one service. A connection carries one
 * attempt at a time, so the service's concurrency limit bounds their number.
 *
 * <p>Services share no thread. A header supplier, classifier or TLS handshake that blocks therefore
 * delays its own service alone.
 */
final class HttpServiceClient {
  private final ServiceEndpoint.Http endpoint;
  private final Duration timeout;
  private final HttpRequestFactory requests;
  private final @Nullable AccessTokens tokens;
  private final EventLoop eventLoop;
  private final AtomicInteger queuedAttemptCount = new AtomicInteger();
  private final HttpConnectionPool pool;
  private final WriteDelays writeDelays = new WriteDelays();

  HttpServiceClient(String serviceName, ServiceEndpoint.Http endpoint, ServicePolicy policy) {
    this(serviceName, endpoint, policy, /* tokens= */ null);
  }

  HttpServiceClient(
      String serviceName,
      ServiceEndpoint.Http endpoint,
      ServicePolicy policy,
      @Nullable AccessTokens tokens) {
    this.endpoint = endpoint;
    this.tokens = tokens;
    timeout = policy.timeout();
    // A service may close an idle connection just as a request is written, which looks like a lost
    // response. A call that cannot be repeated therefore gets a new connection.
    boolean reusesConnections = !policy.isAtMostOnce();
    HttpRoute route = HttpRoute.of(endpoint.uri());
    requests = new HttpRequestFactory(endpoint, route, reusesConnections);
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
          runWithToken(
              callback,
              token -> startAttempt(callId, body, traceContext, token, startNanos, callback));
        });
  }

  Executor getExecutor() {
    return eventLoop;
  }

  /** Returns the attempts that wait for the thread. */
  int getQueuedAttemptCount() {
    return queuedAttemptCount.get();
  }

  void close() {
    eventLoop.parent().shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly(1000);
  }

  private void runWithToken(
      ResponseReceiver callback, Consumer<AccessTokens.@Nullable Token> action) {
    if (tokens == null) {
      action.accept(null);
      return;
    }
    var _ =
        tokens
            .getToken()
            .whenCompleteAsync(
                (token, failure) -> {
                  if (failure == null) {
                    action.accept(token);
                  } else {
                    CallNotProcessedException cause = AccessTokens.describeFailure(failure);
                    callback.accept(
                        new AttemptResult.NotProcessed(
                            "cannot get an access token: " + cause.getMessage(),
                            cause.getRetryAfter().toMillis()));
                  }
                },
                eventLoop);
  }

  private void startAttempt(
      String callId,
      byte[] body,
      @Nullable TraceContext traceContext,
      AccessTokens.@Nullable Token token,
      long startNanos,
      ResponseReceiver callback) {
    WriteDelays.Preparation preparation = writeDelays.startPreparation(System.nanoTime());
    RestRequest restRequest = RestEnvelope.tryDecode(body);
    FullHttpRequest request;
    try {
      request =
          restRequest == null
              ? requests.createPlainRequest(RestEnvelope.unescapeBody(body))
              : requests.createRestRequest(restRequest);
      requests.addAttemptHeaders(request, restRequest, callId, traceContext, token);
    } catch (Exception | Error exception) {
      // The message may quote a credential, and the reason is logged and journaled.
      callback.accept(
          new AttemptResult.NotProcessed(
              "cannot create the headers: " + exception.getClass().getName(), 0));
      return;
    }
    sendRequest(
        new HttpServiceConnection.Attempt(
            request,
            restRequest,
            startNanos,
            timeout,
            endpoint,
            () -> rejectToken(token),
            callback),
        preparation);
  }

  private void rejectToken(AccessTokens.@Nullable Token token) {
    if (tokens != null && token != null) {
      tokens.rejectToken(token);
    }
  }

  /**
   * Writes the request only in the first nine tenths of the timeout. A late request could reach the
   * service after the engine has settled the call.
   */
  private void sendRequest(
      HttpServiceConnection.Attempt attempt, WriteDelays.Preparation preparation) {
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
              } else if (attempt.callback().hasRateLimit()
                  && writeDelays.finishPreparation(
                      preparation, attempt.startNanos(), System.nanoTime())) {
                writeAfterRenewal(
                    attempt,
                    connection.getNow(),
                    deadlineNanos,
                    System.nanoTime() - preparation.startNanos());
              } else {
                writeRequest(attempt, connection.getNow(), deadlineNanos);
              }
            });
  }

  private void writeAfterRenewal(
      HttpServiceConnection.Attempt attempt,
      HttpServiceConnection connection,
      long deadlineNanos,
      long preparationNanos) {
    var _ =
        attempt
            .callback()
            .renewRatePermit()
            .orTimeout(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS)
            .whenCompleteAsync(
                (_, failure) -> {
                  if (failure != null || !connection.isOpen()) {
                    writeDelays.recordRenewalTimeout(preparationNanos);
                  }
                  writeRequest(attempt, connection, deadlineNanos);
                },
                eventLoop);
  }

  private void writeRequest(
      HttpServiceConnection.Attempt attempt, HttpServiceConnection connection, long deadlineNanos) {
    if (!connection.isOpen()) {
      attempt
          .callback()
          .accept(new AttemptResult.NotProcessed("the connection closed before the request", 0));
    } else if (System.nanoTime() - deadlineNanos >= 0 || !attempt.callback().tryStartSending()) {
      connection.close();
      attempt
          .callback()
          .accept(
              new AttemptResult.NotProcessed(
                  "not sent within the timeout of " + timeout.toMillis() + " ms", 0));
    } else {
      connection.sendRequest(attempt);
    }
  }
}
