package dev.dockslip.engine.message;

import dev.dockslip.engine.invocation.Effects;
import dev.dockslip.engine.invocation.Trigger;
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
 * invocation runs again. The hash is part of the format.
 */
public final class MessageOrigins {
  /** The first format version whose outboxes store origins, and resend lost messages. */
  public static final int FORMAT_VERSION = 5;

  private static final XXHash64 HASH = XXHashFactory.safeInstance().hash64();

  private final ByteWriter scratch = new ByteWriter();

  /** Returns the origin of each of one invocation's {@code messages}. Equal messages differ. */
  long[] computeOrigins(KeyId sender, Trigger trigger, List<Effects.KeyMessage> messages) {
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
      long origin = hash + (counts == null ? 1 : counts.merge(hash, 1, Integer::sum));
      origins[index] = origin == Emit.NO_ORIGIN ? ~origin : origin;
    }
    return origins;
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
