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
 * the same share of the response time, so a fast node or a light load adds no delay. Frames keep
 * their order. See journal/million-events.md.
 */
final class WriteCoalescer {
  static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** With fewer unanswered batches, the delay would slow callers that await each outcome. */
  static final int MIN_UNANSWERED_COUNT = 16;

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
    unansweredCount++;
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
    flushIfDue();
  }

  void flushFrames() {
    waitingFrames.forEach(connection::send);
    waitingFrames.clear();
    waitingBytes = 0;
    flushCount++;
  }

  private void flushIfDue() {
    if (unansweredCount < MIN_UNANSWERED_COUNT
        || waitingFrames.size() * WRITES_PER_RESPONSE_TIME >= unansweredCount
        || waitingBytes >= MAX_WAITING_BYTES) {
      flushFrames();
    }
  }
}
