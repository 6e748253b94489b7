package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.TraceContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One element of an output or outbox. A <em>block</em> is a concatenation of encoded emits.
 *
 * @param isLegacy whether a release before data format 4 has stored the payload
 * @param origin for a message since data format 5, a hash that a repetition of it shares
 */
public record Emit(
    String keyType,
    String key,
    long invocationId,
    byte[] payload,
    @Nullable TraceContext traceContext,
    boolean isLegacy,
    long origin) {
  public static final long NO_ORIGIN = 0;

  /** The flags that follow the payload. Before data format 4, there was only this one. */
  private static final int HAS_TRACE = 1;

  private static final int IS_MARKED = 2;
  private static final int HAS_ORIGIN = 4;

  /** Replaces an emit of an erased key, so that the others keep their sequences. */
  public static final Emit ERASED = new Emit("", "", 0, new byte[0]);

  /** Creates an emit of this release. */
  public Emit(
      String keyType,
      String key,
      long invocationId,
      byte[] payload,
      @Nullable TraceContext traceContext) {
    this(keyType, key, invocationId, payload, traceContext, /* isLegacy= */ false, NO_ORIGIN);
  }

  /** Creates an emit without trace context. */
  public Emit(String keyType, String key, long invocationId, byte[] payload) {
    this(keyType, key, invocationId, payload, null);
  }

  public boolean isErased() {
    return keyType.isEmpty();
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(keyType).writeString(key).writeVarint(invocationId).writeBytes(payload);
    writer.writeByte(
        (traceContext == null ? 0 : HAS_TRACE)
            | (isLegacy ? 0 : IS_MARKED)
            | (origin == NO_ORIGIN ? 0 : HAS_ORIGIN));
    if (traceContext != null) {
      traceContext.writeTo(writer);
    }
    if (origin != NO_ORIGIN) {
      writer.writeLong(origin);
    }
  }

  public static Emit readFrom(ByteReader reader) {
    String keyType = reader.readString();
    String key = reader.readString();
    long invocationId = reader.readVarint();
    byte[] payload = reader.readBytes();
    int flags = reader.readByte();
    if ((flags & ~(HAS_TRACE | IS_MARKED | HAS_ORIGIN)) != 0) {
      throw new MalformedDataException("an emit has the unknown flags " + flags);
    }
    return new Emit(
        keyType,
        key,
        invocationId,
        payload,
        (flags & HAS_TRACE) == 0 ? null : TraceContext.readFrom(reader),
        (flags & IS_MARKED) == 0,
        (flags & HAS_ORIGIN) == 0 ? NO_ORIGIN : reader.readLong());
  }

  public static List<Emit> readBlock(byte[] block) {
    List<Emit> emits = new ArrayList<>();
    for (ByteReader reader = new ByteReader(block); reader.hasRemaining(); ) {
      emits.add(readFrom(reader));
    }
    return emits;
  }
}
