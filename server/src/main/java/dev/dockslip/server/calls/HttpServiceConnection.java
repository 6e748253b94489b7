package dev.dockslip.server.calls;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.ResponseClassifier;
import dev.dockslip.engine.spi.AttemptResult;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One connection to a service, and its current attempt. Used on its event loop only. */
final class HttpServiceConnection extends SimpleChannelInboundHandler<HttpObject> {
  /** A request, and what to do with its response. */
  record Attempt(
      FullHttpRequest request,
      long startNanos,
      Duration timeout,
      ResponseClassifier classifier,
      Consumer<AttemptResult> callback) {}

  final SocketAddress address;
  final long connectNanos = System.nanoTime();
  long idleSinceNanos;

  private final Channel channel;
  private final HttpConnectionPool pool;
  private @Nullable Attempt attempt;
  private @Nullable Future<?> timeoutTask;
  private @Nullable HttpResponseReader response;

  HttpServiceConnection(Channel channel, HttpConnectionPool pool) {
    this.channel = channel;
    this.pool = pool;
    address = channel.remoteAddress();
  }

  void sendRequest(Attempt newAttempt) {
    attempt = newAttempt;
    long remainingNanos =
        newAttempt.timeout().toNanos() - (System.nanoTime() - newAttempt.startNanos());
    timeoutTask =
        channel
            .eventLoop()
            .schedule(() -> failWithTimeout(newAttempt), remainingNanos, TimeUnit.NANOSECONDS);
    var _ = channel.writeAndFlush(newAttempt.request(), channel.voidPromise());
  }

  boolean isOpen() {
    return channel.isActive();
  }

  void close() {
    pool.removeConnection(this);
    var _ = channel.close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message)
      throws IOException {
    if (attempt == null) {
      close(); // An unsolicited response would be taken for that of the next attempt.
    } else if (message.decoderResult().isFailure()) {
      // The message quotes the response, which may echo the request's credentials.
      failAttempt("malformed response: " + message.decoderResult().cause().getClass().getName());
    } else if (message instanceof HttpResponse head) {
      boolean isInterim = head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      response = isInterim ? null : new HttpResponseReader(head);
    } else if (response != null && !response.appendContent(((HttpContent) message).content())) {
      failAttempt(HttpBodyDecoder.OVERSIZE_REASON);
    } else if (response != null && message instanceof LastHttpContent) {
      AttemptResult result = response.classifyResponse(attempt.classifier());
      pool.releaseConnection(this, result, response.isKeepAlive());
      completeAttempt(result);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failAttempt("the connection closed before a complete response arrived");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failAttempt(cause.toString());
  }

  private void failWithTimeout(Attempt expiredAttempt) {
    pool.closeUnresponsiveConnections(address, expiredAttempt.startNanos());
    failAttempt("no response within " + expiredAttempt.timeout().toMillis() + " ms");
  }

  private void failAttempt(String reason) {
    if (attempt != null) {
      pool.reportFailure(address);
      completeAttempt(new AttemptResult.Ambiguous(reason, 0));
    }
    close();
  }

  private void completeAttempt(AttemptResult result) {
    Attempt completedAttempt = attempt;
    attempt = null;
    response = null;
    if (completedAttempt != null) {
      requireNonNull(timeoutTask).cancel(false);
      completedAttempt.callback().accept(result);
    }
  }
}
