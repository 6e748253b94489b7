package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gathers the requests for one node into the writes of that node's {@link Response.WriteSchedule}.
 * Without it, each event of a large cluster has packets of its own. Frames keep their order. See
 * journal/write-schedule.md.
 */
final class ScheduledWriter {
  /** While requests may wait, the node is asked for its schedule at least this often. */
  static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The load that an older schedule was made for may have ended. */
  static final long SCHEDULE_LIFETIME_NANOS = 2 * POLL_INTERVAL_NANOS;

  private final ClientLoop loop;
  private final FrameBuffer buffer;
  private final Consumer<Request.GetWriteSchedule> pollSender;
  private final Runnable flushAction = this::flushFrames;
  private Response.WriteSchedule schedule = new Response.WriteSchedule(0, 0);
  private long scheduleArrivalNanos;
  private long lastPollNanos;
  private long lastScheduledWriteNanos;
  private boolean isEnabled;
  private boolean isWriteScheduled;

  /**
   * {@code pollSender} must call {@link #flushFrames} first, and {@link #setSchedule} with the
   * answer.
   */
  ScheduledWriter(
      ClientLoop loop,
      Consumer<byte[]> frameSender,
      Consumer<Request.GetWriteSchedule> pollSender) {
    this.loop = loop;
    this.pollSender = pollSender;
    buffer = new FrameBuffer(frameSender);
    lastPollNanos = loop.getNanoTime();
    lastScheduledWriteNanos = lastPollNanos;
  }

  /** Declares that the node knows {@link Request.GetWriteSchedule}. */
  void enableSchedule() {
    isEnabled = true;
  }

  void setSchedule(Response.WriteSchedule newSchedule) {
    schedule = newSchedule;
    scheduleArrivalNanos = loop.getNanoTime();
  }

  /** Returns whether the node has a schedule, and asks for it again if that is due. */
  boolean pollSchedule() {
    if (!isEnabled) {
      return false;
    }
    long nowNanos = loop.getNanoTime();
    if (nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
      sendPoll(/* endsScheduledWrite= */ false);
    }
    return schedule.intervalNanos() > 0
        && nowNanos - scheduleArrivalNanos < SCHEDULE_LIFETIME_NANOS;
  }

  /** Sends {@code frame} within one and a half intervals. Requires {@link #pollSchedule}. */
  void sendFrame(byte[] frame) {
    if (buffer.isEmpty()) {
      loop.addFlushAction(flushAction);
      scheduleWrite(loop.getNanoTime());
    }
    buffer.addFrame(frame);
    if (buffer.isFull()) {
      flushFrames();
    }
  }

  void flushFrames() {
    if (!buffer.isEmpty()) {
      loop.removeFlushAction(flushAction);
      buffer.flushFrames();
    }
  }

  private void scheduleWrite(long nowNanos) {
    if (isWriteScheduled) {
      return;
    }
    isWriteScheduled = true;
    long intervalNanos = schedule.intervalNanos();
    long delayNanos = Math.floorMod(schedule.writeNanos() - nowNanos, intervalNanos);
    // Each answer shifts the times a little, which must not repeat the latest write.
    boolean isRepeat = nowNanos + delayNanos - lastScheduledWriteNanos < intervalNanos / 2;
    loop.schedule(isRepeat ? delayNanos + intervalNanos : delayNanos, this::runScheduledWrite);
  }

  private void runScheduledWrite() {
    isWriteScheduled = false;
    if (!buffer.isEmpty()) {
      lastScheduledWriteNanos = loop.getNanoTime();
      sendPoll(/* endsScheduledWrite= */ true);
    }
  }

  private void sendPoll(boolean endsScheduledWrite) {
    lastPollNanos = loop.getNanoTime();
    pollSender.accept(new Request.GetWriteSchedule(lastPollNanos, endsScheduledWrite));
  }
}
