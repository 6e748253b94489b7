package dev.dockslip.benchmarks.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Outcome;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpRequestEncoder;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.flush.FlushConsolidationHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One thread and its HTTP/1.1 connections, which go to the nodes in turn. */
final class HttpClientLoop implements Executor, AutoCloseable {
  static final Outcome PROCESSED = new Outcome(Outcome.Status.PROCESSED, null, null);
  private static final int MAX_RESPONSE_BYTES = 16 << 20;
  private static final int RETRY_DELAY_SECONDS = 1;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("bench-http", true), NioIoHandler.newFactory());
  private final List<URI> nodeUrls;
  private int connectionCount;

  HttpClientLoop(List<URI> nodeUrls) {
    this.nodeUrls = nodeUrls;
  }

  /** Creates a connection, which connects on first use and after the node has closed it. */
  Connection createConnection() {
    return new Connection(nodeUrls.get(connectionCount++ % nodeUrls.size()));
  }

  @Override
  public void execute(Runnable task) {
    group.execute(task);
  }

  /** Runs {@code retry} after the delay that the API's Retry-After header asks for. */
  void scheduleRetry(Runnable retry) {
    var _ = group.schedule(retry, RETRY_DELAY_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** Matches responses to requests in order. Used on the loop only. */
  final class Connection {
    private final URI url;
    private final ArrayDeque<Consumer<Outcome>> callbacks = new ArrayDeque<>();
    private @Nullable ChannelFuture connecting;

    private Connection(URI url) {
      this.url = url;
    }

    boolean isIdle() {
      return callbacks.isEmpty();
    }

    void close() {
      if (connecting != null) {
        var _ = connecting.channel().close();
      }
    }

    FullHttpRequest createRequest(String path, String contentType, byte[] body) {
      FullHttpRequest request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1, HttpMethod.POST, path, Unpooled.wrappedBuffer(body));
      request
          .headers()
          .set(HttpHeaderNames.HOST, url.getAuthority())
          .set(HttpHeaderNames.CONTENT_TYPE, contentType)
          .setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
      return request;
    }

    /**
     * Passes {@code UNKNOWN} to {@code callback} after a transient error, and {@code FAILED} after
     * any other.
     */
    void sendRequest(FullHttpRequest request, Consumer<Outcome> callback) {
      if (connecting == null) {
        connecting = connect();
      }
      callbacks.add(callback);
      Channel channel = connecting.channel();
      var _ =
          connecting.addListener(
              _ -> {
                var _ = channel.writeAndFlush(request);
              });
    }

    private ChannelFuture connect() {
      ChannelFuture attempt =
          new Bootstrap()
              .group(group)
              .channel(NioSocketChannel.class)
              .handler(
                  new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                      channel
                          .pipeline()
                          .addLast(
                              new FlushConsolidationHandler(
                                  FlushConsolidationHandler.DEFAULT_EXPLICIT_FLUSH_AFTER_FLUSHES,
                                  true),
                              new HttpRequestEncoder(),
                              new HttpResponseDecoder(),
                              new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                              new ResponseHandler());
                    }
                  })
              .connect(url.getHost(), url.getPort());
      var _ = attempt.channel().closeFuture().addListener(_ -> failRequests());
      return attempt;
    }

    private void failRequests() {
      connecting = null;
      for (int count = callbacks.size(); count > 0; count--) {
        callbacks
            .remove()
            .accept(
                new Outcome(
                    Outcome.Status.UNKNOWN, null, "the connection to " + url + " was closed"));
      }
    }

    private final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
      @Override
      protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
        callbacks.remove().accept(parseOutcome(response));
      }
    }
  }

  private static Outcome parseOutcome(FullHttpResponse response) {
    String body = response.content().toString(UTF_8);
    if (response.status().codeClass() == HttpStatusClass.SUCCESS
        && !body.contains("\"outcome\":\"failed\"")) {
      return body.startsWith("{\"outcome\":\"processed\"")
          ? PROCESSED
          : new Outcome(Outcome.Status.ACCEPTED, null, null);
    }
    boolean isTransient =
        response.headers().contains(HttpHeaderNames.RETRY_AFTER)
            || response.status().equals(HttpResponseStatus.CONFLICT);
    return new Outcome(
        isTransient ? Outcome.Status.UNKNOWN : Outcome.Status.FAILED,
        null,
        response.status() + " " + body);
  }
}
