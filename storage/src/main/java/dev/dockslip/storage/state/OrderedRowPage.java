package dev.dockslip.storage.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A few dozen consecutive rows of an {@link OrderedRowTable}, packed in key order into one array.
 *
 * <pre>
 * row: | flags (1) | key length (4) | key | value, unless it is large or deleted |
 * </pre>
 *
 * <p>A large value stays the array that it came in, so it is neither copied nor moved.
 */
final class OrderedRowPage {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int TOMBSTONE = 1;
  private static final int INSERTED = 1 << 1;
  private static final int KEY_LENGTH_OFFSET = 1;
  private static final int HEADER_BYTES = 5;
  private static final int MAX_ROW_COUNT = 64;
  private static final int MAX_PACKED_BYTES = 4096;
  private static final int MAX_PACKED_VALUE_BYTES = 512;

  /** The page, its slots in the {@link PageDirectory}, its offsets and its arrays' headers. */
  private static final int PAGE_OVERHEAD_BYTES = 384;

  private static final byte[][] NO_LARGE_VALUES = {};

  /** No key of this page is below it, and no key of the previous page reaches it. */
  final byte[] lowerBound;

  /** Row {@code n} lies between the offsets {@code n} and {@code n + 1}. */
  private final int[] offsets = new int[MAX_ROW_COUNT + 1];

  /**
   * Empty until the first large value. Moving references, even nulls, makes the garbage collector
   * scan their array. See journal/follower-path.md.
   */
  private byte[] @Nullable [] largeValues = NO_LARGE_VALUES;

  private byte[] bytes = {};
  private int rowCount;
  private long largeValueBytes;

  OrderedRowPage(byte[] lowerBound) {
    this.lowerBound = lowerBound;
  }

  int getRowCount() {
    return rowCount;
  }

  long getUsedBytes() {
    return PAGE_OVERHEAD_BYTES
        + lowerBound.length
        + bytes.length
        + (long) largeValues.length * Integer.BYTES
        + largeValueBytes;
  }

  /** Returns whether the page must be split before it takes another row. */
  boolean isFull() {
    return rowCount == MAX_ROW_COUNT || (rowCount > 1 && offsets[rowCount] >= MAX_PACKED_BYTES);
  }

  /** Returns the index of {@code key} as {@link Arrays#binarySearch(int[], int)} does. */
  int findIndex(byte[] key) {
    int low = 0;
    int high = rowCount - 1;
    while (low <= high) {
      int middle = (low + high) >>> 1;
      int comparison =
          Arrays.compareUnsigned(
              bytes, offsets[middle] + HEADER_BYTES, getValueOffset(middle), key, 0, key.length);
      if (comparison == 0) {
        return middle;
      } else if (comparison < 0) {
        low = middle + 1;
      } else {
        high = middle - 1;
      }
    }
    return ~low;
  }

  byte[] copyKey(int index) {
    return Arrays.copyOfRange(bytes, offsets[index] + HEADER_BYTES, getValueOffset(index));
  }

  /** Returns the row's value, or null for a tombstone. */
  byte @Nullable [] getValue(int index) {
    if ((bytes[offsets[index]] & TOMBSTONE) != 0) {
      return null;
    }
    byte[] largeValue = getLargeValue(index);
    return largeValue != null
        ? largeValue
        : Arrays.copyOfRange(bytes, getValueOffset(index), offsets[index + 1]);
  }

  /** Returns whether no older layer has the row. */
  boolean isInserted(int index) {
    return (bytes[offsets[index]] & INSERTED) != 0;
  }

  /** Adds a row before {@code index}. A null {@code value} makes it a tombstone. */
  void addRow(int index, byte[] key, byte @Nullable [] value, boolean isInserted) {
    System.arraycopy(offsets, index, offsets, index + 1, rowCount - index + 1);
    if (largeValues.length > 0) {
      System.arraycopy(largeValues, index, largeValues, index + 1, rowCount - index);
      largeValues[index] = null;
    }
    rowCount++;
    resizeRow(index, HEADER_BYTES + key.length + getPackedLength(value));
    bytes[offsets[index]] = (byte) (isInserted ? INSERTED : 0);
    INT.set(bytes, offsets[index] + KEY_LENGTH_OFFSET, key.length);
    System.arraycopy(key, 0, bytes, offsets[index] + HEADER_BYTES, key.length);
    setValue(index, value);
  }

