package dev.dockslip.engine.call;

import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.protocol.Limits;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;

/** Compared by identity, so that the late result of an attempt that timed out is ignored. */
final class Attempt {
  /** Whether the request can have left. The transport and the timeout race to end the queueing. */
  enum Delivery {
    QUEUED,
    STARTED,
    CANCELLED
  }

  final AtomicReference<Delivery> delivery = new AtomicReference<>(Delivery.STARTED);
  final PendingCall call;
  final Priority priority;
  final boolean isFailing;
  final boolean isFromBurst;

  /** Whether the call was taken from the back of its queue. */
  final boolean wasNewest;

  /** Whether {@link ServiceLimiter} counts the attempt as one that may time out. */
  boolean isRestricted;

  /** See {@link CrashSuspects}. */
  boolean isTrial;

  /** The time at which the request was passed to the transport. */
  long startNanos;

  /** The time at which a sent attempt counts as unanswered. */
  long endNanos;

  /** Orders the sent attempts that have the same {@link #endNanos}. */
  long sequence;

  /** Whether {@link #endNanos} was postponed after a stall of the event loop. */
  boolean isExtended;

  // The state of the attempt in its ResponseBudget.
  final CompletableFuture<Boolean> reservation = new CompletableFuture<>();

  /** The size of the reservation. Guarded by this attempt. */
  int maxResponseBytes = Limits.MAX_PAYLOAD_BYTES;

  /** What the pool holds for the response before its full reservation. Guarded by this attempt. */
  int partialBytes;

  volatile boolean isAwaitingMemory;
  volatile boolean hasEnded;
  int chargedBytes;

  Attempt(PendingCall call, boolean wasNewest) {
    this.wasNewest = wasNewest;
    this.call = call;
    priority = call.getPriority();
    isFailing = call.isFailing();
    isFromBurst = call.isInBurst;
  }
}
