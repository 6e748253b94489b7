package dev.dockslip.client;

import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.FrameBuffer;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gathers the requests for one node into the writes of that node's {@link Response.WriteSchedule}.
 * Without it, each event of a large cluster has packets of its own. Frames keep their order. See
 * journal/write-schedule.md.
 */
final class WriteCoalescer {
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

  /** {@code pollSender} must call {@link #sendNow}, and pass the answer to {@link #setSchedule}. */
  WriteCoalescer(
      ClientLoop loop, Connection connection, Consumer<Request.GetWriteSchedule> pollSender) {
    this.loop = loop;
    this.pollSender = pollSender;
    buffer = new FrameBuffer(connection::send);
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

  /** Sends {@code frame} together with the waiting ones. */
  void sendNow(byte[] frame) {
    buffer.addFrame(frame);
    flushFrames();
  }

  /** Sends {@code frame} with the next write, which is within one and a half intervals. */
  void sendOnSchedule(byte[] frame) {
    long nowNanos = loop.getNanoTime();
    if (buffer.isEmpty() && hasInterval(nowNanos)) {
      loop.addFlushAction(flushAction);
      scheduleWrite(nowNanos);
    }
    buffer.addFrame(frame);
    if (!hasInterval(nowNanos) || buffer.isFull()) {
      flushFrames();
    }
    if (isEnabled && nowNanos - lastPollNanos >= POLL_INTERVAL_NANOS) {
      sendPoll(/* endsScheduledWrite= */ false);
    }
  }

  void flushFrames() {
    loop.removeFlushAction(flushAction);
    buffer.flushFrames();
  }

  private boolean hasInterval(long nowNanos) {
    return schedule.intervalNanos() > 0
        && nowNanos - scheduleArrivalNanos < SCHEDULE_LIFETIME_NANOS;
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
