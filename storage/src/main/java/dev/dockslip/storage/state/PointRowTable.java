package dev.dockslip.storage.state;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Changed point rows: a linear-probing hash table over a {@link RowArena}.
 *
 * <p>A slot holds a key's 32-bit hash above its row address, so a probe reads no row but the one it
 * finds, and a resize reads none. A deletion is a tombstone row, which keeps its slot.
 */
final class PointRowTable {
  /** The result of {@link #findRow} for an unchanged key. */
  static final long NOT_FOUND = 0;

  /**
   * A universal hash with a secret seed, because users choose the keys. The seed affects only the
   * order of slots, which no method reveals, so simulations stay deterministic.
   */
  private static final Hasher64 HASHER = Hashing.polymurHash2_0(0, new SecureRandom().nextLong());

  private static final long EMPTY_SLOT = NOT_FOUND;
  private static final int MIN_SLOT_COUNT = 16;
  private static final int MIN_SLOTS_PER_ROW = 2;
  private static final double MAX_MERGE_LOAD = 0.7;
  private static final int VALUE_SLACK_BYTES = 16;

  /** The rows that {@link #writeTo} loads together, so that their cache misses overlap. */
  private static final int WRITE_BATCH_SIZE = 32;

  private final RowArena arena = new RowArena();
  private long[] slots = new long[MIN_SLOT_COUNT];
  private int rowCount;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  /** Returns a key's hash, which is valid for all tables. It is odd, so no used slot is zero. */
  static int hashKey(byte[] source, int offset, int length) {
    return (int) HASHER.hashBytesToLong(source, offset, length) | 1;
  }

  /** Returns a reference for {@link #copyValue}, or {@link #NOT_FOUND}. */
  long findRow(byte[] key, int hash) {
    return slots[findSlotIndex(key, 0, key.length, hash)];
  }

