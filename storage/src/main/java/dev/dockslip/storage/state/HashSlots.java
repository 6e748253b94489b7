package dev.dockslip.storage.state;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/**
 * A linear-probing multimap from key hashes to 32-bit row references. A slot holds the hash above
 * the reference, so a probe reads only rows with an equal hash, and a resize reads none. A hash's
 * top bits select its home slot, so the slots are almost sorted by hash.
 *
 * <p>One thread writes. Others may call {@link #find} meanwhile, except during {@link #remove}.
 */
final class HashSlots {
  /** An empty slot, and the result of a failed search. */
  static final long NOT_FOUND = 0;

  private static final int MIN_SLOT_COUNT = 16;
  private static final double MAX_LOAD = 0.625;

  /** Hashes that differ only in this many low bits form a stripe. */
  private static final int STRIPE_BITS = 16;

  private static final int STRIPE_MASK = (1 << STRIPE_BITS) - 1;

  private volatile long[] slots = new long[MIN_SLOT_COUNT];
  private int size;

  static long createSlot(int hash, int reference) {
    return ((long) hash << Integer.SIZE) | Integer.toUnsignedLong(reference);
  }

  static int getHash(long slot) {
    return (int) (slot >>> Integer.SIZE);
  }

  static int getReference(long slot) {
    return (int) slot;
  }

  /**
   * Converts a hash to its position in a listing, or back. Stripes are listed in bit-reversed
   * order, so any part of a listing spreads evenly over the hashes. In hash order, the keys of a
   * few pages would form one probe sequence in every table that takes them.
   */
  static long getPosition(int hash) {
    return Integer.toUnsignedLong((Integer.reverse(hash) << STRIPE_BITS) | (hash & STRIPE_MASK));
  }

  int getSize() {
    return size;
  }

  /** Returns the first slot with {@code hash} whose reference matches, or {@link #NOT_FOUND}. */
  long find(int hash, IntPredicate isMatch) {
    long[] table = slots;
    for (int index = getHomeIndex(table, hash); ; index = getNextIndex(table, index)) {
      long slot = table[index];
      if (slot == NOT_FOUND || (getHash(slot) == hash && isMatch.test(getReference(slot)))) {
        return slot;
      }
    }
  }

  /** Reads the home slot of {@code hash}, which loads it into the CPU cache. */
  long touchSlot(int hash) {
    long[] table = slots;
    return table[getHomeIndex(table, hash)];
  }

  /** Replaces {@code previous} with {@code slot} of the same hash, or adds it for NOT_FOUND. */
  void replace(long previous, long slot) {
    if (previous == NOT_FOUND) {
      reserve(1);
      size++;
    }
    long[] table = slots;
    table[findIndex(table, getHash(slot), previous)] = slot;
  }

  /** Removes {@code slot}, and moves back the slots whose probe sequences passed it. */
  void remove(long slot) {
    long[] table = slots;
    int index = findIndex(table, getHash(slot), slot);
    table[index] = NOT_FOUND;
    size--;
    for (index = getNextIndex(table, index);
        table[index] != NOT_FOUND;
        index = getNextIndex(table, index)) {
      long moved = table[index];
      table[index] = NOT_FOUND;
      table[findIndex(table, getHash(moved), NOT_FOUND)] = moved;
    }
  }

  /**
   * Grows for {@code count} more slots. Slots that arrive in hash order need this beforehand, or
   * they overfill one region after another.
   */
  void reserve(int count) {
    long[] table = slots;
    int slotCount = table.length;
    while (size + count > slotCount * MAX_LOAD) {
      slotCount = Math.multiplyExact(slotCount, 2);
    }
    if (slotCount > table.length) {
      resize(slotCount);
    }
  }

  /** Frees memory if most slots have been removed. */
  void shrinkIfSparse() {
    int sufficientSlotCount = Math.max(Integer.highestOneBit(size) * 8, MIN_SLOT_COUNT);
    if (slots.length > sufficientSlotCount) {
      resize(sufficientSlotCount);
    }
  }

  /** Returns the used slots in the order of their positions. */
  long[] copySortedSlots() {
    long[] sorted = new long[size];
    int count = 0;
    for (long slot : slots) {
      if (slot != NOT_FOUND) {
        sorted[count++] = convertHash(slot) ^ Long.MIN_VALUE;
      }
    }
    Arrays.sort(sorted);
    Arrays.setAll(sorted, index -> convertHash(sorted[index] ^ Long.MIN_VALUE));
    return sorted;
  }

  /**
   * Returns, unsorted, the slots with the lowest positions from {@code firstPosition} on: at least
   * {@code minCount} if there are as many, and with each slot all later ones of its stripe.
   */
  long[] listSlots(long firstPosition, int minCount) {
    long[] table = slots;
    int mask = table.length - 1;
    LongStream.Builder found = LongStream.builder();
    int count = 0;
    for (long start = firstPosition, end;
        start < RowCache.POSITION_COUNT && count < minCount;
        start = end + 1) {
      end = start | STRIPE_MASK;
      int lastHomeIndex = getHomeIndex(table, (int) getPosition((int) end));
      long slot;
      for (int index = getHomeIndex(table, (int) getPosition((int) start));
          (slot = table[index & mask]) != NOT_FOUND || index < lastHomeIndex;
          index++) {
        long position = getPosition(getHash(slot));
        if (slot != NOT_FOUND && position >= start && position <= end) {
          found.add(slot);
          count++;
        }
      }
    }
    return found.build().toArray();
  }

  /** Converts a slot's hash to its position, or back. */
  private static long convertHash(long slot) {
    return createSlot((int) getPosition(getHash(slot)), getReference(slot));
  }

  private void resize(int slotCount) {
    long[] resized = new long[slotCount];
    for (long slot : slots) {
      if (slot != NOT_FOUND) {
        resized[findIndex(resized, getHash(slot), NOT_FOUND)] = slot;
      }
    }
    slots = resized;
  }

  private static int findIndex(long[] table, int hash, long slot) {
    int index = getHomeIndex(table, hash);
    while (table[index] != slot) {
      if (table[index] == NOT_FOUND) {
        throw new IllegalStateException("slot %016x is not in the table".formatted(slot));
      }
      index = getNextIndex(table, index);
    }
    return index;
  }

  private static int getHomeIndex(long[] table, int hash) {
    return hash >>> Integer.numberOfLeadingZeros(table.length - 1);
  }

  private static int getNextIndex(long[] table, int index) {
    return (index + 1) & (table.length - 1);
  }
}
