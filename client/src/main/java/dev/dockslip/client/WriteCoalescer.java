package dev.dockslip.client;

import dev.dockslip.protocol.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Gathers the batches of all producers for one node into few writes. Without it, the packets of a
 * cluster grow with its clients times its nodes, whatever the load.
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

  /** A larger write saves no packets. */
  static final int MAX_WAITING_BYTES = 64 << 10;

  private final ClientLoop loop;
  private final Connection connection;
  private final List<byte[]> waitingFrames = new ArrayList<>();
  private long waitingBytes;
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
  }

  /** Sends a request that is not a batch, together with the waiting ones. */
  void sendNow(byte[] frame) {
    flushFrames();
    connection.send(frame);
  }

  void sendBatch(byte[] frame) {
    waitingFrames.add(frame);
    waitingBytes += frame.length;
    if (++unansweredCount == 1) {
      startSample();
    }
    flushIfDue();
    if (waitingFrames.size() == 1) {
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
    waitingFrames.forEach(connection::send);
    waitingFrames.clear();
    waitingBytes = 0;
    flushCount++;
  }

  private void startSample() {
    sampleStartNanos = loop.getNanoTime();
    remainingSampleCount = unansweredCount;
  }

  private void flushIfDue() {
    if (unansweredCount < MIN_UNANSWERED_COUNT
        || responseNanos < MIN_RESPONSE_NANOS
        || waitingFrames.size() * WRITES_PER_RESPONSE_TIME >= unansweredCount
        || waitingBytes >= MAX_WAITING_BYTES) {
      flushFrames();
    }
  }
}
