package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dockslip.client.netty.BufferBudget;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The requests of one connection. Pipelined requests overlap as far as their {@link Concurrency}
 * allows, and their responses are written in order.
 */
final class HttpConnection extends SimpleChannelInboundHandler<HttpObject> {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpConnection.class);

  /** With this many unanswered requests, the connection is not read. */
  private static final int MAX_PIPELINED_COUNT = 256;

  // The encoder copies an AsciiString at once, and a String by characters.
  private static final AsciiString CONTENT_TYPE_OPTIONS = AsciiString.of("x-content-type-options");
  private static final AsciiString NO_SNIFF = AsciiString.of("nosniff");

  private final Channel channel;
  private final RouteTable routes;
  private final BufferBudget budget;
  private final BufferBudget.Transfer upload;
  private final BufferBudget objectBudget;
  private final BufferBudget.Transfer objectUpload;
  private final ArrayDeque<Exchange> exchanges = new ArrayDeque<>();
  private final RequestSequencer sequencer;
  private final DecodingQueue decodingQueue;

  /** The exchange whose body is arriving. */
  private @Nullable Exchange incoming;

  /** The exchange whose client waits for status 100. */
  private @Nullable Exchange awaitingContinue;

  /** Set once the connection's last response has begun. */
  private boolean isFinished;

  /** Set once a request that asks to close the connection has arrived. */
  private boolean hasLastRequest;

  private @Nullable Runnable stopEventStream;

  HttpConnection(
      Channel channel,
      RouteTable routes,
      BufferBudget budget,
      BufferBudget objectBudget,
      DecodingQueue decodingQueue) {
    this.decodingQueue = decodingQueue;
    this.channel = channel;
    this.routes = routes;
    this.budget = budget;
    upload = budget.openTransfer(channel);
    this.objectBudget = objectBudget;
    objectUpload = objectBudget.openTransfer(channel);
    sequencer = new RequestSequencer(channel::isWritable);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (isFinished || hasLastRequest) {
      return;
    }
    if (message instanceof HttpRequest) {
      // A pipelined request from the same read must not pass the previous one.
      while (isDecoding()) {
        exchanges.getLast().decodeSlice();
      }
      if (isFinished) {
        return;
      }
      incoming =
          new Exchange(
              new RequestMemory(budget, upload),
              new RequestMemory(objectBudget, objectUpload),
              channel.eventLoop(),
              sequencer,
              exchange -> !exchange.equals(exchanges.peek()),
              channel::isActive,
              this::writeResponses);
      exchanges.add(incoming);
    }
    Exchange exchange = requireNonNull(incoming);
    if (message.decoderResult().isFailure()) {
      exchange.abortRequest("malformed HTTP: " + message.decoderResult().cause().getMessage());
    } else if (message instanceof HttpRequest head) {
      if (exchange.startRequest(head, routes) && HttpUtil.is100ContinueExpected(head)) {
        awaitingContinue = exchange;
      }
    } else if (message instanceof HttpContent content) {
      if (content instanceof LastHttpContent) {
        incoming = null;
        hasLastRequest = !exchange.isKeepAlive();
      }
      exchange.addContent(content);
      if (exchange.isDecoding()) {
        decodingQueue.addDecoder(() -> continueDecoding(exchange), channel.eventLoop());
      }
    }
    writeResponses();
  }

  private boolean continueDecoding(Exchange exchange) {
    if (isFinished && exchange.isDecoding()) {
      exchange.abortRequest("the connection is closing");
    }
    exchange.decodeSlice();
    updateReading();
    return !exchange.isDecoding();
  }

  private boolean isDecoding() {
    return !exchanges.isEmpty() && exchanges.getLast().isDecoding();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    updateReading();
    // This can be called in the middle of a response, which a failed start would interleave.
    context.executor().execute(sequencer::startRequests);
  }

  /** Closes an idle connection, unless the client is waiting for the node. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (!(event instanceof IdleStateEvent)) {
      context.fireUserEventTriggered(event);
    } else if (stopEventStream != null && channel.isWritable()) {
      writeEventText(":\n\n");
    } else if (exchanges.isEmpty() || exchanges.element().equals(incoming) || isFinished) {
      var _ = channel.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isFinished = true;
    sequencer.abortRequests("the connection is closed");
    List.copyOf(exchanges).forEach(Exchange::abortCommand);
    if (incoming != null) {
      incoming.abortRequest("the connection is closed");
    }
    writeResponses();
    if (stopEventStream != null) {
      stopEventStream.run();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("Closing the HTTP connection from {}", channel.remoteAddress(), cause);
    var _ = channel.close();
  }

  private void writeResponses() {
    while (!exchanges.isEmpty()) {
      Exchange exchange = exchanges.element();
      ApiResponse response = exchange.getResponse();
      if (response == null) {
        writeContinueIfAwaited(exchange);
        break;
      }
      exchanges.remove();
      exchange.releaseMemory();
      if (isFinished) {
        continue;
      }
      switch (response) {
        case ApiResponse.Content content -> writeContent(content, exchange);
        case ApiResponse.EventStream stream -> startEventStream(stream, exchange);
      }
    }
    updateReading();
  }

  private void writeContinueIfAwaited(Exchange exchange) {
    if (exchange.equals(awaitingContinue) && !isFinished) {
      awaitingContinue = null;
      var _ =
          channel.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  private void writeContent(ApiResponse.Content content, Exchange exchange) {
    boolean keepAlive = exchange.isKeepAlive();
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            HttpResponseStatus.valueOf(content.status()),
            exchange.isHead() ? Unpooled.EMPTY_BUFFER : Unpooled.wrappedBuffer(content.body()));
    setContentHeaders(response, content.contentType());
    response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, content.body().length);
    response
        .headers()
        .set(
            HttpHeaderNames.CONNECTION,
            keepAlive ? HttpHeaderValues.KEEP_ALIVE : HttpHeaderValues.CLOSE);
    content.headers().forEach(response.headers()::set);
    isFinished = !keepAlive;
    ChannelFuture write = channel.writeAndFlush(response);
    if (isFinished) {
      sequencer.abortRequests("the connection is closing");
      // A full close with unread input would reset the connection, and could discard the response.
      var _ = write.addListener(_ -> shutDownOutput());
    }
  }

  /** Without close_notify, a TLS client cannot tell the end of the stream from a truncation. */
  private void shutDownOutput() {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    ChannelFuture notification = tls == null ? channel.newSucceededFuture() : tls.closeOutbound();
    var _ =
        notification.addListener(
            _ -> {
              var _ = ((DuplexChannel) channel).shutdownOutput();
            });
  }

  private void startEventStream(ApiResponse.EventStream stream, Exchange exchange) {
    isFinished = true;
    HttpResponse response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
    setContentHeaders(response, "text/event-stream");
    response.headers().set(HttpHeaderNames.CONNECTION, HttpHeaderValues.CLOSE);
    var _ = channel.writeAndFlush(response);
    if (!exchange.isHead()) {
      stopEventStream = stream.source().apply(value -> writeEvent(value, exchange));
    }
  }

  private void writeEvent(Object value, Exchange exchange) {
    if (!exchange.isAuthorized()) {
      var _ = channel.close();
    } else if (channel.isWritable()) {
      String data = new String(Json.encode(value), UTF_8);
      writeEventText("data: " + data + "\n\n");
    }
  }

  private void writeEventText(String text) {
    var _ = channel.writeAndFlush(new DefaultHttpContent(Unpooled.copiedBuffer(text, UTF_8)));
  }

  /** Stops reading from a client that sends faster than it is answered, or than it reads. */
  private void updateReading() {
    channel
        .config()
        .setAutoRead(
            channel.isWritable() && exchanges.size() < MAX_PIPELINED_COUNT && !isDecoding());
  }

  private static void setContentHeaders(HttpResponse response, String contentType) {
    response
        .headers()
        .set(
            HttpHeaderNames.CONTENT_TYPE,
            contentType.equals(Json.MEDIA_TYPE) ? HttpHeaderValues.APPLICATION_JSON : contentType)
        .set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .set(CONTENT_TYPE_OPTIONS, NO_SNIFF);
  }
}
