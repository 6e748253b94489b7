package dev.dockslip.engine.key;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.api.Codec;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The form of attributes' values in the {@link KeyIndex}: a byte for the type, and then bytes that
 * sort like the value. None is a prefix of another.
 */
public final class SortableValues {
  private static final int INTEGER = 1;
  private static final int TEXT = 2;

  /** Text ends with 0. Its bytes 0 and 1 are written as this one, and then as 1 and 2. */
  private static final int ESCAPE = 1;

  private static final Codec<String> JSON_STRING = Codec.json(String.class);

  private SortableValues() {}

  /** Converts the result of {@code Attribute.encodeValue}. */
  public static byte[] encodeValue(byte[] stored) {
    if (stored[0] != '"') {
      return new ByteWriter()
          .writeByte(INTEGER)
          .writeLong(Long.parseLong(new String(stored, UTF_8)) ^ Long.MIN_VALUE)
          .toByteArray();
    }
    ByteWriter writer = new ByteWriter().writeByte(TEXT);
    for (byte next : JSON_STRING.decode(stored).getBytes(UTF_8)) {
      if (next == 0 || next == ESCAPE) {
        writer.writeByte(ESCAPE).writeByte(next + 1);
      } else {
        writer.writeByte(next);
      }
    }
    return writer.writeByte(0).toByteArray();
  }

  static void skipValue(ByteReader reader) {
    if (reader.readByte() == INTEGER) {
      reader.skip(Long.BYTES);
    } else {
      while (reader.readByte() != 0) {}
    }
  }
}
