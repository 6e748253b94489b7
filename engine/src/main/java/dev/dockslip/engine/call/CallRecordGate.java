package dev.dockslip.engine.call;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds a committed call until the archive has its {@link CallRecord}, or until the timeout. After
 * a timeout, no call waits until the store has taken a record in time again. Runs on the event
 * loop.
 */
public final class CallRecordGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallRecordGate.class);
  private static final long WARNING_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final class HeldCall {
    final long deadlineNanos;

    /** Null once it is released, so that a pending write retains no request. */
    @Nullable PendingCall call;

    HeldCall(PendingCall call, long deadlineNanos) {
      this.call = call;
      this.deadlineNanos = deadlineNanos;
    }

    void releaseCall() {
      PendingCall released = call;
      call = null;
      if (released != null) {
        callConsumer.accept(released);
      }
    }
  }

  private final @Nullable LogArchive archive;
  private final long timeoutNanos;
  private final EventLoop eventLoop;
  private final Supplier<Placement> placementSupplier;
  private final Consumer<PendingCall> callConsumer;
  private final Deque<HeldCall> heldCalls = new ArrayDeque<>();
  private boolean isStoreLate;
  private long nextWarningNanos;

  /** Without an {@code archive}, each call passes to {@code callConsumer} at once. */
  public CallRecordGate(
      @Nullable LogArchive archive,
      EventLoop eventLoop,
      Supplier<Placement> placementSupplier,
      Consumer<PendingCall> callConsumer) {
    this.archive = archive;
    timeoutNanos = archive == null ? 0 : archive.getCallRecordTimeout().toNanos();
    this.eventLoop = eventLoop;
    this.placementSupplier = placementSupplier;
    this.callConsumer = callConsumer;
    nextWarningNanos = eventLoop.getNanoTime();
  }

  public void submitCall(PendingCall call) {
    CallRecord record = call.record;
    if (archive == null || timeoutNanos == 0 || record == null) {
      callConsumer.accept(call);
      return;
    }
    HeldCall held = new HeldCall(call, eventLoop.getNanoTime() + timeoutNanos);
    archive.writeCallRecord(
        placementSupplier.get().timelineId(),
        record,
        () -> {
          isStoreLate &= eventLoop.getNanoTime() - held.deadlineNanos >= 0;
          held.releaseCall();
        });
    // The wait for an archived intent overlaps the write, and takes several requests.
    if (isStoreLate || call.requiresArchivedIntent) {
      held.releaseCall();
    } else {
      heldCalls.add(held);
    }
  }

  public void tick(long nowNanos) {
    for (HeldCall held; (held = heldCalls.peek()) != null; heldCalls.remove()) {
      if (held.call != null) {
        if (nowNanos - held.deadlineNanos < 0) {
          return;
        }
        isStoreLate = true;
        warnOfTimeout(nowNanos);
        held.releaseCall();
      }
    }
  }

  private void warnOfTimeout(long nowNanos) {
    if (nowNanos - nextWarningNanos >= 0) {
      nextWarningNanos = nowNanos + WARNING_INTERVAL_NANOS;
      LOGGER.warn(
          "The archive has not stored a call record within archive.call-record-timeout = {} ms. Until it does, calls do not wait for their records, and a restore may not find them",
          TimeUnit.NANOSECONDS.toMillis(timeoutNanos));
    }
  }
}
