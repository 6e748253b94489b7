package dev.dockslip.api.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Writes the primitives of {@link Kind}. Numbers have a fixed width, so that offsets are stable.
 */
final class PackedWriter {
  static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes;
  private int size;

  PackedWriter(int capacity) {
    bytes = new byte[capacity];
  }

  void writeByte(int value) {
    int offset = reserveBytes(1);
    bytes[offset] = (byte) value;
  }

  void writeKind(Kind kind) {
    writeByte(kind.ordinal());
  }

  void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  void writeInt(int value) {
    int offset = reserveBytes(Integer.BYTES);
    INTS.set(bytes, offset, value);
  }

  void writeLong(long value) {
    int offset = reserveBytes(Long.BYTES);
    LONGS.set(bytes, offset, value);
  }

  void writeFloat(float value) {
    writeInt(Float.floatToRawIntBits(value));
  }

  void writeDouble(double value) {
    writeLong(Double.doubleToRawLongBits(value));
  }

  /** Writes an unsigned varint. */
  void writeCount(int count) {
    int rest = count;
    for (; (rest & ~0x7f) != 0; rest >>>= 7) {
      writeByte(rest | 0x80);
    }
    writeByte(rest);
  }

  void writeNull() {
    writeByte(0);
  }

  /** Writes {@code length} and one bit, starting with another byte than null. */
  void writeLength(int length, boolean flag) {
    writeCount(Math.multiplyExact(length, 2) + (flag ? 2 : 1));
  }

  /** Writes Latin-1 or, flagged, UTF-16, like the JDK. Both preserve unpaired surrogates. */
  @SuppressWarnings("deprecation") // getBytes copies the low bytes, which is Latin-1.
  void writeString(@Nullable String text) {
    if (text == null) {
      writeNull();
      return;
    }
    int length = text.length();
    int usedBits = 0;
    for (int index = 0; index < length; index++) {
      usedBits |= text.charAt(index);
    }
    boolean isWide = usedBits > 0xff;
    writeLength(length, isWide);
    int offset = reserveBytes(isWide ? Character.BYTES * length : length);
    if (!isWide) {
      text.getBytes(0, length, bytes, offset);
      return;
    }
    for (int index = 0; index < length; index++) {
      CHARS.set(bytes, offset + Character.BYTES * index, text.charAt(index));
    }
  }

  void writeRaw(byte[] source) {
    int offset = reserveBytes(source.length);
    System.arraycopy(source, 0, bytes, offset, source.length);
  }

  /** Ends the writing. */
  byte[] toByteArray() {
    return size == bytes.length ? bytes : Arrays.copyOf(bytes, size);
  }

  private int reserveBytes(int count) {
    int offset = size;
    size = Math.addExact(offset, count);
    if (size > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(size, 2 * bytes.length));
    }
    return offset;
  }
}
