package dev.dockslip.storage.state;

import static dev.dockslip.storage.state.PointRow.TOMBSTONE_LENGTH;

import dev.dockslip.storage.state.RowArena.Allocation;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The point rows in memory: {@link HashSlots} over a {@link RowArena}. A deleted or absent row is a
 * tombstone, which keeps its slot. See journal/row-cache.md.
 *
 * <p>A row has the <em>epoch</em> of its last change, and each checkpoint ends an epoch. Rows are
 * changed in place, except those of the frozen epoch, which a checkpoint is reading. Rows of these
 * two epochs stay in memory. The others are evicted a slab at a time, by the CLOCK policy.
 */
final class PointRowTable {
  private static final int SLOT_BYTES_PER_ROW = 2 * Long.BYTES;
  private static final int VALUE_SLACK_BYTES = 8;

  /** A slab is compacted once this share of it is dead; or that share, if memory is short. */
  private static final double MAX_DEAD_SHARE = 0.75;

  private static final double MAX_DEAD_SHARE_AT_LIMIT = 0.25;

  /** The rows of a slab whose slots are loaded together, so that their cache misses overlap. */
  private static final int SWEEP_BATCH_SIZE = 32;

  private final KeyHasher hasher;
  private final Predicate<byte[]> isPriorityKey;
  private final RowArena arena = new RowArena();
  private final HashSlots slots = new HashSlots();
  private final int[] prefetchAddresses = new int[RowCache.PREFETCH_BATCH_SIZE];

  private int epoch = RowSlab.NO_EPOCH + 1;
  private boolean hasFrozenEpoch;
  private long changedBytes;
  private long changedPriorityBytes;

  /** The frozen rows that were copied out of freed slabs. */
  private long detachedBytes;

  /** The arena's tick at the last {@link #reclaimMemory}. */
  private long reclaimedTick = -1;

  /** Whether the last {@link #reclaimMemory} ended above its limit. */
  private boolean isEvictionBlocked;

  /** Keeps the compiler from removing the loads of {@link #prefetchRows}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSink;

  PointRowTable(KeyHasher hasher, Predicate<byte[]> isPriorityKey) {
    this.hasher = hasher;
    this.isPriorityKey = isPriorityKey;
  }

  /** Returns the row or tombstone of {@code key}, or null. It is valid until the table changes. */
  @Nullable PointRow findRow(int hash, byte[] key) {
    long slot = findSlot(hash, key);
    if (slot == HashSlots.NOT_FOUND) {
      return null;
    }
    int address = HashSlots.getReference(slot);
    RowSlab slab = arena.getAllocation(address).slab;
    slab.setFlag(RowArena.getRowOffset(address), RowSlab.REFERENCED, true);
    return slab.getRow(RowArena.getRowOffset(address), hash);
  }

  /** See {@link RowCache#editPointRow}. A row that a checkpoint may be reading has to move. */
  @Nullable ValueView editValue(
      int hash, byte[] key, int keyOffset, int keyEndOffset, int addedBytes) {
    long slot = findSlot(hash, key, keyOffset, keyEndOffset);
    if (slot == HashSlots.NOT_FOUND) {
      return null;
    }
    Allocation allocation = arena.getAllocation(HashSlots.getReference(slot));
    RowSlab slab = allocation.slab;
    int row = RowArena.getRowOffset(HashSlots.getReference(slot));
    int length = slab.getValueLength(row);
    if (length == TOMBSTONE_LENGTH
        || isFrozen(slab.getEpoch(row))
        || addedBytes < -length
        || addedBytes > slab.getValueCapacity(row) - length) {
      return null;
    }
    slab.setFlag(row, RowSlab.REFERENCED, true);
    markChanged(allocation, row, /* isStored= */ true);
    return slab.resizeValueStart(row, addedBytes);
  }

  /** Returns whether some row has {@code hash}, without reading it. */
  boolean containsHash(int hash) {
    return slots.find(hash, _ -> true) != HashSlots.NOT_FOUND;
  }

  /**
   * Loads the slots and rows of {@code hashes} into the CPU cache. The loads of one loop are
   * independent, so their cache misses overlap.
   */
  void prefetchRows(int[] hashes, int startIndex, int endIndex) {
    prefetchSlots(hashes, startIndex, endIndex);
    int rowCount = 0;
    for (int index = startIndex; index < endIndex; index++) {
      long slot = slots.find(hashes[index], _ -> true);
      if (slot != HashSlots.NOT_FOUND) {
        prefetchAddresses[rowCount++] = HashSlots.getReference(slot);
      }
    }
    // A mispredicted branch of the search would discard the loads behind it.
    int sum = 0;
    for (int index = 0; index < rowCount; index++) {
      int address = prefetchAddresses[index];
      sum += arena.getAllocation(address).slab.touchRow(RowArena.getRowOffset(address));
    }
    prefetchSink += sum;
  }

  /** Loads the slots of {@code hashes} into the CPU cache. */
  void prefetchSlots(int[] hashes, int startIndex, int endIndex) {
    int sum = 0;
    for (int index = startIndex; index < endIndex; index++) {
      sum += (int) slots.touchSlot(hashes[index]);
    }
    prefetchSink += sum;
  }