  /**
   * Loads the slots and rows of {@code hashes} into the CPU cache, and moves those without a row to
   * the front. The loads of one loop are independent, so their cache misses overlap.
   *
   * @return the number of hashes without a row
   */
  int prefetchRows(int[] hashes, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += (int) slots[getHomeIndex(hashes[index])];
    }
    int missingCount = 0;
    for (int index = 0; index < count; index++) {
      int hash = hashes[index];
      int slotIndex = getHomeIndex(hash);
      while (slots[slotIndex] != EMPTY_SLOT && getHighHalf(slots[slotIndex]) != hash) {
        slotIndex = getNextIndex(slotIndex);
      }
      if (slots[slotIndex] == EMPTY_SLOT) {
        hashes[missingCount++] = hash;
      } else {
        sum += arena.touchRow(getAddress(slots[slotIndex]));
      }
    }
    prefetchSink = sum;
    return missingCount;
  }

  /** Returns the value of a row that {@link #findRow} found, or null if it was deleted. */
  byte @Nullable [] copyValue(long row) {
    return arena.copyValue(getAddress(row));
  }

  void put(
      byte[] keySource,
      int keyOffset,
      int keyLength,
      byte[] valueSource,
      int valueOffset,
      int valueLength) {
    int hash = hashKey(keySource, keyOffset, keyLength);
    int index = findSlotIndex(keySource, keyOffset, keyLength, hash);
    boolean isNew = slots[index] == EMPTY_SLOT;
    if (!isNew
        && arena.trySetValue(getAddress(slots[index]), valueSource, valueOffset, valueLength)) {
      return;
    }
    // A value that keeps growing moves a logarithmic number of times, which bounds the dead rows.
    int capacity = valueLength + VALUE_SLACK_BYTES + (isNew ? 0 : valueLength / 4);
    int address = arena.allocateRow(keySource, keyOffset, keyLength, capacity);
    arena.trySetValue(address, valueSource, valueOffset, valueLength);
    slots[index] = pack(hash, address);
    if (isNew && ++rowCount * MIN_SLOTS_PER_ROW > slots.length) {
      growSlots();
    }
  }

  void delete(byte[] key) {
    put(key, 0, key.length, key, 0, RowArena.TOMBSTONE_LENGTH);
  }

  /**
   * Makes room for the rows of {@code other}. They arrive in slot order, and would otherwise
   * overfill one region after another.
   */
  void reserveSlots(PointRowTable other) {
    while (rowCount + other.rowCount > slots.length * MAX_MERGE_LOAD) {
      growSlots();
    }
  }

  /** Copies the rows of {@code count} slots to {@code target}, and returns whether more follow. */
  boolean copySlotsTo(PointRowTable target, int firstIndex, int count) {
    int endIndex = Math.min(slots.length, firstIndex + count);
    int[] hashes = new int[count];
    int hashCount = 0;
    for (int index = firstIndex; index < endIndex; index++) {
      if (slots[index] != EMPTY_SLOT) {
        hashes[hashCount++] = getHighHalf(slots[index]);
        prefetchSink += arena.touchRow(getAddress(slots[index]));
      }
    }
    target.prefetchRows(hashes, hashCount);
    for (int index = firstIndex; index < endIndex; index++) {
      if (slots[index] != EMPTY_SLOT) {
        arena.copyRow(getAddress(slots[index]), target);
      }
    }
    return endIndex < slots.length;
  }

  /** Removes the rows that were added or moved first, until about {@code maxBytes} remain. */
  void evictOldestRows(long maxBytes) {
    if (!arena.freeOldestSlabs(maxBytes - getSlotBytes())) {
      return;
    }
    // No probe sequence passes an empty slot, so the rows after one can be reinserted in order.
    int emptyIndex = findEmptySlotIndex(0);
    for (int index = getNextIndex(emptyIndex); index != emptyIndex; index = getNextIndex(index)) {
      long slot = slots[index];
      if (slot != EMPTY_SLOT) {
        slots[index] = EMPTY_SLOT;
        if (arena.isFreed(getAddress(slot))) {
          rowCount--;
        } else {
          insertSlot(slot);
        }
      }
    }
  }

  long getUsedBytes() {
    return arena.getUsedBytes() + getSlotBytes();
  }

  /** Removes all rows, and keeps about as much memory as they needed. */
  void clear() {
    int sufficientSlotCount =
        Math.max(Integer.highestOneBit(rowCount * MIN_SLOTS_PER_ROW) * 4, MIN_SLOT_COUNT);
    if (slots.length > sufficientSlotCount) {
      slots = new long[sufficientSlotCount];
    } else {
      Arrays.fill(slots, EMPTY_SLOT);
    }
    rowCount = 0;
    arena.clear();
  }

  /** Passes all rows to {@code sink} in key order. Modifies no row. */
  void writeTo(RowSink sink) {
    long[] rows = new long[rowCount];
    int count = 0;
    for (long slot : slots) {
      if (slot != EMPTY_SLOT) {
        rows[count++] = slot;
      }
    }
    sortByKey(rows);
    for (int start = 0; start < rows.length; start += WRITE_BATCH_SIZE) {
      int end = Math.min(rows.length, start + WRITE_BATCH_SIZE);
      for (int index = start; index < end; index++) {
        prefetchSink += arena.touchRow(getAddress(rows[index]));
      }
      for (int index = start; index < end; index++) {
        arena.writeRow(getAddress(rows[index]), sink);
      }
    }
  }

  /**
   * Sorts by one key digit at a time, most significant first. The digit is packed above the
   * address, so comparisons never read the arena, where each would miss the CPU cache.
   */
  private void sortByKey(long[] rows) {
    record Run(int start, int end, int depth) {}
    Deque<Run> unsortedRuns = new ArrayDeque<>();
    unsortedRuns.push(new Run(0, rows.length, findCommonPrefixLength(rows)));
    while (!unsortedRuns.isEmpty()) {
      Run run = unsortedRuns.pop();
      for (int index = run.start(); index < run.end(); index++) {
        int address = getAddress(rows[index]);
        rows[index] = pack(arena.getKeyDigit(address, run.depth()) ^ Integer.MIN_VALUE, address);
      }
      Arrays.sort(rows, run.start(), run.end());
      int start = run.start();
      for (int end = start + 1; end <= run.end(); end++) {
        if (end == run.end() || getHighHalf(rows[end]) != getHighHalf(rows[start])) {
          if (end - start > 1) {
            unsortedRuns.push(new Run(start, end, run.depth() + RowArena.KEY_DIGIT_BYTES));
          }
          start = end;
        }
      }
    }
  }

  /** Keys mostly share their type and more, which would cost the sort a pass for each digit. */
  private int findCommonPrefixLength(long[] rows) {
    return Arrays.stream(rows)
        .skip(1)
        .mapToInt(row -> arena.getCommonPrefixLength(getAddress(rows[0]), getAddress(row)))
        .min()
        .orElse(0);
  }

  /** Returns the index of the key's slot, or of the empty slot that it would occupy. */
  private int findSlotIndex(byte[] source, int offset, int length, int hash) {
    for (int index = getHomeIndex(hash); ; index = getNextIndex(index)) {
      long slot = slots[index];
      if (slot == EMPTY_SLOT
          || (getHighHalf(slot) == hash
              && arena.hasKey(getAddress(slot), source, offset, length))) {
        return index;
      }
    }
  }

  /** Home indexes are the hash's top bits, so this reads and writes almost sequentially. */
  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[oldSlots.length * 2];
    for (long slot : oldSlots) {
      if (slot != EMPTY_SLOT) {
        insertSlot(slot);
      }
    }
  }

  private void insertSlot(long slot) {
    slots[findEmptySlotIndex(getHomeIndex(getHighHalf(slot)))] = slot;
  }

  private int findEmptySlotIndex(int startIndex) {
    int index = startIndex;
    while (slots[index] != EMPTY_SLOT) {
      index = getNextIndex(index);
    }
    return index;
  }

  private long getSlotBytes() {
    return (long) rowCount * MIN_SLOTS_PER_ROW * Long.BYTES;
  }

  private int getHomeIndex(int hash) {
    return hash >>> Integer.numberOfLeadingZeros(slots.length - 1);
  }

  private int getNextIndex(int index) {
    return (index + 1) & (slots.length - 1);
  }

  private static long pack(int highHalf, int address) {
    return ((long) highHalf << Integer.SIZE) | Integer.toUnsignedLong(address);
  }

  private static int getHighHalf(long packed) {
    return (int) (packed >>> Integer.SIZE);
  }

  private static int getAddress(long packed) {
    return (int) packed;
  }
}
