package dev.dockslip.verification.simulation.lifecycle;

import dev.dockslip.verification.simulation.application.KeyId;
import dev.dockslip.verification.simulation.kernel.Simulator;
import org.jspecify.annotations.Nullable;

/** A request that its client repeats until it completes. It takes effect between those times. */
final class Operation {
  static final long INCOMPLETE = Long.MAX_VALUE;

  enum Kind {
    APPEND,
    DELETE,
    BROADCAST,
    ERASE,
    PURGE
  }

  final Kind kind;
  final String id;
  final String keyType;

  /** Null for an operation on all keys of the type. */
  final @Nullable String key;

  final long startNanos;

  /** The first completion, which a restore may have lost since. */
  long firstEndNanos = INCOMPLETE;

  long endNanos = INCOMPLETE;

  /** Whether an event has the outcome {@code FAILED}. */
  boolean isFailed;

  /** Whether an erasure was complete before a restore, which must therefore keep or repeat it. */
  boolean isArchived;

  Operation(Kind kind, String id, String keyType, @Nullable String key, long startNanos) {
    this.kind = kind;
    this.id = id;
    this.keyType = keyType;
    this.key = key;
    this.startNanos = startNanos;
  }

  void complete(long nowNanos) {
    firstEndNanos = Math.min(firstEndNanos, nowNanos);
    endNanos = nowNanos;
  }

  boolean isComplete() {
    return endNanos != INCOMPLETE;
  }

  boolean isEvent() {
    return kind == Kind.APPEND || kind == Kind.DELETE;
  }

  boolean isRemoval() {
    return kind == Kind.DELETE || kind == Kind.ERASE || kind == Kind.PURGE;
  }

  boolean isSuccessfulBefore(long timeNanos) {
    return !isFailed && endNanos < timeNanos;
  }

  boolean appliesTo(KeyId keyId) {
    return keyType.equals(keyId.keyType()) && (key == null || key.equals(keyId.key()));
  }

  @Override
  public String toString() {
    return "%s of %s/%s (%s to %s)"
        .formatted(
            id,
            keyType,
            key == null ? "*" : key,
            Simulator.formatTime(startNanos),
            isComplete() ? Simulator.formatTime(endNanos) : "now");
  }
}
