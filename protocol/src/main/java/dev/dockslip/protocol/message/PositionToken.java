package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * Bytes that a named producer stores with its position, and that the cluster does not interpret.
 *
 * @param version increases with each token of a name, so that a delayed one replaces no later one
 */
public record PositionToken(long version, byte[] value) {
  public static final int MAX_VALUE_BYTES = 1 << 10;
  public static final PositionToken NONE = new PositionToken(0, new byte[0]);

  public static PositionToken read(ByteReader reader) {
    return new PositionToken(reader.readVarint(), reader.readBytes());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer.writeVarint(version).writeBytes(value);
  }
}
