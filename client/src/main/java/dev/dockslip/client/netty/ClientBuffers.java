package dev.dockslip.client.netty;

import dev.dockslip.protocol.transport.Connection;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;

/** One Java client's share of a node's {@link BufferBudget}. */
final class ClientBuffers extends ChannelInboundHandlerAdapter {
  private final BufferBudget budget;
  private final BufferBudget.Transfer input;
  private final BufferBudget.Transfer output;

  /** Holds {@code inputBytes}. While reading is suspended, they wait for {@code output}. */
  private BufferBudget.Transfer inputHolder;

  private int inputBytes;

  ClientBuffers(Channel channel, BufferBudget budget) {
    this.budget = budget;
    input = budget.openTransfer(channel);
    output = budget.openTransfer(channel);
    inputHolder = input;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    context.pipeline().addBefore(context.name(), null, new OutputAccounting(output));
  }

  /** Takes no further requests from a client that is behind with its responses. */
  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    boolean isWritable = context.channel().isWritable();
    context.channel().config().setAutoRead(isWritable);
    inputHolder.addBufferedBytes(-inputBytes);
    inputHolder = isWritable ? input : output;
    inputHolder.addBufferedBytes(inputBytes);
    context.fireChannelWritabilityChanged();
  }

  /**
   * One connection gets no more than the largest frame needs. It always gets a small amount,
   * because the incoming frames of others cannot be refused, and may fill even the budget's
   * reserve.
   */
  boolean ensureCapacity(int frameBytes) {
    long unsentBytes = output.getBufferedBytes() + frameBytes;
    return unsentBytes <= Connection.MAX_FRAME_BYTES
        && (budget.ensureCapacity(frameBytes, unsentBytes)
            || unsentBytes <= BufferBudget.MAX_SMALL_MESSAGE_BYTES);
  }

  /** {@code bufferedBytes} is the memory of the incomplete frame that a read has left. */
  void recordInput(int receivedBytes, int bufferedBytes) {
    input.addTransferredBytes(receivedBytes);
    int addedBytes = bufferedBytes - inputBytes;
    inputBytes = bufferedBytes;
    inputHolder.addBufferedBytes(addedBytes);
  }
}
