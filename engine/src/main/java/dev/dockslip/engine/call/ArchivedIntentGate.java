package dev.dockslip.engine.call;

import dev.dockslip.engine.archive.ArchiveBarrier;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ArchiveMessage;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the committed calls of services that require archived intents, until no restore at the
 * latest point can lose them. Each partition's {@link CallWindow} bounds them. Runs on the event
 * loop.
 */
public final class ArchivedIntentGate {
  private static final long SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private record HeldCall(PendingCall call, long round) {}

  private final CallScheduler scheduler;
  private final @Nullable ArchiveBarrier barrier;
  private final Deque<HeldCall> heldCalls = new ArrayDeque<>();
  private long nextScanNanos;

  /** Without a {@code barrier}, as on a node without an archive, held calls are never sent. */
  public ArchivedIntentGate(
      CallScheduler scheduler, @Nullable ArchiveBarrier barrier, long nowNanos) {
    this.scheduler = scheduler;
    this.barrier = barrier;
    nextScanNanos = nowNanos;
  }

  public void submitCall(PendingCall call) {
    if (call.requiresArchivedIntent) {
      heldCalls.add(new HeldCall(call, barrier == null ? Long.MAX_VALUE : barrier.getNextRound()));
    } else {
      scheduler.submitCall(call);
    }
  }

  public void handleProgress(
      Response.ArchiveProgress response, Placement placement, long nowNanos) {
    if (barrier != null) {
      barrier.handleProgress(response, placement, nowNanos);
    }
  }

  public void handleMessage(
      int peerId, ArchiveMessage message, Placement placement, long nowNanos) {
    if (barrier != null) {
      barrier.handleMessage(peerId, message, placement, nowNanos);
    }
  }

  /** See {@link ArchiveBarrier#addLocation}. */
  public Message addLocation(Response.ArchiveProgress progress, Placement placement) {
    return barrier == null ? progress : barrier.addLocation(progress, placement);
  }

  public void tick(long nowNanos, Placement placement) {
    if (barrier != null) {
      while (!heldCalls.isEmpty() && heldCalls.element().round() <= barrier.getCompletedRound()) {
        scheduler.submitCall(heldCalls.remove().call());
      }
      barrier.tick(nowNanos, placement, !heldCalls.isEmpty());
    }
    if (nowNanos - nextScanNanos >= 0) {
      nextScanNanos = nowNanos + SCAN_INTERVAL_NANOS;
      heldCalls.removeIf(held -> ServiceQueue.endIfObsolete(held.call(), nowNanos));
    }
  }
}
