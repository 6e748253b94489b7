package dev.dockslip.server.calls;

import static java.util.Objects.requireNonNull;

import dev.dockslip.api.RestRequest;
import dev.dockslip.api.ServiceEndpoint;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.protocol.Limits;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.LastHttpContent;
import java.io.IOException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One connection to a service, and its current attempt. Used on its event loop only. */
final class HttpServiceConnection extends SimpleChannelInboundHandler<HttpObject> {
  /**
   * A request, and what to do with its response.
   *
   * @param onUnauthorized runs at status 401, whatever the body or the classifier make of it
   */
  record Attempt(
      FullHttpRequest request,
      @Nullable RestRequest restRequest,
      long startNanos,
      Duration timeout,
      ServiceEndpoint.Http endpoint,
      Runnable onUnauthorized,
      ResponseReceiver callback) {}

  /** A response that is larger, or compressed, needs a reservation of memory. */
  private static final int MAX_UNRESERVED_BYTES = 8 << 10;

  /** The decoder keeps a buffer of the size of the longest header, so a larger head ends reuse. */
  private static final int MAX_KEEP_ALIVE_HEAD_BYTES = 32 << 10;

  /** During a longer pause of reading, the service may have closed the connection unnoticed. */
  private static final long MAX_KEEP_ALIVE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  final SocketAddress address;
  final long connectNanos = System.nanoTime();
  long idleSinceNanos;
  long idleTimeoutNanos;

  private final Channel channel;
  private final HttpConnectionPool pool;
  private @Nullable Attempt attempt;
  private @Nullable Future<?> timeoutTask;
  private @Nullable HttpResponseReader response;
  private long receivedBytes;

  /** The bytes that may be received without a further reservation. */
  private long allowedBytes;

  private boolean hasRequestedMemory;
  private boolean isAwaitingMemory;
  private boolean isResponseComplete;
  private boolean isReusable = true;

  HttpServiceConnection(Channel channel, HttpConnectionPool pool) {
    this.channel = channel;
    this.pool = pool;
    address = channel.remoteAddress();
  }

  void sendRequest(Attempt newAttempt) {
    attempt = newAttempt;
    receivedBytes = 0;
    allowedBytes = MAX_UNRESERVED_BYTES;
    hasRequestedMemory = false;
    scheduleTimeout(newAttempt, newAttempt.startNanos());
    var _ = channel.writeAndFlush(newAttempt.request(), channel.voidPromise());
  }

  void countReceivedBytes(int byteCount) {
    receivedBytes += byteCount;
    if (receivedBytes > allowedBytes && !tryReservePartially()) {
      requestMemory();
    }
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
    if (attempt == null || isResponseComplete) {
      close(); // An unsolicited response would be taken for that of the next attempt.
    } else if (message.decoderResult().isFailure()) {
      // The message quotes the response, which may echo the request's credentials.
      failAttempt("malformed response: " + message.decoderResult().cause().getClass().getName());
    } else if (message instanceof HttpResponse head) {
      boolean isInterim = head.status().codeClass() == HttpStatusClass.INFORMATIONAL;
      isReusable &= receivedBytes <= MAX_KEEP_ALIVE_HEAD_BYTES;
      response =
          isInterim
              ? null
              : new HttpResponseReader(
                  head, attempt.endpoint(), attempt.restRequest(), attempt.callback());
      if (head.status().equals(HttpResponseStatus.UNAUTHORIZED)) {
        attempt.onUnauthorized().run();
      }
      if (response != null
          && !response.isCompressed()
          && HttpUtil.isContentLengthSet(head)
          && !HttpUtil.isTransferEncodingChunked(head)) {
        long bodyBytes = Math.min(HttpUtil.getContentLength(head), Integer.MAX_VALUE);
        attempt
            .callback()
            .limitReservation(Math.clamp(receivedBytes + bodyBytes, 0, Integer.MAX_VALUE));
      }
    } else if (response != null && !response.appendContent(((HttpContent) message).content())) {
      completeAttempt(response.classifyHead(HttpBodyDecoder.OVERSIZE_REASON));
      close();
    } else if (response != null && message instanceof LastHttpContent) {
      isResponseComplete = true;
      if (response.isCompressed()) {
        requestMemory();
      }
      classifyResponseIfReady();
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

  private void scheduleTimeout(Attempt current, long startNanos) {
    long remainingNanos = current.timeout().toNanos() - (System.nanoTime() - startNanos);
    timeoutTask =
        channel
            .eventLoop()
            .schedule(() -> failWithTimeout(current), remainingNanos, TimeUnit.NANOSECONDS);
  }

  /** Reserves twice the received bytes, so that a response that stalls holds little memory. */
  private boolean tryReservePartially() {
    allowedBytes = 2 * receivedBytes;
    return attempt != null
        && !hasRequestedMemory
        && allowedBytes < Limits.MAX_PAYLOAD_BYTES
        && attempt.callback().tryReservePartially((int) allowedBytes);
  }

  /** Stops reading until memory for the response is reserved. */
  private void requestMemory() {
    Attempt current = attempt;
    if (current == null || hasRequestedMemory) {
      return;
    }
    hasRequestedMemory = true;
    CompletableFuture<?> reservation = current.callback().reserveMemory();
    if (!reservation.isDone() || reservation.isCancelled()) {
      isAwaitingMemory = true;
      long pauseNanos = System.nanoTime();
      channel.config().setAutoRead(false);
      requireNonNull(timeoutTask).cancel(false);
      var _ =
          reservation.whenCompleteAsync(
              (_, failure) -> resumeReading(/* isReserved= */ failure == null, pauseNanos),
              channel.eventLoop());
    }
  }

  private void resumeReading(boolean isReserved, long pauseNanos) {
    isReusable &= System.nanoTime() - pauseNanos <= MAX_KEEP_ALIVE_PAUSE_NANOS;
    isAwaitingMemory = false;
    if (!isReserved) {
      completeAttempt(new AttemptResult.Ambiguous("abandoned before the response was read", 0));
      close();
    } else if (attempt != null) {
      scheduleTimeout(attempt, System.nanoTime());
      channel.config().setAutoRead(true);
      classifyResponseIfReady();
    }
  }

  private void classifyResponseIfReady() {
    if (isResponseComplete && !isAwaitingMemory) {
      HttpResponseReader reader = requireNonNull(response);
      AttemptResult result = reader.classifyResponse();
      pool.releaseConnection(this, result, isReusable ? reader.getKeepAliveNanos() : 0);
      completeAttempt(result);
    }
  }

  private void failWithTimeout(Attempt expiredAttempt) {
    pool.closeUnresponsiveConnections(address, expiredAttempt.startNanos());
    failAttempt("no response within " + expiredAttempt.timeout().toMillis() + " ms");
  }

  private void failAttempt(String reason) {
    if (attempt != null && !isResponseComplete) {
      pool.reportFailure(address);
      completeAttempt(new AttemptResult.Ambiguous(reason, 0));
    }
    close();
  }

  private void completeAttempt(AttemptResult result) {
    Attempt completedAttempt = attempt;
    attempt = null;
    response = null;
    isResponseComplete = false;
    if (completedAttempt != null) {
      requireNonNull(timeoutTask).cancel(false);
      completedAttempt.callback().accept(result);
    }
  }
}
