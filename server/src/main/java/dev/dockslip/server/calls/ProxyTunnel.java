package dev.dockslip.server.calls;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.Promise;
import java.io.IOException;

/**
 * Asks an HTTP proxy for a tunnel. Netty's proxy handler does not fit: it must make the connection
 * itself, to one address.
 */
final class ProxyTunnel extends SimpleChannelInboundHandler<HttpObject> {
  private final Promise<Boolean> result;

  private ProxyTunnel(Promise<Boolean> result) {
    this.result = result;
  }

  /** Succeeds once {@code channel} leads to {@code authority}, and its pipeline is empty again. */
  static Future<?> open(Channel channel, String authority) {
    Promise<Boolean> result = channel.eventLoop().newPromise();
    channel.pipeline().addLast(new HttpClientCodec(), new ProxyTunnel(result));
    FullHttpRequest request =
        new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.CONNECT, authority);
    request.headers().set(HttpHeaderNames.HOST, authority);
    var _ = channel.writeAndFlush(request, channel.voidPromise());
    return result;
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpResponse head && !head.status().equals(HttpResponseStatus.OK)) {
      result.tryFailure(new IOException("the proxy answered with status " + head.status().code()));
    } else if (message instanceof LastHttpContent && !result.isDone()) {
      context.pipeline().remove(this).remove(HttpClientCodec.class);
      result.trySuccess(true);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    result.tryFailure(new IOException("the proxy closed the connection"));
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    result.tryFailure(cause);
  }
}