  /** Replaces a row's value. Null makes it a tombstone. */
  void setValue(int index, byte @Nullable [] value) {
    int row = offsets[index];
    int valueOffset = getValueOffset(index);
    int packedLength = getPackedLength(value);
    resizeRow(index, valueOffset - row + packedLength);
    bytes[row] = (byte) ((bytes[row] & INSERTED) | (value == null ? TOMBSTONE : 0));
    if (value != null) {
      System.arraycopy(value, 0, bytes, valueOffset, packedLength);
    }
    setLargeValue(index, value != null && value.length > packedLength ? value : null);
  }

  /** Removes the rows from {@code startIndex}, inclusive, to {@code endIndex}, exclusive. */
  void removeRows(int startIndex, int endIndex) {
    for (int index = startIndex; index < endIndex; index++) {
      setLargeValue(index, null);
    }
    moveRows(endIndex, offsets[startIndex] - offsets[endIndex]);
    System.arraycopy(offsets, endIndex, offsets, startIndex, rowCount - endIndex + 1);
    if (largeValues.length > 0) {
      System.arraycopy(largeValues, endIndex, largeValues, startIndex, rowCount - endIndex);
      Arrays.fill(largeValues, rowCount - (endIndex - startIndex), rowCount, null);
    }
    rowCount -= endIndex - startIndex;
  }

  /** Moves the upper half of the rows to a new page, and returns it. */
  OrderedRowPage split() {
    int startIndex = rowCount / 2;
    OrderedRowPage upper = new OrderedRowPage(copyKey(startIndex));
    upper.bytes = Arrays.copyOfRange(bytes, offsets[startIndex], offsets[rowCount]);
    upper.rowCount = rowCount - startIndex;
    for (int index = 0; index < upper.rowCount; index++) {
      upper.offsets[index + 1] = offsets[startIndex + index + 1] - offsets[startIndex];
      upper.setLargeValue(index, getLargeValue(startIndex + index));
    }
    removeRows(startIndex, rowCount);
    bytes = Arrays.copyOf(bytes, offsets[rowCount]);
    return upper;
  }

  private void resizeRow(int index, int rowBytes) {
    moveRows(index + 1, offsets[index] + rowBytes - offsets[index + 1]);
  }

  /** Moves the bytes of the rows from {@code startIndex} on by {@code distance}. */
  private void moveRows(int startIndex, int distance) {
    if (distance == 0) {
      return;
    }
    int start = offsets[startIndex];
    int end = offsets[rowCount];
    if (end + distance > bytes.length) {
      bytes = Arrays.copyOf(bytes, end + distance + end / 2);
    }
    System.arraycopy(bytes, start, bytes, start + distance, end - start);
    for (int index = startIndex; index <= rowCount; index++) {
      offsets[index] += distance;
    }
  }

  private byte @Nullable [] getLargeValue(int index) {
    return largeValues.length == 0 ? null : largeValues[index];
  }

  private void setLargeValue(int index, byte @Nullable [] value) {
    if (largeValues.length == 0) {
      if (value == null) {
        return;
      }
      largeValues = new byte[MAX_ROW_COUNT][];
    }
    byte[] oldValue = getLargeValue(index);
    largeValueBytes +=
        (value == null ? 0 : value.length) - (oldValue == null ? 0 : oldValue.length);
    largeValues[index] = value;
  }

  private int getValueOffset(int index) {
    return offsets[index] + HEADER_BYTES + (int) INT.get(bytes, offsets[index] + KEY_LENGTH_OFFSET);
  }

  private static int getPackedLength(byte @Nullable [] value) {
    return value == null || value.length > MAX_PACKED_VALUE_BYTES ? 0 : value.length;
  }
}
