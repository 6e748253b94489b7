package dev.dockslip.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class WriteCoalescerTest implements Connection {
  private static final int BUSY_COUNT = 120;

  private final ManualEventLoop loop = new ManualEventLoop();
  private final List<byte[]> sentFrames = new ArrayList<>();
  private final WriteCoalescer writes =
      new WriteCoalescer(new ClientLoop(loop, new SplittableRandom(1)), this);

  @Test
  void fewUnansweredBatchesAreNotDelayed() {
    answerBatchAfter(WriteCoalescer.MIN_RESPONSE_NANOS);
    for (int round = 1; round <= 10; round++) {
      sendBatches(WriteCoalescer.MIN_UNANSWERED_COUNT - 1);
      assertThat(sentFrames).hasSize(round * (WriteCoalescer.MIN_UNANSWERED_COUNT - 1));
      loop.advanceTime(Duration.ofNanos(WriteCoalescer.MIN_RESPONSE_NANOS));
      endBatches(WriteCoalescer.MIN_UNANSWERED_COUNT - 1);
    }
  }

  @Test
  void batchesWaitUntilTheyAreTheirShareOfTheUnansweredOnes() {
    fillLink();
    int count = BUSY_COUNT / (WriteCoalescer.WRITES_PER_RESPONSE_TIME - 1);

    sendBatches(count - 1);
    assertThat(sentFrames).isEmpty();
    sendBatches(1);
    assertThat(sentFrames).hasSize(count);
  }

  @Test
  void batchesStopWaitingOnceTheNodeAnswersQuickly() {
    fillLink();
    loop.advanceTime(Duration.ofNanos(WriteCoalescer.MIN_RESPONSE_NANOS - 1));
    endBatches(1);

    sendBatches(1);

    assertThat(sentFrames).hasSize(1);
  }

  @Test
  void answersReleaseTheWaitingBatches() {
    fillLink();
    sendBatches(1);

    endBatches(BUSY_COUNT);

    assertThat(sentFrames).hasSize(1);
  }

  @Test
  void delayAndSizeAreBounded() {
    fillLink();
    sendBatches(2);
    loop.advanceTime(Duration.ofNanos(WriteCoalescer.MAX_DELAY_NANOS));
    assertThat(sentFrames).hasSize(2);

    writes.sendBatch(new byte[FrameBuffer.FULL_BYTES]);
    assertThat(sentFrames).hasSize(3);
  }

  @Test
  void otherRequestDoesNotOvertakeAWaitingBatch() {
    fillLink();

    writes.sendBatch(new byte[] {1});
    writes.sendNow(new byte[] {2});

    assertThat(sentFrames).containsExactly(new byte[] {1}, new byte[] {2});
  }

  @Override
  public void send(byte[] frame) {
    sentFrames.add(frame);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public void close() {}

  private void answerBatchAfter(long responseNanos) {
    sendBatches(1);
    loop.advanceTime(Duration.ofNanos(responseNanos));
    endBatches(1);
    sentFrames.clear();
  }

  private void fillLink() {
    answerBatchAfter(WriteCoalescer.MIN_RESPONSE_NANOS);
    sendBatches(BUSY_COUNT);
    writes.flushFrames();
    sentFrames.clear();
  }

  private void sendBatches(int count) {
    for (int index = 0; index < count; index++) {
      writes.sendBatch(new byte[1]);
    }
  }

  private void endBatches(int count) {
    for (int index = 0; index < count; index++) {
      writes.onBatchEnded();
    }
  }
}
