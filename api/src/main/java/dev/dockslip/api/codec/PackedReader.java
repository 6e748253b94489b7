package dev.dockslip.api.codec;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads what {@link PackedWriter} wrote. Truncated input throws an unchecked exception. */
final class PackedReader {
  /** Whether the conversion to JSON writes the null properties of {@link Kind#OMITTABLE}. */
  boolean includesOmittedNulls;

  /** See {@link PackedWriter#writeLength}. */
  record Length(int value, boolean flag) {}

  private static final Kind[] KINDS = Kind.values();

  private final byte[] bytes;
  private int offset;

  PackedReader(byte[] bytes) {
    this.bytes = bytes;
  }

  int readUnsignedByte() {
    return Byte.toUnsignedInt(bytes[offset++]);
  }

  Kind readKind() {
    return KINDS[readUnsignedByte()];
  }

  boolean readBoolean() {
    return bytes[offset++] != 0;
  }

  int readInt() {
    return (int) PackedWriter.INTS.get(bytes, skipBytes(Integer.BYTES));
  }

  long readLong() {
    return (long) PackedWriter.LONGS.get(bytes, skipBytes(Long.BYTES));
  }

  float readFloat() {
    return Float.intBitsToFloat(readInt());
  }

  double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  int readCount() {
    int count = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = bytes[offset++];
      count |= (next & 0x7f) << shift;
      if (next >= 0) {
        return count;
      }
    }
  }

  /** Consumes a null, if one follows. */
  boolean skipNull() {
    boolean isNull = bytes[offset] == 0;
    offset += isNull ? 1 : 0;
    return isNull;
  }

  /** Every element takes a byte, so the input bounds what a caller allocates for the length. */
  Length readLength() {
    int header = readCount() - 1;
    Objects.checkFromIndexSize(offset, header >> 1, bytes.length);
    return new Length(header >> 1, (header & 1) != 0);
  }

  Length peekLength() {
    int startOffset = offset;
    Length length = readLength();
    offset = startOffset;
    return length;
  }

  @Nullable String readString() {
    if (skipNull()) {
      return null;
    }
    Length length = readLength();
    if (!length.flag) {
      return new String(bytes, skipBytes(length.value), length.value, ISO_8859_1);
    }
    char[] chars = new char[length.value];
    for (int index = 0; index < chars.length; index++) {
      chars[index] = (char) PackedWriter.CHARS.get(bytes, skipBytes(Character.BYTES));
    }
    return new String(chars);
  }

  /** Consumes {@code expected}, if it follows. */
  boolean skipRaw(byte[] expected) {
    int end = offset + expected.length;
    if (end > bytes.length || !Arrays.equals(bytes, offset, end, expected, 0, expected.length)) {
      return false;
    }
    offset = end;
    return true;
  }

  int getOffset() {
    return offset;
  }

  void checkEnd() {
    if (offset != bytes.length) {
      throw new IllegalArgumentException(
          "the packed value ends at byte %d of %d".formatted(offset, bytes.length));
    }
  }

  private int skipBytes(int count) {
    offset += count;
    return offset - count;
  }
}
