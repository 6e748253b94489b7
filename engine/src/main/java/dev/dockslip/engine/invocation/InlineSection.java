package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * A part of an encoded main row, which is read and edited without decoding the rest. It shares the
 * row's array until its first edit. Offsets are relative to its start.
 */
final class InlineSection {
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private byte[] bytes = RowWriter.EMPTY_VALUE;
  private int start;
  private int length;
  private boolean isShared;

  InlineSection() {}

  /** Refers to what {@link #writeTo} wrote, in the array of {@code reader}. */
  InlineSection(ByteReader reader) {
    length = reader.readVarintAsInt();
    start = reader.skip(length);
    bytes = reader.getBuffer();
    isShared = true;
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(length).writeRaw(bytes, start, length);
  }

  int getLength() {
    return length;
  }

  long getLong(int offset) {
    return (long) LONG.get(bytes, start + offset);
  }

  void setLong(int offset, long value) {
    resizeRange(offset, Long.BYTES, Long.BYTES);
    LONG.set(bytes, offset, value);
  }

  /** The reader is valid until the next edit. */
  ByteReader openReader(int offset) {
    return new ByteReader(bytes, start + offset, length - offset);
  }

  /** Returns the position of a result of {@link #openReader}. */
  int getOffset(ByteReader reader) {
    return reader.getOffset() - start;
  }

  /** Replaces {@code removedLength} bytes at {@code offset} with the contents of {@code source}. */
  void replaceRange(int offset, int removedLength, ByteWriter source) {
    resizeRange(offset, removedLength, source.getSize());
    setBytes(offset, source.getBuffer(), 0, source.getSize());
  }

  void copyBytes(int offset, byte[] target, int targetOffset, int byteCount) {
    System.arraycopy(bytes, start + offset, target, targetOffset, byteCount);
  }

  /** Fills a range that {@link #resizeRange} has just made. */
  void setBytes(int offset, byte[] source, int sourceOffset, int byteCount) {
    System.arraycopy(source, sourceOffset, bytes, offset, byteCount);
  }

  /** Replaces {@code oldLength} bytes at {@code offset} with {@code newLength} undefined ones. */
  void resizeRange(int offset, int oldLength, int newLength) {
    int resizedLength = length - oldLength + newLength;
    byte[] target = bytes;
    if (isShared || resizedLength > bytes.length) {
      target = new byte[isShared ? resizedLength : Math.max(resizedLength, 2 * bytes.length)];
      System.arraycopy(bytes, start, target, 0, offset);
    } else if (oldLength == newLength) {
      return;
    }
    int nextOffset = offset + oldLength;
    System.arraycopy(bytes, start + nextOffset, target, offset + newLength, length - nextOffset);
    bytes = target;
    start = 0;
    length = resizedLength;
    isShared = false;
  }
}
