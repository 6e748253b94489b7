package dev.dockslip.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads what {@link ByteWriter} writes. Every method throws {@link MalformedDataException} on bad
 * input, and none allocates more than the input's size justifies.
 */
public final class ByteReader {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final byte[] buffer;
  private final int limit;
  private int offset;

  public ByteReader(byte[] buffer) {
    this(buffer, 0, buffer.length);
  }

  public ByteReader(byte[] buffer, int offset, int length) {
    this.buffer = buffer;
    this.offset = offset;
    this.limit = offset + length;
  }

  /** Reads one unsigned byte. */
  public int readByte() {
    return buffer[skip(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  /** Reads an ordinal and returns that element of {@code constants}. */
  public <E extends Enum<E>> E readEnum(E[] constants) {
    int ordinal = readByte();
    if (ordinal >= constants.length) {
      throw new MalformedDataException(
          "unknown " + constants[0].getDeclaringClass().getSimpleName() + " ordinal " + ordinal);
    }
    return constants[ordinal];
  }

  public int readInt() {
    return (int) INT.get(buffer, skip(Integer.BYTES));
  }

  public long readLong() {
    return (long) LONG.get(buffer, skip(Long.BYTES));
  }

  public long readVarint() {
    return offset < limit && buffer[offset] >= 0 ? buffer[offset++] : readMultiByteVarint();
  }

  private long readMultiByteVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int group = readByte();
      value |= (long) (group & 0x7F) << shift;
      if (group < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + offset + " exceeds 64 bits");
  }

  /** Reads a varint between 0 and {@link Integer#MAX_VALUE}. */
  public int readVarintAsInt() {
    long value = readVarint();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("value " + value + " is not a non-negative int");
    }
    return (int) value;
  }

  /** Reads a varint that was written from any {@code int}. A negative one takes ten bytes. */
  public int readVarintAsSignedInt() {
    long value = readVarint();
    if (value != (int) value) {
      throw new MalformedDataException("value " + value + " is not an int");
    }
    return (int) value;
  }

  public byte[] readBytes() {
    int start = skip(readVarintAsInt());
    return Arrays.copyOfRange(buffer, start, offset);
  }

  public byte @Nullable [] readNullableBytes() {
    return readBoolean() ? readBytes() : null;
  }

  public String readString() {
    int length = readVarintAsInt();
    return length == 0 ? "" : new String(buffer, skip(length), length, UTF_8);
  }

  /** Consumes what {@link #readBytes} would, if that equals {@code expected}. */
  public boolean skipBytesIfEqual(byte[] expected) {
    int fieldOffset = offset;
    int start = skip(readVarintAsInt());
    if (Arrays.equals(buffer, start, offset, expected, 0, expected.length)) {
      return true;
    }
    offset = fieldOffset;
    return false;
  }

  /** Reads a mutable list. {@code elementReader} must consume at least one byte per element. */
  public <T> List<T> readList(Function<ByteReader, T> elementReader) {
    int count = readVarintAsInt();
    List<T> elements = new ArrayList<>(Math.min(count, Math.min(limit - offset, 1024)));
    for (int index = 0; index < count; index++) {
      elements.add(elementReader.apply(this));
    }
    return elements;
  }

  /** Advances by {@code length} bytes, and returns the offset of the first one. */
  public int skip(int length) {
    if (length < 0 || length > limit - offset) {
      throw new MalformedDataException(
          "expected " + length + " bytes at offset " + offset + ", found " + (limit - offset));
    }
    offset += length;
    return offset - length;
  }

  /** Appends the next {@code length} bytes to {@code target}. */
  public void transferTo(ByteWriter target, int length) {
    target.writeRaw(buffer, skip(length), length);
  }

  /** Returns the bytes that have been read since {@link #getOffset} was {@code startOffset}. */
  public byte[] copySince(int startOffset) {
    return Arrays.copyOfRange(buffer, startOffset, offset);
  }

  /** Returns to {@code earlierOffset}, which {@link #getOffset} has returned. */
  public void rewindTo(int earlierOffset) {
    offset = earlierOffset;
  }

  /** Returns the array that the offsets refer to. */
  public byte[] getBuffer() {
    return buffer;
  }

  public int getOffset() {
    return offset;
  }

  public boolean hasRemaining() {
    return offset < limit;
  }
}
