package dev.dockslip.engine.message;

import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Request;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/**
 * A message's <em>origin</em> is a hash of its sender, that invocation's input, its target and its
 * content. Unlike an invocation id or a position in an outbox, it is the same when a lost
 * invocation runs again. Its highest three bits are flags. The hash is part of the format.
 */
public final class MessageOrigins {
  /** The first format version whose outboxes store origins, and resend lost messages. */
  public static final int FORMAT_VERSION = 5;

  /** The chain of messages has started with an idempotency key, which expires. */
  private static final long REUSABLE_FLAG = 1L << 63;

  /** An input of the chain has waited in an inbox past the end of a {@link RepetitionWindow}. */
  static final long DELAYED_FLAG = 1L << 62;

  /** The message repeats none, whatever its hash. The next message of a chain decides anew. */
  static final long NEW_FLAG = 1L << 61;

  private static final long HASH_MASK = NEW_FLAG - 1;

  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private final ByteWriter scratch = new ByteWriter();

  /** Returns the origin of each of one invocation's {@code messages}. Equal messages differ. */
  long[] computeOrigins(
      Journal journal, KeyId sender, Invocation invocation, List<Effects.KeyMessage> messages) {
    Trigger trigger = invocation.trigger();
    long flags = computeFlags(journal, invocation);
    sender.writeTo(scratch.clear());
    switch (trigger) {
      case Trigger.Event event -> event.writeIdentity(scratch.writeByte(0));
      case Trigger.Timer timer ->
          scratch.writeByte(1).writeString(timer.name()).writeVarint(timer.dueTime());
      case Trigger.AsyncResult result -> scratch.writeByte(2).writeString(result.callId());
    }
    long seed = hashFields(trigger.payload(), 0);
    long[] origins = new long[messages.size()];
    Map<Long, Integer> counts = origins.length == 1 ? null : new HashMap<>();
    for (int index = 0; index < origins.length; index++) {
      Effects.KeyMessage message = messages.get(index);
      scratch.clear().writeString(message.keyType()).writeString(message.key());
      long hash = hashFields(message.payload(), seed);
      long origin = getHash(hash + (counts == null ? 1 : counts.merge(hash, 1, Integer::sum)));
      origins[index] = flags | (origin == Emit.NO_ORIGIN ? HASH_MASK : origin);
    }
    return origins;
  }

  /** Returns {@code origin} without its flags, which can differ in a repetition. */
  public static long getHash(long origin) {
    return origin & HASH_MASK;
  }

  static boolean hasReusableIdentity(Trigger.Event event) {
    return IdempotencyTable.isIdempotent(event) || (event.origin() & REUSABLE_FLAG) != 0;
  }

  private static long computeFlags(Journal journal, Invocation invocation) {
    if (!(invocation.trigger() instanceof Trigger.Event event) || !hasReusableIdentity(event)) {
      return 0;
    }
    if ((event.origin() & DELAYED_FLAG) != 0) {
      return REUSABLE_FLAG | DELAYED_FLAG;
    }
    return REUSABLE_FLAG | (RepetitionWindow.hasEnded(journal, invocation.time()) ? NEW_FLAG : 0);
  }

  /** Returns the origin of the input at {@code index} of an outbox's {@code batch}. */
  public static long readOrigin(Request.Produce batch, int index) {
    byte[] origins = batch.token().value();
    return origins.length == 0
        ? Emit.NO_ORIGIN
        : new ByteReader(origins, index * Long.BYTES, Long.BYTES).readLong();
  }

  /** Hashes {@link #scratch}, and then {@code payload}. */
  private long hashFields(byte[] payload, long seed) {
    return HASH.hash(
        payload, 0, payload.length, HASH.hash(scratch.getBuffer(), 0, scratch.getSize(), seed));
  }
}
