package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The {@link RowSlab}s of a {@link PointRowTable}. It allocates them, accounts for their bytes, and
 * selects those to free.
 *
 * <pre>
 * address: | slab index (12 bits) | offset in the slab / 8 (20 bits) |
 * </pre>
 *
 * <p>Slabs start small, so that an almost empty arena is cheap, and grow to a size that G1 and ZGC
 * allocate outside the regions they evacuate.
 */
final class RowArena {
  private static final int OFFSET_BITS = 20;
  private static final int MAX_SLAB_COUNT = 1 << (Integer.SIZE - OFFSET_BITS);
  private static final int MIN_SLAB_BYTES = 1 << 10;
  private static final int MAX_SLAB_BYTES = 1 << (OFFSET_BITS + RowSlab.ALIGNMENT_BITS);

  /** Bounds the unused ends of the open slabs, and the work of freeing one slab. */
  private static final int ARENA_BYTES_PER_NEW_SLAB_BYTE = 32;

  /** Subtracted from each slab's power-of-two size, so that it fills whole heap regions. */
  private static final int ARRAY_HEADER_BYTES = 64;

  /** An unused priority row stays this many times as long as another row. */
  private static final int PRIORITY_WEIGHT = 16;

  /** Bounds the bytes that an eviction copies for each byte that it can free. */
  private static final double MAX_RETAINED_SHARE = 0.875;

  /** A slab and its accounting. */
  static final class Allocation {
    final RowSlab slab;
    final boolean hasPriority;
    private final int index;
    private final long creationTick;

    /** The rows of the current epoch. */
    int changedBytes;

    /** The rows of the frozen epoch, dead or not. */
    int frozenBytes;

    int deadBytes;

    /** Null unless a checkpoint reads this slab. */
    FrozenPointRows.@Nullable Part frozenPart;

    private Allocation(RowSlab slab, boolean hasPriority, int index, long creationTick) {
      this.slab = slab;
      this.hasPriority = hasPriority;
      this.index = index;
      this.creationTick = creationTick;
    }

    int getAddress(int row) {
      return (index << OFFSET_BITS) | (row >>> RowSlab.ALIGNMENT_BITS);
    }
  }

  private final List<Allocation> allocations = new ArrayList<>();
  private @Nullable Allocation[] allocationsByIndex = new Allocation[1];

  /** The slabs that take rows. Rows that an eviction has kept stay apart from new ones. */
  private final @Nullable Allocation[] openAllocations = new Allocation[4];

  /** The array of the last freed slab, so that an arena at its limit allocates no memory. */
  private byte[] spareArray = {};

  private long allocatedBytes;
  private long priorityBytes;

  /** The number of slabs ever allocated, by which they age. */
  private long tick;

  static int getRowOffset(int address) {
    return (address & ((1 << OFFSET_BITS) - 1)) << RowSlab.ALIGNMENT_BITS;
  }

  Allocation getAllocation(int address) {
    return requireNonNull(allocationsByIndex[address >>> OFFSET_BITS]);
  }

  List<Allocation> getAllocations() {
    return allocations;
  }

  long getAllocatedBytes() {
    return allocatedBytes;
  }

  /** Returns the size of the slabs of priority rows. */
  long getPriorityBytes() {
    return priorityBytes;
  }

  /** Returns a number that changes with each new slab. */
  long getTick() {
    return tick;
  }

  /** Returns a slab to which a row of {@code rowBytes} can be appended. */
  Allocation reserveRow(int rowBytes, boolean hasPriority, boolean isSurvivor) {
    int kind = (hasPriority ? 2 : 0) + (isSurvivor ? 1 : 0);
    Allocation open = openAllocations[kind];
    if (open != null && rowBytes <= open.slab.bytes.length - open.slab.getEndOffset()) {
      return open;
    }
    int slabBytes =
        Math.clamp(
                Long.highestOneBit(allocatedBytes / ARENA_BYTES_PER_NEW_SLAB_BYTE),
                MIN_SLAB_BYTES,
                MAX_SLAB_BYTES)
            - ARRAY_HEADER_BYTES;
    if (rowBytes > slabBytes / 2) {
      return addSlab(new byte[rowBytes], hasPriority);
    }
    byte[] array = spareArray;
    spareArray = new byte[0];
    boolean isReusable =
        array.length >= Math.max(rowBytes, slabBytes / 4)
            && array.length <= Math.min(MAX_SLAB_BYTES, 3 * slabBytes);
    Allocation added = addSlab(isReusable ? array : new byte[slabBytes], hasPriority);
    openAllocations[kind] = added;
    return added;
  }

  /** Ends the appending to a slab that is about to be freed. */
  void closeSlab(Allocation allocation) {
    Arrays.asList(openAllocations).replaceAll(open -> allocation.equals(open) ? null : open);
  }

  /** Frees a closed slab, to which no slot refers. */
  void freeSlab(Allocation allocation) {
    allocations.remove(allocation);
    allocationsByIndex[allocation.index] = null;
    allocatedBytes -= allocation.slab.bytes.length;
    priorityBytes -= allocation.hasPriority ? allocation.slab.bytes.length : 0;
    if (allocation.frozenPart == null
        && allocation.slab.bytes.length <= allocatedBytes / (ARENA_BYTES_PER_NEW_SLAB_BYTE / 2)) {
      spareArray = allocation.slab.bytes;
    }
  }

  /** Returns a slab without frozen rows, of which at least {@code minDeadShare} is dead. */
  @Nullable Allocation findFragmentedSlab(double minDeadShare) {
    for (Allocation allocation : allocations) {
      if (allocation.frozenBytes == 0
          && allocation.deadBytes >= minDeadShare * allocation.slab.bytes.length) {
        return allocation;
      }
    }
    return null;
  }

  /** Returns the oldest slab, by weighted age, of those with enough rows that may be evicted. */
  @Nullable Allocation findEvictableSlab() {
    Allocation oldest = null;
    long maxAge = -1;
    for (Allocation allocation : allocations) {
      // A frozen row is copied for the table, and again for its checkpoint.
      long retainedBytes = allocation.changedBytes + 2L * allocation.frozenBytes;
      long age = (tick - allocation.creationTick) * (allocation.hasPriority ? 1 : PRIORITY_WEIGHT);
      if (age > maxAge && retainedBytes <= MAX_RETAINED_SHARE * allocation.slab.getEndOffset()) {
        oldest = allocation;
        maxAge = age;
      }
    }
    return oldest;
  }

  private Allocation addSlab(byte[] array, boolean hasPriority) {
    int index = Arrays.asList(allocationsByIndex).indexOf(null);
    if (index < 0) {
      index = allocationsByIndex.length;
      if (index == MAX_SLAB_COUNT) {
        throw new IllegalStateException(
            "point rows exceed %d slabs (%d bytes)".formatted(index, allocatedBytes));
      }
      allocationsByIndex = Arrays.copyOf(allocationsByIndex, 2 * index);
    }
    Allocation allocation = new Allocation(new RowSlab(array), hasPriority, index, ++tick);
    allocationsByIndex[index] = allocation;
    allocations.add(allocation);
    allocatedBytes += array.length;
    priorityBytes += hasPriority ? array.length : 0;
    return allocation;
  }
}
