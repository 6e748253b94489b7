package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.PointRow.TOMBSTONE_LENGTH;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Stores point rows in a few large byte arrays, which the garbage collector need not trace.
 *
 * <pre>
 * row:     | key length (4) | value length (4) | value capacity (4) | flags (1) | key | value | slack |
 * address: | slab index (12 bits) | offset in the slab / 8 (20 bits) |
 * </pre>
 *
 * <p>Slabs start small, so that an almost empty arena is cheap, and grow to a size that G1 and ZGC
 * allocate outside the regions they evacuate. {@link #clear} keeps them for reuse.
 */
final class RowArena {

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final int VALUE_LENGTH_OFFSET = 4;
  private static final int VALUE_CAPACITY_OFFSET = 8;
  private static final int FLAGS_OFFSET = 12;
  private static final int HEADER_BYTES = 13;

  private static final byte STORED = 1;
  private static final byte CHANGED = 1 << 1;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int TOUCHED_LINE_COUNT = 7;

  private static final int ALIGNMENT_BITS = 3;
  private static final int OFFSET_BITS = 20;
  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int MIN_SLAB_BITS = 11;
  private static final int MAX_SLAB_BITS = OFFSET_BITS + ALIGNMENT_BITS;

  /** Bounds the unused end of the last slab, which {@link #getUsedBytes} does not count. */
  private static final int USED_BYTES_PER_NEW_SLAB_BYTE = 8;

  /** Subtracted from each slab's power-of-two size, so that it fills whole heap regions. */
  private static final int ARRAY_HEADER_BYTES = 64;

  private static final byte[] FREE_SLAB = {};

  private byte[][] slabs = {};

  private int usedSlabCount;
  private int position;
  private long usedBytes;

  /** Returns the address of a new tombstone with room for {@code minValueCapacity} bytes. */
  int allocateRow(byte[] key, int minValueCapacity, boolean isStored) {
    int rowBytes =
        Math.ceilDiv(HEADER_BYTES + key.length + minValueCapacity, 1 << ALIGNMENT_BITS)
            << ALIGNMENT_BITS;
    if (!hasRoomFor(rowBytes)) {
      startSlab(rowBytes);
    }
    byte[] slab = slabs[getLastSlabIndex()];
    INT.set(slab, position, key.length);
    INT.set(slab, position + VALUE_LENGTH_OFFSET, TOMBSTONE_LENGTH);
    INT.set(slab, position + VALUE_CAPACITY_OFFSET, rowBytes - HEADER_BYTES - key.length);
    slab[position + FLAGS_OFFSET] = isStored ? STORED : 0;
    System.arraycopy(key, 0, slab, position + HEADER_BYTES, key.length);
    int address = (getLastSlabIndex() << OFFSET_BITS) | (position >>> ALIGNMENT_BITS);
    position += rowBytes;
    usedBytes += rowBytes;
    return address;
  }

  /**
   * Overwrites the value at {@code address}, or returns false if {@code length} exceeds the row's
   * capacity. A length of {@link PointRow#TOMBSTONE_LENGTH} deletes the value.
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

  void markChanged(int address) {
    getSlab(address)[getRowOffset(address) + FLAGS_OFFSET] |= CHANGED;
  }

  boolean isChanged(int address) {
    return (getSlab(address)[getRowOffset(address) + FLAGS_OFFSET] & CHANGED) != 0;
  }

  PointRow getRow(int hash, int address) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    return new PointRow(
        hash,
        slab,
        row + HEADER_BYTES,
        (int) INT.get(slab, row),
        (int) INT.get(slab, row + VALUE_LENGTH_OFFSET),
        (slab[row + FLAGS_OFFSET] & STORED) != 0);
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

  boolean hasKey(int address, byte[] key) {
    byte[] slab = getSlab(address);
    int row = getRowOffset(address);
    return Arrays.equals(slab, row + HEADER_BYTES, getValueOffset(slab, row), key, 0, key.length);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  long getAllocatedBytes() {
    return Arrays.stream(slabs).mapToLong(slab -> slab.length).sum();
  }

  void freeUnusedSlabs() {
    slabs = Arrays.copyOf(slabs, usedSlabCount);
  }

  /** Removes all rows. Keeps the slabs that held them and frees the rest. */
  void clear() {
    freeUnusedSlabs();
    usedSlabCount = 0;
    usedBytes = 0;
  }

  private boolean hasRoomFor(int rowBytes) {
    return usedSlabCount > 0
        && position < 1 << MAX_SLAB_BITS
        && rowBytes <= slabs[getLastSlabIndex()].length - position;
  }

  private int getLastSlabIndex() {
    return usedSlabCount - 1;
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
    int index = usedSlabCount;
    int powerOfTwo =
        Math.clamp(
            Long.highestOneBit(usedBytes / USED_BYTES_PER_NEW_SLAB_BYTE),
            1 << MIN_SLAB_BITS,
            1 << MAX_SLAB_BITS);
    int slabBytes = Math.max(powerOfTwo - ARRAY_HEADER_BYTES, rowBytes);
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
