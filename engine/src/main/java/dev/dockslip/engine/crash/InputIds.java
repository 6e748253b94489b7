package dev.dockslip.engine.crash;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.Crash;

/** Computes the ids of a {@link Crash.Run}. They are never 0, and the same on all nodes. */
public final class InputIds {
  private static final Hasher64 HASHER = Hashing.komihash5_0();

  private InputIds() {}

  /** Covers the number of calls, because the run after each call executes other code. */
  public static long hashKeyAndStep(KeyId keyId, Invocation invocation) {
    return HASHER.hashBytesToLong(keyId.getRowKey()) + invocation.calls().size();
  }

  /** Omits the invocation id, which each leader assigns anew until it has committed. */
  public static long computeInputId(long keyHash, Trigger trigger) {
    return switch (trigger) {
      case Trigger.Event event -> combineHashes(keyHash, event.producerId(), event.position());
      case Trigger.Timer timer -> combineHashes(keyHash, timer.name(), timer.dueTime());
      case Trigger.AsyncResult result -> combineHashes(keyHash, result.callId(), 0);
    };
  }

  /** Recognizes an event that a client submits again without an idempotency key or position. */
  public static long computeContentId(long keyHash, Trigger trigger) {
    return HASHER.hashLongLongToLong(keyHash, HASHER.hashBytesToLong(trigger.payload())) | 1;
  }

  public static long computeCallId(String callId) {
    return HASHER.hashCharsToLong(callId) | 1;
  }

  private static long combineHashes(long keyHash, String name, long number) {
    return HASHER.hashLongLongLongToLong(keyHash, name.hashCode(), number) | 1;
  }
}
