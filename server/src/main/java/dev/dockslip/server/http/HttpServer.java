package dev.dockslip.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.netty.NettyNetwork;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerKeepAliveHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a node's HTTP routes on one thread of its own. */
public final class HttpServer implements AutoCloseable {
  public static final String READINESS_PATH = "/health/ready";

  private static final Logger LOGGER = LoggerFactory.getLogger(HttpServer.class);
  private static final int MAX_REQUEST_BYTES = 64 << 10;

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("http", true), NioIoHandler.newFactory());
  private final BooleanSupplier isReady;

  /**
   * Listens on {@code address}.
   *
   * @param isReady called on the server's thread; must not block
   */
  public HttpServer(String address, BooleanSupplier isReady) throws IOException {
    this.isReady = isReady;
    InetSocketAddress unresolved = NettyNetwork.parseAddress(address);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new HttpServerCodec(),
                            new HttpServerKeepAliveHandler(),
                            new HttpObjectAggregator(MAX_REQUEST_BYTES),
                            new RequestHandler());
                  }
                })
            .bind(unresolved.getHostString(), unresolved.getPort())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      close();
      throw new IOException(
          "cannot listen on " + address + ": " + binding.cause(), binding.cause());
    }
  }

  @Override
  public void close() {
    var _ = group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  private FullHttpResponse routeRequest(FullHttpRequest request) {
    if (request.decoderResult().isFailure()) {
      FullHttpResponse response =
          createResponse(HttpResponseStatus.BAD_REQUEST, "malformed request");
      HttpUtil.setKeepAlive(response, false);
      return response;
    }
    if (!new QueryStringDecoder(request.uri()).rawPath().equals(READINESS_PATH)) {
      return createResponse(HttpResponseStatus.NOT_FOUND, "no such route");
    }
    if (!request.method().equals(HttpMethod.GET) && !request.method().equals(HttpMethod.HEAD)) {
      FullHttpResponse response =
          createResponse(HttpResponseStatus.METHOD_NOT_ALLOWED, "expected GET or HEAD");
      response.headers().set(HttpHeaderNames.ALLOW, "GET, HEAD");
      return response;
    }
    return isReady.getAsBoolean()
        ? createResponse(HttpResponseStatus.OK, "ready")
        : createResponse(HttpResponseStatus.SERVICE_UNAVAILABLE, "not ready");
  }

  private static FullHttpResponse createResponse(HttpResponseStatus status, String text) {
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, status, Unpooled.copiedBuffer(text + "\n", UTF_8));
    response.headers().set(HttpHeaderNames.CONTENT_TYPE, "text/plain; charset=utf-8");
    HttpUtil.setContentLength(response, response.content().readableBytes());
    return response;
  }

  private final class RequestHandler extends SimpleChannelInboundHandler<FullHttpRequest> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, FullHttpRequest request) {
      var _ = context.writeAndFlush(routeRequest(request));
    }

    /** Stops reading from a client that does not read its responses. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      context.channel().config().setAutoRead(context.channel().isWritable());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
      var _ = context.close();
    }
  }
}
