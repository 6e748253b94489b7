package dev.dockslip.storage.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Stores point rows in a few large byte arrays, which the garbage collector need not trace.
 *
 * <pre>
 * row:     | key length (4) | value length (4) | value capacity (4) | key | value | slack |
 * address: | slab index (12 bits) | offset in the slab / 8 (20 bits) |
 * </pre>
 *
 * <p>Slabs start small, so that an almost empty arena is cheap, and grow quickly to a size that G1
 * and ZGC allocate outside the regions they evacuate. {@link #clear} keeps them for reuse. They
 * form a queue, whose indexes wrap around, and from which {@link #freeOldestSlabs} removes.
 */
final class RowArena {
  /** The value length of a deleted row. */
  static final int TOMBSTONE_LENGTH = -1;

  /** The number of key bytes in a result of {@link #getKeyDigit}. */
  static final int KEY_DIGIT_BYTES = 3;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int VALUE_CAPACITY_OFFSET = 8;
  private static final int HEADER_BYTES = 12;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int TOUCHED_LINE_COUNT = 7;

  private static final int ALIGNMENT_BITS = 3;
  private static final int OFFSET_BITS = 20;
  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int MIN_SLAB_BITS = 11;
  private static final int MAX_SLAB_BITS = OFFSET_BITS + ALIGNMENT_BITS;
  private static final int SLAB_GROWTH_BITS = 2;

  /** Subtracted from each slab's power-of-two size, so that it fills whole heap regions. */
  private static final int ARRAY_HEADER_BYTES = 64;

  private static final byte[] FREE_SLAB = {};

  private byte[][] slabs = {};
  private int firstSlabIndex;
  private int usedSlabCount;
  private int position;
  private long usedBytes;

  /** Returns the address of a new tombstone with room for {@code minValueCapacity} bytes. */
  int allocateRow(byte[] keySource, int keyOffset, int keyLength, int minValueCapacity) {
    int rowBytes =
        Math.ceilDiv(HEADER_BYTES + keyLength + minValueCapacity, 1 << ALIGNMENT_BITS)
            << ALIGNMENT_BITS;
    if (!hasRoomFor(rowBytes)) {
      startSlab(rowBytes);
    }
    byte[] slab = slabs[getLastSlabIndex()];
    INT.set(slab, position, keyLength);
    INT.set(slab, position + VALUE_LENGTH_OFFSET, TOMBSTONE_LENGTH);
    INT.set(slab, position + VALUE_CAPACITY_OFFSET, rowBytes - HEADER_BYTES - keyLength);
    System.arraycopy(keySource, keyOffset, slab, position + HEADER_BYTES, keyLength);
    int address = (getLastSlabIndex() << OFFSET_BITS) | (position >>> ALIGNMENT_BITS);
    position += rowBytes;
    usedBytes += rowBytes;
    return address;
  }

  /**
   * Overwrites the value at {@code address}, or returns false if {@code length} exceeds the row's
   * capacity. A length of {@link #TOMBSTONE_LENGTH} deletes the value.
   */
  boolean trySetValue(int address, byte[] source, int offset, int length) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    if (length > (int) INT.get(slab, row + VALUE_CAPACITY_OFFSET)) {
      return false;
    }
    if (length != TOMBSTONE_LENGTH) {
      System.arraycopy(source, offset, slab, getValueOffset(slab, row), length);
    }
    INT.set(slab, row + VALUE_LENGTH_OFFSET, length);
    return true;
  }

  /** Returns a copy of the value at {@code address}, or null for a tombstone. */
  byte @Nullable [] copyValue(int address) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    int length = (int) INT.get(slab, row + VALUE_LENGTH_OFFSET);
    if (length == TOMBSTONE_LENGTH) {
      return null;
    }
    int offset = getValueOffset(slab, row);
    return Arrays.copyOfRange(slab, offset, offset + length);
  }

  /** Reads one byte of each of the first cache lines at {@code address}, and returns their sum. */
  int touchRow(int address) {
    byte[] slab = getSlab(address);
    int sum = 0;
    for (int line = 0; line < TOUCHED_LINE_COUNT; line++) {
      sum += slab[Math.min(getRowOffset(address) + line * CACHE_LINE_BYTES, slab.length - 1)];
    }
    return sum;
  }

  boolean hasKey(int address, byte[] source, int offset, int length) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    return Arrays.equals(
        slab, row + HEADER_BYTES, getValueOffset(slab, row), source, offset, offset + length);
  }

  /**
   * Returns the three key bytes from index {@code depth}, padded with zeros, followed by the number
   * of them that exist. The unsigned order of these digits is the order of the keys.
   */
  int getKeyDigit(int address, int depth) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    int byteCount = Math.min((int) INT.get(slab, row) - depth, KEY_DIGIT_BYTES);
    int digit = byteCount;
    for (int index = 0; index < byteCount; index++) {
      digit |= Byte.toUnsignedInt(slab[row + HEADER_BYTES + depth + index]) << (24 - 8 * index);
    }
    return digit;
  }

  /** Returns the length of the longest prefix that the keys of two different rows share. */
  int getCommonPrefixLength(int firstAddress, int secondAddress) {
    byte[] firstSlab = getSlab(firstAddress);
    byte[] secondSlab = getSlab(secondAddress);
    int firstRow = getRowOffset(firstAddress);
    int secondRow = getRowOffset(secondAddress);
    return Arrays.mismatch(
        firstSlab,
        firstRow + HEADER_BYTES,
        getValueOffset(firstSlab, firstRow),
        secondSlab,
        secondRow + HEADER_BYTES,
        getValueOffset(secondSlab, secondRow));
  }

  /** Passes the row at {@code address} to {@code sink}, without copying its value. */
  void writeRow(int address, RowSink sink) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    int keyOffset = row + HEADER_BYTES;
    int valueOffset = getValueOffset(slab, row);
    int valueLength = (int) INT.get(slab, row + VALUE_LENGTH_OFFSET);
    if (valueLength == TOMBSTONE_LENGTH) {
      sink.deleteRow(Arrays.copyOfRange(slab, keyOffset, valueOffset));
    } else {
      sink.putRow(
          ByteBuffer.wrap(slab, keyOffset, valueOffset - keyOffset),
          ByteBuffer.wrap(slab, valueOffset, valueLength));
    }
  }

  /** Puts the row or tombstone at {@code address} into {@code target}. */
  void copyRow(int address, PointRowTable target) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    target.put(
        slab,
        row + HEADER_BYTES,
        (int) INT.get(slab, row),
        slab,
        getValueOffset(slab, row),
        (int) INT.get(slab, row + VALUE_LENGTH_OFFSET));
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Frees the oldest slabs, but not the last, while the rows exceed {@code maxBytes}. */
  boolean freeOldestSlabs(long maxBytes) {
    int initialSlabCount = usedSlabCount;
    for (; usedBytes > maxBytes && usedSlabCount > 1; usedSlabCount--) {
      usedBytes -= slabs[firstSlabIndex].length;
      slabs[firstSlabIndex] = FREE_SLAB;
      firstSlabIndex = (firstSlabIndex + 1) % MAX_SLAB_COUNT;
    }
    return usedSlabCount < initialSlabCount;
  }

  /** Returns whether {@link #freeOldestSlabs} has just removed the row at {@code address}. */
  boolean isFreed(int address) {
    return getSlab(address).length == 0;
  }

  /** Removes all rows. Keeps the slabs that held them and frees the rest. */
  void clear() {
    slabs = Arrays.copyOf(slabs, usedSlabCount);
    firstSlabIndex = 0;
    usedSlabCount = 0;
    usedBytes = 0;
  }

  private boolean hasRoomFor(int rowBytes) {
    return usedSlabCount > 0
        && position < 1 << MAX_SLAB_BITS
        && rowBytes <= slabs[getLastSlabIndex()].length - position;
  }

  private int getLastSlabIndex() {
    return (firstSlabIndex + usedSlabCount - 1) % MAX_SLAB_COUNT;
  }

  private void startSlab(int rowBytes) {
    if (usedSlabCount == MAX_SLAB_COUNT) {
      throw new IllegalStateException(
          "uncheckpointed point rows exceed %d slabs (%d bytes)"
              .formatted(usedSlabCount, usedBytes));
    }
    if (usedSlabCount > 0) {
      usedBytes += slabs[getLastSlabIndex()].length - position;
    }
    int index = (firstSlabIndex + usedSlabCount) % MAX_SLAB_COUNT;
    int sizeBits = Math.min(MIN_SLAB_BITS + usedSlabCount * SLAB_GROWTH_BITS, MAX_SLAB_BITS);
    int slabBytes = Math.max((1 << sizeBits) - ARRAY_HEADER_BYTES, rowBytes);
    if (index == slabs.length) {
      slabs = Arrays.copyOf(slabs, index + 1);
      slabs[index] = FREE_SLAB;
    }
    if (slabs[index].length < slabBytes) {
      slabs[index] = new byte[slabBytes];
    }
    usedSlabCount++;
    position = 0;
  }

  private byte[] getSlab(int address) {
    return slabs[address >>> OFFSET_BITS];
  }

  private static int getRowOffset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) << ALIGNMENT_BITS;
  }

  private static int getValueOffset(byte[] slab, int row) {
    return row + HEADER_BYTES + (int) INT.get(slab, row);
  }
}
