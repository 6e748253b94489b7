package dev.dockslip.server.calls;

import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import java.util.function.IntConsumer;

/**
 * Precedes the HTTP decoder, and reports the size of each read after it was decoded. While the
 * channel's auto-read is off, it drops the reads that the decoder requests for incomplete headers.
 */
final class ReadThrottle extends ChannelDuplexHandler {
  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 16 << 10;

  private final IntConsumer byteCountListener;

  ReadThrottle(IntConsumer byteCountListener) {
    this.byteCountListener = byteCountListener;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context
        .channel()
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    int byteCount = ((ByteBuf) message).readableBytes();
    context.fireChannelRead(message);
    byteCountListener.accept(byteCount);
  }

  @Override
  public void read(ChannelHandlerContext context) {
    if (context.channel().config().isAutoRead()) {
      context.read();
    }
  }
}