  /** Adds what the store holds for {@code key}, which this table must not have. */
  void addUnchanged(int hash, byte[] key, byte @Nullable [] value) {
    int capacity = value == null ? 0 : value.length + VALUE_SLACK_BYTES;
    int address = allocateRow(key, capacity, isPriorityKey.test(key));
    if (value != null) {
      RowSlab slab = arena.getAllocation(address).slab;
      slab.setValue(RowArena.getRowOffset(address), value, 0, value.length);
    }
    slots.replace(HashSlots.NOT_FOUND, HashSlots.createSlot(hash, address));
  }

  /** Changes a row. A {@code length} of {@link PointRow#TOMBSTONE_LENGTH} deletes it. */
  void put(int hash, byte[] key, byte[] source, int offset, int length) {
    long slot = findSlot(hash, key);
    int address = HashSlots.getReference(slot);
    boolean isStored = false;
    if (slot == HashSlots.NOT_FOUND) {
      address = allocateRow(key, length + VALUE_SLACK_BYTES, isPriorityKey.test(key));
      slots.replace(slot, HashSlots.createSlot(hash, address));
    } else {
      Allocation allocation = arena.getAllocation(address);
      RowSlab slab = allocation.slab;
      int row = RowArena.getRowOffset(address);
      boolean exists = slab.getValueLength(row) != TOMBSTONE_LENGTH;
      isStored = slab.getEpoch(row) == epoch ? slab.hasFlag(row, RowSlab.STORED) : exists;
      boolean hasGrown = length > slab.getValueCapacity(row);
      if (hasGrown || isFrozen(slab.getEpoch(row))) {
        // A value that keeps growing moves a logarithmic number of times.
        int capacity = length + VALUE_SLACK_BYTES + (hasGrown && exists ? length / 8 : 0);
        markDead(allocation, row);
        address = allocateRow(key, capacity, allocation.hasPriority);
        slots.replace(slot, HashSlots.createSlot(hash, address));
      }
    }
    Allocation allocation = arena.getAllocation(address);
    RowSlab slab = allocation.slab;
    int row = RowArena.getRowOffset(address);
    slab.setValue(row, source, offset, length);
    markChanged(allocation, row, isStored);
  }

  /** Returns the size of the rows of the current epoch. */
  long getChangedBytes() {
    return changedBytes;
  }

  /** Returns the part of {@link #getChangedBytes} that priority rows take. */
  long getChangedPriorityBytes() {
    return changedPriorityBytes;
  }

  long getAllocatedBytes() {
    return arena.getAllocatedBytes() + detachedBytes + getSlotBytes();
  }

  /** Returns the memory of the priority rows and of all slots. */
  long getPriorityBytes() {
    return arena.getPriorityBytes() + getSlotBytes();
  }

  /** Returns rows and tombstones, as {@link HashSlots#listSlots} selects them. */
  List<PointRow> listRows(long firstPosition, int minCount) {
    return Arrays.stream(slots.listSlots(firstPosition, minCount))
        .mapToObj(
            slot -> {
              int address = HashSlots.getReference(slot);
              RowSlab slab = arena.getAllocation(address).slab;
              return slab.getRow(RowArena.getRowOffset(address), HashSlots.getHash(slot));
            })
        .toList();
  }

  /** Ends the current epoch, and returns its rows. No other epoch may be frozen. */
  FrozenPointRows freezeEpoch() {
    FrozenPointRows frozen = new FrozenPointRows(epoch, hasher);
    for (Allocation allocation : arena.getAllocations()) {
      if (allocation.changedBytes > 0) {
        allocation.frozenPart = frozen.addSlab(allocation.slab, allocation.hasPriority);
        allocation.frozenBytes = allocation.changedBytes;
        allocation.changedBytes = 0;
      }
    }
    epoch = Math.incrementExact(epoch);
    hasFrozenEpoch = true;
    changedBytes = 0;
    changedPriorityBytes = 0;
    return frozen;
  }

  /** Declares that the store has the rows of the frozen epoch. */
  void releaseFrozenEpoch() {
    for (Allocation allocation : arena.getAllocations()) {
      allocation.frozenPart = null;
      allocation.frozenBytes = 0;
    }
    hasFrozenEpoch = false;
    detachedBytes = 0;
    reclaimedTick = -1;
  }

  /** Frees dead rows, and evicts rows down to {@code maxBytes} as far as the store has them. */
  void reclaimMemory(long maxBytes) {
    if (reclaimedTick != arena.getTick()
        || (!isEvictionBlocked && getAllocatedBytes() > maxBytes)) {
      while (sweepNextSlab(maxBytes)) {
        slots.shrinkIfSparse();
      }
      reclaimedTick = arena.getTick();
      isEvictionBlocked = getAllocatedBytes() > maxBytes;
    }
  }

