package dev.dockslip.storage.state;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The point rows that were read or written between two checkpoints: {@link HashSlots} over a {@link
 * RowArena}. A deleted or absent row is a tombstone, which keeps its slot.
 */
final class PointRowTable {
  private static final int SLOT_BYTES_PER_ROW = 2 * Long.BYTES;
  private static final int VALUE_SLACK_BYTES = 16;

  /** The rows that {@link #visitChanges} loads together, so that their cache misses overlap. */
  private static final int VISIT_BATCH_SIZE = 32;

  private final RowArena arena = new RowArena();
  private final HashSlots slots = new HashSlots();
  private int unstoredRowCount;
  private boolean hasChanges;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  /** Returns the row or tombstone of {@code key}, or null if there is neither. */
  @Nullable PointRow findRow(int hash, byte[] key) {
    long slot = findSlot(hash, key);
    return slot == HashSlots.NOT_FOUND ? null : getRow(slot);
  }

  /** Returns whether some row has {@code hash}, without reading it. */
  boolean containsHash(int hash) {
    return slots.find(hash, _ -> true) != HashSlots.NOT_FOUND;
  }

  /**
   * Loads the slots and rows of {@code hashes} into the CPU cache, and moves those without a row to
   * the front. The loads of one loop are independent, so their cache misses overlap.
   *
   * @return the number of hashes without a row
   */
  int prefetchRows(int[] hashes, int count) {
    prefetchSlots(hashes, count);
    int sum = 0;
    int missingCount = 0;
    for (int index = 0; index < count; index++) {
      long slot = slots.find(hashes[index], _ -> true);
      if (slot == HashSlots.NOT_FOUND) {
        hashes[missingCount++] = hashes[index];
      } else {
        sum += arena.touchRow(HashSlots.getReference(slot));
      }
    }
    prefetchSink += sum;
    return missingCount;
  }

  /** Loads the slots of {@code hashes} into the CPU cache. */
  void prefetchSlots(int[] hashes, int count) {
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += (int) slots.touchSlot(hashes[index]);
    }
    prefetchSink += sum;
  }

  /** Adds what the older layers hold for {@code key}, which this table must not have. */
  void addUnchanged(int hash, byte[] key, byte @Nullable [] value) {
    int address =
        arena.allocateRow(
            key,
            value == null ? 0 : value.length + VALUE_SLACK_BYTES,
            /* isStored= */ value != null);
    if (value == null) {
      unstoredRowCount++;
    } else {
      arena.trySetValue(address, value, 0, value.length);
    }
    slots.replace(HashSlots.NOT_FOUND, HashSlots.createSlot(hash, address));
  }

  /** Changes a row. A {@code length} of {@link PointRow#TOMBSTONE_LENGTH} deletes it. */
  void put(int hash, byte[] key, byte[] source, int offset, int length) {
    long slot = findSlot(hash, key);
    boolean isNew = slot == HashSlots.NOT_FOUND;
    int address = HashSlots.getReference(slot);
    if (isNew || !arena.trySetValue(address, source, offset, length)) {
      // A value that keeps growing moves a logarithmic number of times, which bounds the dead rows.
      int capacity = length + VALUE_SLACK_BYTES + (isNew ? 0 : length / 4);
      address = arena.allocateRow(key, capacity, !isNew && getRow(slot).isStored());
      arena.trySetValue(address, source, offset, length);
      slots.replace(slot, HashSlots.createSlot(hash, address));
      unstoredRowCount += isNew ? 1 : 0;
    }
    arena.markChanged(address);
    hasChanges = true;
  }

  /** Returns an upper bound on the rows that a checkpoint adds to the store. */
  int getUnstoredRowCount() {
    return unstoredRowCount;
  }

  long getUsedBytes() {
    return arena.getUsedBytes() + (long) slots.getSize() * SLOT_BYTES_PER_ROW;
  }

  /** Removes all rows, and keeps about as much memory as they needed. */
  void clear() {
    slots.clear();
    arena.clear();
    unstoredRowCount = 0;
    hasChanges = false;
  }

  long getAllocatedBytes() {
    return arena.getAllocatedBytes() + (long) slots.getSize() * SLOT_BYTES_PER_ROW;
  }

  /** Frees unused memory, and also the rows if they exceed {@code maxBytes} and none is changed. */
  void trimMemory(long maxBytes) {
    if (!hasChanges && getUsedBytes() > maxBytes) {
      clear();
    }
    arena.freeUnusedSlabs();
  }

  /** Returns rows and tombstones, as {@link HashSlots#listSlots} selects them. */
  List<PointRow> listRows(long firstPosition, int minCount) {
    return Arrays.stream(slots.listSlots(firstPosition, minCount)).mapToObj(this::getRow).toList();
  }

  /** Passes the changed rows to {@code visitor}, roughly in hash order. Modifies no row. */
  void visitChanges(Consumer<PointRow> visitor) {
    long[] rows = slots.streamSlots().toArray();
    for (int start = 0; start < rows.length; start += VISIT_BATCH_SIZE) {
      int end = Math.min(rows.length, start + VISIT_BATCH_SIZE);
      for (int index = start; index < end; index++) {
        prefetchSink += arena.touchRow(HashSlots.getReference(rows[index]));
      }
      for (int index = start; index < end; index++) {
        if (arena.isChanged(HashSlots.getReference(rows[index]))) {
          visitor.accept(getRow(rows[index]));
        }
      }
    }
  }

  private long findSlot(int hash, byte[] key) {
    return slots.find(hash, address -> arena.hasKey(address, key));
  }

  private PointRow getRow(long slot) {
    return arena.getRow(HashSlots.getHash(slot), HashSlots.getReference(slot));
  }
}
