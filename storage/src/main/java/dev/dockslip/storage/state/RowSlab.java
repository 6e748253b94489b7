package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.PointRow.TOMBSTONE_LENGTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Consecutive point rows in one byte array, which the garbage collector need not trace. Methods
 * address a row by its offset.
 *
 * <pre>
 * row: | size (4) | epoch (4) | key length (4) | value length (4) | flags (1) | key | value | slack |
 * </pre>
 *
 * <p>A row's size and key never change, so a checkpoint's thread can step through the rows while
 * the owner changes those of other epochs.
 */
final class RowSlab {
  static final int ALIGNMENT_BITS = 3;

  /** The epoch of a row that no checkpoint has to write. */
  static final int NO_EPOCH = 0;

  /** The store has a row with this key, before the checkpoint of the row's epoch. */
  static final int STORED = 1;

  /** The row has been used since it was added, or since an eviction last passed it. */
  static final int REFERENCED = 1 << 1;

  /** The row has moved, and no slot refers to this copy. */
  static final int DEAD = 1 << 2;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int EPOCH_OFFSET = 4;
  private static final int KEY_LENGTH_OFFSET = 8;
  private static final int VALUE_LENGTH_OFFSET = 12;
  private static final int FLAGS_OFFSET = 16;
  private static final int HEADER_BYTES = 17;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int TOUCHED_LINE_COUNT = 6;

  final byte[] bytes;

  private int endOffset;

  RowSlab(byte[] bytes) {
    this.bytes = bytes;
  }

  static int computeRowBytes(int keyLength, int minValueCapacity) {
    return Math.ceilDiv(HEADER_BYTES + keyLength + minValueCapacity, 1 << ALIGNMENT_BITS)
        << ALIGNMENT_BITS;
  }

  int getEndOffset() {
    return endOffset;
  }

  /** Appends a tombstone of {@code rowBytes} without flags or epoch, and returns its offset. */
  int appendRow(byte[] key, int rowBytes) {
    int row = endOffset;
    INT.set(bytes, row, rowBytes);
    INT.set(bytes, row + EPOCH_OFFSET, NO_EPOCH);
    INT.set(bytes, row + KEY_LENGTH_OFFSET, key.length);
    INT.set(bytes, row + VALUE_LENGTH_OFFSET, TOMBSTONE_LENGTH);
    bytes[row + FLAGS_OFFSET] = 0;
    System.arraycopy(key, 0, bytes, row + HEADER_BYTES, key.length);
    endOffset += rowBytes;
    return row;
  }

  /** Appends a copy of a row with a size of {@code rowBytes}, and returns its offset. */
  int appendCopy(RowSlab source, int sourceRow, int rowBytes) {
    int row = endOffset;
    int valueEnd = source.getValueOffset(sourceRow) + Math.max(0, source.getValueLength(sourceRow));
    System.arraycopy(source.bytes, sourceRow, bytes, row, valueEnd - sourceRow);
    INT.set(bytes, row, rowBytes);
    endOffset += rowBytes;
    return row;
  }

  int getRowBytes(int row) {
    return (int) INT.get(bytes, row);
  }

  int getEpoch(int row) {
    return (int) INT.get(bytes, row + EPOCH_OFFSET);
  }

  void setEpoch(int row, int epoch) {
    INT.set(bytes, row + EPOCH_OFFSET, epoch);
  }

  boolean hasFlag(int row, int flag) {
    return (bytes[row + FLAGS_OFFSET] & flag) != 0;
  }

  void setFlag(int row, int flag, boolean isSet) {
    int flags = bytes[row + FLAGS_OFFSET];
    bytes[row + FLAGS_OFFSET] = (byte) (isSet ? flags | flag : flags & ~flag);
  }

  int getKeyLength(int row) {
    return (int) INT.get(bytes, row + KEY_LENGTH_OFFSET);
  }

  boolean hasKey(int row, byte[] key, int keyOffset, int keyEndOffset) {
    return Arrays.equals(
        bytes, row + HEADER_BYTES, getValueOffset(row), key, keyOffset, keyEndOffset);
  }

  int hashKey(int row, KeyHasher hasher) {
    return hasher.hashKey(bytes, row + HEADER_BYTES, getKeyLength(row));
  }

  int getValueLength(int row) {
    return (int) INT.get(bytes, row + VALUE_LENGTH_OFFSET);
  }

  int getValueCapacity(int row) {
    return row + getRowBytes(row) - getValueOffset(row);
  }

  /** Overwrites the value. {@code length} is at most its capacity, or that of a tombstone. */
  void setValue(int row, byte[] source, int offset, int length) {
    if (length != TOMBSTONE_LENGTH) {
      System.arraycopy(source, offset, bytes, getValueOffset(row), length);
    }
    INT.set(bytes, row + VALUE_LENGTH_OFFSET, length);
  }

  /** Inserts undefined bytes at the value's start, within its capacity, or removes some there. */
  ValueView resizeValueStart(int row, int addedBytes) {
    int offset = getValueOffset(row);
    int length = getValueLength(row);
    if (addedBytes != 0) {
      int removedBytes = Math.max(0, -addedBytes);
      int keptOffset = offset + removedBytes;
      System.arraycopy(bytes, keptOffset, bytes, keptOffset + addedBytes, length - removedBytes);
      INT.set(bytes, row + VALUE_LENGTH_OFFSET, length + addedBytes);
    }
    return new ValueView(bytes, offset, length + addedBytes);
  }

  PointRow getRow(int row, int hash) {
    return new PointRow(
        hash,
        bytes,
        row + HEADER_BYTES,
        getKeyLength(row),
        getValueLength(row),
        hasFlag(row, STORED));
  }

  /** Reads one byte of each of the row's first cache lines, and returns their sum. */
  int touchRow(int row) {
    int sum = 0;
    // An address that depended on the array's length would wait for the miss of its header.
    for (int line = 0; line < TOUCHED_LINE_COUNT; line++) {
      sum += bytes[Math.min(row + line * CACHE_LINE_BYTES, endOffset - 1)];
    }
    return sum;
  }

  private int getValueOffset(int row) {
    return row + HEADER_BYTES + getKeyLength(row);
  }
}
