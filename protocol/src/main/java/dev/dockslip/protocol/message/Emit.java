package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One element of an output or outbox. A <em>block</em> is a concatenation of encoded emits. */
public record Emit(
    String keyType,
    String key,
    long invocationId,
    byte[] payload,
    @Nullable TraceContext traceContext) {
  /** Creates an emit without trace context. */
  public Emit(String keyType, String key, long invocationId, byte[] payload) {
    this(keyType, key, invocationId, payload, null);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(keyType).writeString(key).writeVarint(invocationId).writeBytes(payload);
    TraceContext.writeNullable(traceContext, writer);
  }

  public static Emit readFrom(ByteReader reader) {
    return new Emit(
        reader.readString(),
        reader.readString(),
        reader.readVarint(),
        reader.readBytes(),
        TraceContext.readNullable(reader));
  }

  public static List<Emit> readBlock(byte[] block) {
    List<Emit> emits = new ArrayList<>();
    for (ByteReader reader = new ByteReader(block); reader.hasRemaining(); ) {
      emits.add(readFrom(reader));
    }
    return emits;
  }
}
