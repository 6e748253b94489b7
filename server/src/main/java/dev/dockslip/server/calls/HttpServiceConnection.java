package dev.dockslip.server.calls;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Limits;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.DateFormatter;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.TooLongHttpContentException;
import java.time.Duration;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** One connection to a service, and its current attempt. Used on its event loop only. */
final class HttpServiceConnection extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final Pattern DELAY_SECONDS = Pattern.compile("[0-9]{1,9}");

  private record Attempt(Consumer<AttemptResult> callback, Future<?> timeoutTask) {}

  private final EventLoop eventLoop;
  private final Duration timeout;
  private final SequencedSet<HttpServiceConnection> idleConnections;
  private @Nullable ChannelFuture connecting;
  private @Nullable Attempt attempt;
  private long idleSinceNanos;

  /** Creates a connection that is in {@code idleConnections} whenever it can take an attempt. */
  HttpServiceConnection(
      EventLoop eventLoop, Duration timeout, SequencedSet<HttpServiceConnection> idleConnections) {
    this.eventLoop = eventLoop;
    this.timeout = timeout;
    this.idleConnections = idleConnections;
  }

  void attach(ChannelFuture connecting) {
    this.connecting = connecting;
  }

  void send(FullHttpRequest request, long deadlineNanos, Consumer<AttemptResult> callback) {
    attempt =
        new Attempt(
            callback,
            eventLoop.schedule(
                this::failWithTimeout, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
    ChannelFuture connection = requireNonNull(connecting);
    connection.addListener(
        _ -> {
          if (!connection.isSuccess()) {
            fail("cannot connect: " + connection.cause());
          } else if (deadlineNanos - System.nanoTime() <= 0) {
            // A late request could reach the service after the engine has settled the call.
            failWithTimeout();
          } else {
            var _ = connection.channel().writeAndFlush(request, connection.channel().voidPromise());
          }
        });
  }

  long getIdleNanos() {
    return System.nanoTime() - idleSinceNanos;
  }

  void close() {
    idleConnections.remove(this);
    var _ = requireNonNull(connecting).channel().close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (attempt == null) {
      close(); // An unsolicited response would be taken for that of the next attempt.
    } else if (response.decoderResult().isFailure()) {
      // The message quotes the response, which may echo the request's credentials.
      fail("malformed response: " + response.decoderResult().cause().getClass().getName());
    } else if (response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
      if (HttpUtil.isKeepAlive(response) && context.channel().isActive()) {
        idleSinceNanos = System.nanoTime();
        idleConnections.addFirst(this);
      } else {
        close();
      }
      completeAttempt(
          AttemptResult.classifyHttpResponse(
              response.status().code(),
              ByteBufUtil.getBytes(response.content()),
              parseRetryAfterMillis(response.headers().get(HttpHeaderNames.RETRY_AFTER))));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    fail("the connection closed before a response arrived");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(
        cause instanceof TooLongHttpContentException
            ? "the response exceeds the limit of " + Limits.MAX_PAYLOAD_BYTES + " bytes"
            : cause.toString());
  }

  private void failWithTimeout() {
    fail("no response within " + timeout.toMillis() + " ms");
  }

  private void fail(String reason) {
    completeAttempt(new AttemptResult.Ambiguous(reason, 0));
    close();
  }

  private void completeAttempt(AttemptResult result) {
    Attempt completedAttempt = attempt;
    attempt = null;
    if (completedAttempt != null) {
      completedAttempt.timeoutTask().cancel(false);
      completedAttempt.callback().accept(result);
    }
  }

  /** Parses seconds or an HTTP date. Returns 0 if {@code header} is absent, malformed or past. */
  private static long parseRetryAfterMillis(@Nullable String header) {
    if (header == null) {
      return 0;
    }
    if (DELAY_SECONDS.matcher(header).matches()) {
      return TimeUnit.SECONDS.toMillis(Long.parseLong(header));
    }
    return Optional.ofNullable(DateFormatter.parseHttpDate(header))
        .map(date -> Math.max(0, date.toInstant().toEpochMilli() - System.currentTimeMillis()))
        .orElse(0L);
  }
}
