package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.message.Input;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A submitted input that the producer still tracks. It belongs to the loop once it is queued. */
final class PendingInput {
  /** The approximate heap size of this object, its future, its {@link Input} and array headers. */
  private static final int OVERHEAD_BYTES = 160;

  private static final byte[] NO_PAYLOAD = {};

  private final CompletableFuture<Outcome> future;
  private final long queueTimeNanos;
  private Input input;

  /** A final outcome for this position that preceded the answer to the input's batch. */
  private @Nullable Outcome earlyOutcome;

  /** Null once it has counted the outcome. */
  private @Nullable ClosedLoopDetector detector;

  PendingInput(
      Input input,
      long queueTimeNanos,
      CompletableFuture<Outcome> future,
      ClosedLoopDetector detector) {
    detector.countSubmission();
    this.detector = detector;
    this.queueTimeNanos = queueTimeNanos;
    this.input = input;
    this.future = future;
  }

  /** Returns the bytes that an input takes from the producer's buffer. */
  static int getCost(String key, byte[] payload, @Nullable TraceContext traceContext) {
    return OVERHEAD_BYTES + key.length() + payload.length + TraceContext.getSize(traceContext);
  }

  int getCost() {
    return getCost(input.key(), input.payload(), input.traceContext());
  }

  Input getInput() {
    return input;
  }

  /** Returns the {@link Placement#hashKey} of its key. */
  long getKeyHash() {
    return Placement.hashKey(input.key());
  }

  long getPosition() {
    return input.position();
  }

  long getSubmitTimeNanos() {
    return input.submitNanos();
  }

  /** Returns when the producer got the input, which starts its timeouts. */
  long getQueueTimeNanos() {
    return queueTimeNanos;
  }

  @Nullable Outcome getEarlyOutcome() {
    return earlyOutcome;
  }

  void setEarlyOutcome(@Nullable Outcome outcome) {
    earlyOutcome = outcome;
  }

  /** Drops the payload of an accepted input, and returns its size. */
  int discardPayload() {
    int byteCount = input.payload().length;
    input =
        new Input(
            input.position(),
            input.keyType(),
            input.key(),
            NO_PAYLOAD,
            input.traceContext(),
            input.submitNanos());
    return byteCount;
  }

  /** Reports {@code outcome}, unless one has been reported. */
  void complete(Outcome outcome) {
    if (detector != null) {
      detector.countCompletion();
      detector = null;
    }
    future.complete(outcome);
  }
}
