package dev.dockslip.server.http;

import dev.dockslip.client.netty.BufferBudget;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequestDecoder;
import java.util.List;

/** Charges an incomplete head or trailer to a budget, which closes the connection if it stalls. */
final class BudgetedRequestDecoder extends HttpRequestDecoder {
  /** The objects of one parsed header, without its text. */
  static final int HEADER_OVERHEAD_BYTES = 144;

  /** A name of one letter, a colon and the line's end. */
  private static final int MIN_HEADER_BYTES = 3;

  private final BufferBudget.Transfer transfer;

  /** The bytes that have been parsed since the last message was passed on. */
  private long parsedBytes;

  BudgetedRequestDecoder(HttpDecoderConfig config, BufferBudget.Transfer transfer) {
    super(config);
    this.transfer = transfer;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
    super.channelRead(context, message);
    transfer.setBufferedBytes(
        parsedBytes * (HEADER_OVERHEAD_BYTES / MIN_HEADER_BYTES) + internalBuffer().capacity());
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf buffer, List<Object> messages)
      throws Exception {
    int startIndex = buffer.readerIndex();
    super.decode(context, buffer, messages);
    if (messages.isEmpty()) {
      parsedBytes += buffer.readerIndex() - startIndex;
    } else {
      parsedBytes = 0;
      transfer.setBufferedBytes(0);
    }
  }
}
