package dev.dockslip.client.netty;

import static dev.dockslip.client.netty.BufferBudget.PROGRESS_BYTES;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;

/** Charges each buffer that a channel writes to a budget, until the socket has taken all of it. */
public final class OutputAccounting extends ChannelOutboundHandlerAdapter {
  /** The objects that a pending write keeps, which outweigh a short response. */
  private static final int WRITE_OVERHEAD_BYTES = 256;

  private final BufferBudget.Transfer transfer;

  public OutputAccounting(BufferBudget.Transfer transfer) {
    this.transfer = transfer;
  }

  /** Writes a large buffer in slices, whose completions show that the client is reading. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf buffer = (ByteBuf) message;
    int byteCount = buffer.readableBytes() + WRITE_OVERHEAD_BYTES;
    transfer.addBufferedBytes(byteCount);
    while (buffer.readableBytes() > PROGRESS_BYTES) {
      var unused =
          context
              .write(buffer.readRetainedSlice(PROGRESS_BYTES))
              .addListener(result -> transfer.addTransferredBytes(PROGRESS_BYTES));
    }
    int remainingBytes = buffer.readableBytes();
    var unused =
        context
            .write(buffer, promise.unvoid())
            .addListener(
                result -> {
                  transfer.addBufferedBytes(-byteCount);
                  transfer.addTransferredBytes(remainingBytes);
                });
  }
}
