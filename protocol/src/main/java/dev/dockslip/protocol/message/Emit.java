package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One element of an output or outbox. A <em>block</em> is a concatenation of encoded emits.
 *
 * @param isLegacy whether a release before data format 4 has stored the payload
 */
public record Emit(
    String keyType,
    String key,
    long invocationId,
    byte[] payload,
    @Nullable TraceContext traceContext,
    boolean isLegacy) {
  /** Creates an emit of this release. */
  public Emit(
      String keyType,
      String key,
      long invocationId,
      byte[] payload,
      @Nullable TraceContext traceContext) {
    this(keyType, key, invocationId, payload, traceContext, /* isLegacy= */ false);
  }

  /** Creates an emit without trace context. */
  public Emit(String keyType, String key, long invocationId, byte[] payload) {
    this(keyType, key, invocationId, payload, null);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(keyType).writeString(key).writeVarint(invocationId).writeBytes(payload);
    new PayloadTrailer(traceContext, isLegacy).writeTo(writer);
  }

  public static Emit readFrom(ByteReader reader) {
    String keyType = reader.readString();
    String key = reader.readString();
    long invocationId = reader.readVarint();
    byte[] payload = reader.readBytes();
    PayloadTrailer trailer = PayloadTrailer.readFrom(reader);
    return new Emit(
        keyType, key, invocationId, payload, trailer.traceContext(), trailer.isLegacy());
  }

  public static List<Emit> readBlock(byte[] block) {
    List<Emit> emits = new ArrayList<>();
    for (ByteReader reader = new ByteReader(block); reader.hasRemaining(); ) {
      emits.add(readFrom(reader));
    }
    return emits;
  }
}
