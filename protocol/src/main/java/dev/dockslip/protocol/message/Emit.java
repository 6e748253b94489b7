package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/** One element of an output or outbox. A <em>block</em> is a concatenation of encoded emits. */
public record Emit(String keyType, String key, long invocationId, byte[] payload) {
  public void writeTo(ByteWriter writer) {
    writer.writeString(keyType).writeString(key).writeVarint(invocationId).writeBytes(payload);
  }

  public static Emit readFrom(ByteReader reader) {
    return new Emit(
        reader.readString(), reader.readString(), reader.readVarint(), reader.readBytes());
  }
}
