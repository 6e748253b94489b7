package dev.dockslip.storage.log;

import org.jspecify.annotations.Nullable;

/**
 * The term, address and length of a range of consecutive indexes, in circular primitive arrays.
 *
 * <p>Recovery meets relocated entries out of order, so the range grows at both ends and may have
 * gaps until recovery is complete.
 */
final class EntrySlots {
  /** The heap of one entry in arrays that have just doubled. */
  static final int BYTES_PER_ENTRY = 48;

  private static final int MIN_CAPACITY = 16;

  private long[] terms = new long[MIN_CAPACITY];
  private long[] addresses = new long[MIN_CAPACITY];

  /** Zero in a gap, and outside the range. */
  private int[] encodedBytes = new int[MIN_CAPACITY];

  private @Nullable LogRecord[] cachedRecords = new LogRecord[MIN_CAPACITY];
  private long firstIndex;
  private int slotCount;
  private long totalBytes;

  /** Returns the encoded size of all entries, except in a {@linkplain #copyRange copy}. */
  long getTotalBytes() {
    return totalBytes;
  }

  int getSlotCount() {
    return slotCount;
  }

  boolean containsEntry(long index) {
    return index >= firstIndex && index < firstIndex + slotCount && getEncodedBytes(index) > 0;
  }

  long getTerm(long index) {
    return terms[toSlot(index)];
  }

  long getAddress(long index) {
    return addresses[toSlot(index)];
  }

  void setAddress(long index, long address) {
    addresses[toSlot(index)] = address;
  }

  int getEncodedBytes(long index) {
    return encodedBytes[toSlot(index)];
  }

  @Nullable LogRecord getCachedRecord(long index) {
    return containsEntry(index) ? cachedRecords[toSlot(index)] : null;
  }

  void setCachedRecord(long index, @Nullable LogRecord record) {
    cachedRecords[toSlot(index)] = record;
  }

  void putEntry(long index, long term, long address, int byteCount) {
    if (slotCount == 0) {
      firstIndex = index;
    }
    long newFirstIndex = Math.min(firstIndex, index);
    int newSlotCount = Math.toIntExact(Math.max(firstIndex + slotCount, index + 1) - newFirstIndex);
    if (newSlotCount > terms.length) {
      resizeArrays(newSlotCount);
    }
    firstIndex = newFirstIndex;
    slotCount = newSlotCount;
    int slot = toSlot(index);
    terms[slot] = term;
    addresses[slot] = address;
    totalBytes += byteCount - encodedBytes[slot];
    encodedBytes[slot] = byteCount;
  }

  /** Returns a copy of the slots from {@code fromIndex} to {@code toIndex}, inclusive. */
  EntrySlots copyRange(long fromIndex, long toIndex) {
    EntrySlots copy = new EntrySlots();
    copy.firstIndex = Math.max(firstIndex, fromIndex);
    long lastIndex = Math.min(toIndex, firstIndex + slotCount - 1);
    copy.slotCount = lastIndex < copy.firstIndex ? 0 : (int) (lastIndex - copy.firstIndex + 1);
    // Resizing copies the range from the shared arrays into new ones.
    copy.terms = terms;
    copy.addresses = addresses;
    copy.encodedBytes = encodedBytes;
    copy.cachedRecords = cachedRecords;
    copy.resizeArrays(copy.slotCount);
    return copy;
  }

  /** Discards the entries at and after {@code index}. */
  void discardFrom(long index) {
    while (slotCount > 0 && firstIndex + slotCount > index) {
      clearSlot(firstIndex + --slotCount);
    }
  }

  /** Discards the entries up to and including {@code index}. */
  void discardThrough(long index) {
    while (slotCount > 0 && firstIndex <= index) {
      clearSlot(firstIndex++);
      slotCount--;
    }
    if (terms.length > MIN_CAPACITY && slotCount < terms.length / 4) {
      resizeArrays(slotCount);
    }
  }

  private void clearSlot(long index) {
    totalBytes -= getEncodedBytes(index);
    encodedBytes[toSlot(index)] = 0;
    cachedRecords[toSlot(index)] = null;
  }

  private int toSlot(long index) {
    return (int) index & (terms.length - 1);
  }

  private void resizeArrays(int minCapacity) {
    int capacity = Math.max(MIN_CAPACITY, Integer.highestOneBit(minCapacity) * 2);
    long[] newTerms = new long[capacity];
    long[] newAddresses = new long[capacity];
    int[] newEncodedBytes = new int[capacity];
    @Nullable LogRecord[] newCachedRecords = new LogRecord[capacity];
    for (long index = firstIndex; index < firstIndex + slotCount; index++) {
      int oldSlot = toSlot(index);
      int newSlot = (int) index & (capacity - 1);
      newTerms[newSlot] = terms[oldSlot];
      newAddresses[newSlot] = addresses[oldSlot];
      newEncodedBytes[newSlot] = encodedBytes[oldSlot];
      newCachedRecords[newSlot] = cachedRecords[oldSlot];
    }
    terms = newTerms;
    addresses = newAddresses;
    encodedBytes = newEncodedBytes;
    cachedRecords = newCachedRecords;
  }
}
