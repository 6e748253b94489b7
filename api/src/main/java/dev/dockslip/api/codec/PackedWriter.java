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
    this(new byte[capacity]);
  }

  /** Writes over the contents of {@code buffer}, until that is too small. */
  PackedWriter(byte[] buffer) {
    bytes = buffer;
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
  void writeString(@Nullable String text) {
    if (text == null) {
      writeNull();
      return;
    }
    int startOffset = size;
    int length = text.length();
    writeLength(length, /* flag= */ false);
    int offset = reserveBytes(length);
    byte[] target = bytes;
    int usedBits = 0;
    for (int index = 0; index < length; index++) {
      char character = text.charAt(index);
      usedBits |= character;
      target[offset + index] = (byte) character;
    }
    if (usedBits > 0xff) {
      size = startOffset;
      writeWideString(text);
    }
  }

  private void writeWideString(String text) {
    writeLength(text.length(), /* flag= */ true);
    int offset = reserveBytes(Character.BYTES * text.length());
    for (int index = 0; index < text.length(); index++) {
      CHARS.set(bytes, offset + Character.BYTES * index, text.charAt(index));
    }
  }

  void writeRaw(byte[] source) {
    int offset = reserveBytes(source.length);
    System.arraycopy(source, 0, bytes, offset, source.length);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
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
