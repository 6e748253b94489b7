package dev.dockslip.client;

import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.util.concurrent.TimeUnit;

/**
 * Gathers the batches of all producers for one node into few writes, where no {@link
 * ScheduledWriter} does: on a node with few clients, and in a closed loop.
 *
 * <p>Batches wait until they are a fixed share of the unanswered ones. By Little's law, that takes
 * the same share of the response time. A fast node or a light load adds no delay. Frames keep their
 * order. See journal/million-events.md.
 */
final class WriteCoalescer {
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** With fewer unanswered batches, the delay would slow callers that await each outcome. */
  static final int MIN_UNANSWERED_COUNT = 16;

  /** With faster answers, the delay is noticeable and saves nothing (journal/replica-costs.md). */
  static final long MIN_RESPONSE_NANOS = 3 * MAX_DELAY_NANOS;

  static final int WRITES_PER_RESPONSE_TIME = 4;

  private final ClientLoop loop;
  private final Connection connection;
  private final FrameBuffer waitingFrames;
  private long flushCount;

  /** Includes the waiting batches. */
  private int unansweredCount;

  /** How long the node last took to answer as many batches as were unanswered. */
  private long responseNanos;

  private long sampleStartNanos;

  /** The answers that end the current sample of {@link #responseNanos}. */
  private int remainingSampleCount;

  WriteCoalescer(ClientLoop loop, Connection connection) {
    this.loop = loop;
    this.connection = connection;
    waitingFrames = new FrameBuffer(connection::send);
  }

  /** Sends a request that is not a batch, together with the waiting ones. */
  void sendNow(byte[] frame) {
    flushFrames();
    connection.send(frame);
  }

  void sendBatch(byte[] frame) {
    waitingFrames.addFrame(frame);
    if (++unansweredCount == 1) {
      startSample();
    }
    flushIfDue();
    if (waitingFrames.getFrameCount() == 1) {
      long expectedCount = flushCount;
      loop.schedule(
          MAX_DELAY_NANOS,
          () -> {
            if (flushCount == expectedCount) {
              flushFrames();
            }
          });
    }
  }

  /** Reports that a batch was answered or abandoned. */
  void onBatchEnded() {
    unansweredCount--;
    if (--remainingSampleCount == 0) {
      responseNanos = loop.getNanoTime() - sampleStartNanos;
      startSample();
    }
    flushIfDue();
  }

  void flushFrames() {
    waitingFrames.flushFrames();
    flushCount++;
  }

  private void startSample() {
    sampleStartNanos = loop.getNanoTime();
    remainingSampleCount = unansweredCount;
  }

  private void flushIfDue() {
    if (unansweredCount < MIN_UNANSWERED_COUNT
        || responseNanos < MIN_RESPONSE_NANOS
        || waitingFrames.getFrameCount() * WRITES_PER_RESPONSE_TIME >= unansweredCount
        || waitingFrames.isFull()) {
      flushFrames();
    }
  }
}
