package dev.dockslip.engine;

import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.util.function.Consumer;

/**
 * Answers a client's scheduled write with one write, if possible. It delays nothing for a client
 * that does not follow the {@link WriteScheduler}. Frames keep their order.
 */
final class ResponseCoalescer {
  /** An answer waits this fraction of the interval, and up to a tick, for the other partitions. */
  static final int LINGERS_PER_INTERVAL = 16;

  private final WriteScheduler scheduler;
  private final FrameBuffer buffer;
  private final Runnable timeoutTask = this::flushIfDue;
  private long lastRequestNanos;

  /** Whether the latest request has ended a scheduled write. */
  private boolean isScheduled;

  private boolean hasAnsweredWrite;

  /** Only an estimate, which decides whether waiting for further answers is worthwhile. */
  private int unansweredBatchCount;

  private long deadlineNanos;

  ResponseCoalescer(WriteScheduler scheduler, Consumer<byte[]> sender) {
    this.scheduler = scheduler;
    buffer = new FrameBuffer(sender);
    lastRequestNanos = scheduler.getNanoTime();
  }

  void recordRequest(Request request) {
    long nowNanos = scheduler.getNanoTime();
    scheduler.countRequest(nowNanos - lastRequestNanos, nowNanos);
    lastRequestNanos = nowNanos;
    isScheduled = request instanceof Request.GetWriteSchedule poll && poll.endsScheduledWrite();
    hasAnsweredWrite = false;
    if (request instanceof Request.Produce) {
      unansweredBatchCount++;
    }
  }

  void sendFrame(byte[] frame) {
    Class<?> type = FrameCodec.decodeHeader(frame).type();
    if (type == Response.Leader.class) {
      // A former leader leaves batches unanswered.
      unansweredBatchCount = 0;
    } else if (unansweredBatchCount > 0
        && (type == Response.Produced.class || type == Response.Failure.class)) {
      unansweredBatchCount--;
    }
    boolean isFirst = buffer.isEmpty();
    buffer.addFrame(frame);
    long delayNanos = isScheduled && !buffer.isFull() ? getMaxDelayNanos(type) : 0;
    if (delayNanos == 0) {
      flushFrames();
      return;
    }
    long newDeadlineNanos = scheduler.getNanoTime() + delayNanos;
    if (isFirst || newDeadlineNanos - deadlineNanos < 0) {
      deadlineNanos = newDeadlineNanos;
      scheduler.scheduleTask(deadlineNanos, timeoutTask);
    }
  }

  void flushFrames() {
    hasAnsweredWrite = true;
    buffer.flushFrames();
  }

  private long getMaxDelayNanos(Class<?> type) {
    long intervalNanos = scheduler.getIntervalNanos();
    long lingerNanos = intervalNanos / LINGERS_PER_INTERVAL;
    if (scheduler.getNanoTime() - lastRequestNanos >= 2 * intervalNanos) {
      // The client has paused, so no further frame is to be expected.
      return 0;
    } else if (type == Response.Produced.class) {
      return unansweredBatchCount == 0 ? 0 : lingerNanos;
    } else if (type == Response.Emits.class) {
      return hasAnsweredWrite || unansweredBatchCount > 0 ? intervalNanos : lingerNanos;
    }
    boolean hasNoCaller =
        type == Response.Done.class
            || type == Response.InputQuery.class
            || type == Response.WriteSchedule.class;
    return hasNoCaller ? intervalNanos : 0;
  }

  private void flushIfDue() {
    if (!buffer.isEmpty() && scheduler.getNanoTime() - deadlineNanos >= 0) {
      flushFrames();
    }
  }
}
