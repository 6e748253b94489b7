package dev.dockslip.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Collection;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A growable buffer in the encoding that {@link ByteReader} reads. Fixed-width numbers are big
 * endian, so non-negative ones sort as bytes. Byte arrays and strings have a varint length prefix.
 */
public final class ByteWriter {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  /** The largest buffer that is kept for reuse, so that one large value pins no memory. */
  public static final int MAX_RETAINED_BYTES = 256 << 10;

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(64);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public ByteWriter writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeBoolean(boolean value) {
    return writeByte(value ? 1 : 0);
  }

  /** Writes the ordinal of {@code value} as one byte. */
  public ByteWriter writeEnum(Enum<?> value) {
    return writeByte(value.ordinal());
  }

  public ByteWriter writeInt(int value) {
    ensureCapacity(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
    return this;
  }

  public ByteWriter writeLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  /** Writes the {@code byteCount} most significant bytes of {@code value}, at most 8. */
  public ByteWriter writeHighBytes(long value, int byteCount) {
    ensureCapacity(Long.BYTES);
    LONG.set(buffer, size, value);
    size += byteCount;
    return this;
  }

  /** Writes {@code value} as an unsigned LEB128 number: one byte below 128, ten if negative. */
  public ByteWriter writeVarint(long value) {
    ensureCapacity(MAX_VARINT_BYTES);
    byte[] target = buffer;
    int offset = size;
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      target[offset++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    target[offset] = (byte) remaining;
    size = offset + 1;
    return this;
  }

  public ByteWriter writeBytes(byte[] value) {
    return writeVarint(value.length).writeRaw(value);
  }

  public ByteWriter writeNullableBytes(byte @Nullable [] value) {
    return value == null ? writeBoolean(false) : writeBoolean(true).writeBytes(value);
  }

  public ByteWriter writeString(String value) {
    int length = value.length();
    if (length < 0x80) {
      // One pass copies the characters and finds out whether they were all ASCII.
      ensureCapacity(1 + length);
      byte[] target = buffer;
      int offset = size + 1;
      int usedBits = 0;
      for (int index = 0; index < length; index++) {
        char character = value.charAt(index);
        usedBits |= character;
        target[offset + index] = (byte) character;
      }
      if (usedBits < 0x80) {
        target[size] = (byte) length;
        size = offset + length;
        return this;
      }
    }
    return writeBytes(value.getBytes(UTF_8));
  }

  /** Returns the size of {@link #writeString}. */
  public static int measureString(String value) {
    int length = isShortAscii(value) ? value.length() : value.getBytes(UTF_8).length;
    return measureVarint(length) + length;
  }

  /** Returns the size of {@link #writeVarint}. */
  public static int measureVarint(long value) {
    return (Long.SIZE - Long.numberOfLeadingZeros(value | 1) + 6) / 7;
  }

  /** Writes the element count, then each element through {@code elementWriter}. */
  public <T> ByteWriter writeList(Collection<T> elements, BiConsumer<T, ByteWriter> elementWriter) {
    writeVarint(elements.size());
    for (T element : elements) {
      elementWriter.accept(element, this);
    }
    return this;
  }

  /** Writes {@code source} without a length prefix. */
  public ByteWriter writeRaw(byte[] source) {
    return writeRaw(source, 0, source.length);
  }

  /** Writes a range of {@code source} without a length prefix. */
  public ByteWriter writeRaw(byte[] source, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
    return this;
  }

  public int getSize() {
    return size;
  }

  /** Returns the backing array, which is valid up to {@link #getSize} until the next write. */
  public byte[] getBuffer() {
    return buffer;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  /**
   * Like {@link #toByteArray}, without a copy of a full buffer. The writer must not be used again.
   */
  public byte[] finishBytes() {
    return size == buffer.length ? buffer : toByteArray();
  }

  /** Empties the writer, and keeps its capacity up to {@link #MAX_RETAINED_BYTES}. */
  public ByteWriter clear() {
    return clear(MAX_RETAINED_BYTES);
  }

  /** Empties the writer, and keeps its capacity up to {@code maxRetainedBytes}. */
  public ByteWriter clear(int maxRetainedBytes) {
    if (buffer.length > maxRetainedBytes) {
      buffer = new byte[0];
    }
    size = 0;
    return this;
  }

  private static boolean isShortAscii(String value) {
    int usedBits = value.length();
    for (int index = 0; index < value.length() && usedBits < 0x80; index++) {
      usedBits |= value.charAt(index);
    }
    return usedBits < 0x80;
  }

  private void ensureCapacity(int additionalBytes) {
    if (additionalBytes > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(size + additionalBytes, buffer.length * 2));
    }
  }
}
