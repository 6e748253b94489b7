package dev.dockslip.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private static final long MEBIBYTE = 1 << 20;

  private long nanoTime;
  private final BufferBudget budget = new BufferBudget(10 * MEBIBYTE, () -> nanoTime);

  private final class Client {
    final EmbeddedChannel channel = new EmbeddedChannel(new ChannelInboundHandlerAdapter());
    final BufferBudget.Transfer transfer = budget.openTransfer(channel);

    Client(long bufferedBytes) {
      transfer.setBufferedBytes(bufferedBytes);
    }
  }

  @Test
  void admitsOnlySmallMessagesUntilATransferHasStalled() {
    Client client = new Client(10 * MEBIBYTE);

    assertThat(budget.ensureCapacity(MEBIBYTE, MEBIBYTE)).isFalse();
    assertThat(budget.ensureCapacity(1000, 1000)).isTrue();
    assertThat(client.channel.isOpen()).isTrue();

    nanoTime += BufferBudget.STALL_TIMEOUT.toNanos();
    assertThat(budget.ensureCapacity(10 * MEBIBYTE, 10 * MEBIBYTE)).isTrue();
    assertThat(client.channel.isOpen()).isFalse();
  }

  @Test
  void closesTricklingClientInsteadOfOlderAndLargerOneThatMakesProgress() {
    Client progressing = new Client(8 * MEBIBYTE);
    Client trickling = new Client(2 * MEBIBYTE);
    nanoTime += BufferBudget.STALL_TIMEOUT.toNanos();
    progressing.transfer.addTransferredBytes(BufferBudget.PROGRESS_BYTES);
    trickling.transfer.addTransferredBytes(1000);

    assertThat(budget.ensureCapacity(3 * MEBIBYTE, 3 * MEBIBYTE)).isFalse();

    assertThat(progressing.channel.isOpen()).isTrue();
    assertThat(trickling.channel.isOpen()).isFalse();
  }

  @Test
  void closesOldestClientAtOnceAboveTwiceTheBudget() {
    Client first = new Client(8 * MEBIBYTE);
    Client second = new Client(12 * MEBIBYTE);
    assertThat(first.channel.isOpen()).isTrue();

    second.transfer.setBufferedBytes(13 * MEBIBYTE);

    assertThat(first.channel.isOpen()).isFalse();
    assertThat(second.channel.isOpen()).isTrue();
  }

  @Test
  void javaClientGetsSmallReadsWhileIncomingFramesFillTheReserve() {
    new Client(20 * MEBIBYTE);
    ClientBuffers reader = new ClientBuffers(new EmbeddedChannel(), budget);

    assertThat(reader.ensureCapacity(1000)).isTrue();
    assertThat(reader.ensureCapacity(1 << 20)).isFalse();
  }

  @Test
  void closedClientHoldsNothingEvenIfItsWritesCompleteLater() {
    Client client = new Client(10 * MEBIBYTE);

    client.channel.close().syncUninterruptibly();
    client.transfer.setBufferedBytes(client.transfer.getBufferedBytes() - MEBIBYTE);

    assertThat(budget.ensureCapacity(10 * MEBIBYTE, 10 * MEBIBYTE)).isTrue();
    assertThat(budget.ensureCapacity(10 * MEBIBYTE + 1, 10 * MEBIBYTE + 1)).isFalse();
  }
}