  /** Each sweep removes rows or clears their references, so a series of them ends. */
  private boolean sweepNextSlab(long maxBytes) {
    boolean exceedsLimit = getAllocatedBytes() > maxBytes;
    Allocation fragmented =
        arena.findFragmentedSlab(exceedsLimit ? MAX_DEAD_SHARE_AT_LIMIT : MAX_DEAD_SHARE);
    Allocation victim = fragmented == null && exceedsLimit ? arena.findEvictableSlab() : fragmented;
    if (victim != null) {
      sweepSlab(victim, /* evictsRows= */ fragmented == null);
    }
    return victim != null;
  }

  private void sweepSlab(Allocation allocation, boolean evictsRows) {
    arena.closeSlab(allocation);
    if (allocation.frozenPart != null) {
      allocation.frozenPart.detachFromSlab(allocation.frozenBytes);
      detachedBytes += allocation.frozenBytes;
    }
    RowSlab slab = allocation.slab;
    int[] rows = new int[SWEEP_BATCH_SIZE];
    int[] hashes = new int[SWEEP_BATCH_SIZE];
    for (int row = 0; row < slab.getEndOffset(); ) {
      int count = 0;
      for (; row < slab.getEndOffset() && count < SWEEP_BATCH_SIZE; row += slab.getRowBytes(row)) {
        if (!slab.hasFlag(row, RowSlab.DEAD)) {
          rows[count] = row;
          hashes[count++] = slab.hashKey(row, hasher);
        }
      }
      prefetchSlots(hashes, 0, count);
      for (int index = 0; index < count; index++) {
        sweepRow(allocation, rows[index], hashes[index], evictsRows);
      }
    }
    arena.freeSlab(allocation);
  }

  private void sweepRow(Allocation source, int row, int hash, boolean evictsRows) {
    RowSlab slab = source.slab;
    long slot = HashSlots.createSlot(hash, source.getAddress(row));
    int rowEpoch = slab.getEpoch(row);
    if (evictsRows
        && rowEpoch != epoch
        && !isFrozen(rowEpoch)
        && !slab.hasFlag(row, RowSlab.REFERENCED)) {
      slots.remove(slot);
      return;
    }
    int rowBytes =
        Math.min(
            slab.getRowBytes(row),
            RowSlab.computeRowBytes(
                slab.getKeyLength(row), slab.getValueLength(row) + VALUE_SLACK_BYTES));
    Allocation target = arena.reserveRow(rowBytes, source.hasPriority, /* isSurvivor= */ true);
    int copy = target.slab.appendCopy(slab, row, rowBytes);
    slots.replace(slot, HashSlots.createSlot(hash, target.getAddress(copy)));
    if (evictsRows) {
      target.slab.setFlag(copy, RowSlab.REFERENCED, false);
    }
    if (rowEpoch == epoch) {
      addChangedBytes(source, -slab.getRowBytes(row));
      addChangedBytes(target, rowBytes);
    } else if (isFrozen(rowEpoch)) {
      target.frozenBytes += rowBytes;
    }
  }

  private long getSlotBytes() {
    return (long) slots.getSize() * SLOT_BYTES_PER_ROW;
  }

  private void markChanged(Allocation allocation, int row, boolean isStored) {
    RowSlab slab = allocation.slab;
    if (slab.getEpoch(row) != epoch) {
      slab.setEpoch(row, epoch);
      slab.setFlag(row, RowSlab.STORED, isStored);
      addChangedBytes(allocation, slab.getRowBytes(row));
    }
  }

  private boolean isFrozen(int rowEpoch) {
    return hasFrozenEpoch && rowEpoch == epoch - 1;
  }

  /** A dead row of the frozen epoch keeps its epoch, so its checkpoint still writes it. */
  private void markDead(Allocation allocation, int row) {
    RowSlab slab = allocation.slab;
    slab.setFlag(row, RowSlab.DEAD, true);
    allocation.deadBytes += slab.getRowBytes(row);
    if (slab.getEpoch(row) == epoch) {
      slab.setEpoch(row, RowSlab.NO_EPOCH);
      addChangedBytes(allocation, -slab.getRowBytes(row));
    }
  }

  private void addChangedBytes(Allocation allocation, int byteCount) {
    allocation.changedBytes += byteCount;
    changedBytes += byteCount;
    changedPriorityBytes += allocation.hasPriority ? byteCount : 0;
  }

  private int allocateRow(byte[] key, int minValueCapacity, boolean hasPriority) {
    int rowBytes = RowSlab.computeRowBytes(key.length, minValueCapacity);
    Allocation allocation = arena.reserveRow(rowBytes, hasPriority, /* isSurvivor= */ false);
    return allocation.getAddress(allocation.slab.appendRow(key, rowBytes));
  }

  private long findSlot(int hash, byte[] key) {
    return findSlot(hash, key, 0, key.length);
  }

  private long findSlot(int hash, byte[] key, int keyOffset, int keyEndOffset) {
    return slots.find(
        hash,
        address ->
            arena
                .getAllocation(address)
                .slab
                .hasKey(RowArena.getRowOffset(address), key, keyOffset, keyEndOffset));
  }
}
