package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * One call of a {@link RowWriter}.
 *
 * @param value null for a deletion
 * @param isPrefix whether all rows that start with {@code key} are deleted
 */
public record RowChange(byte[] key, byte @Nullable [] value, boolean isPrefix) {
  public static RowChange readFrom(ByteReader reader) {
    return new RowChange(reader.readBytes(), reader.readNullableBytes(), reader.readBoolean());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeBytes(key).writeNullableBytes(value).writeBoolean(isPrefix);
  }
}
