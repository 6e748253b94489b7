package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A partition's current rows: its uncheckpointed changes in memory, over its {@link
 * PartitionStore}. One thread uses it at a time. It holds only heap memory, and may be dropped at
 * any time, even while its frozen changes are being written. No other changes may be written to the
 * store while it is in use.
 *
 * <p>Keys that start with {@link #POINT_ROW_TAG} are point rows, the per-event path. They are held
 * in a hash table, and are never scanned or deleted by prefix. All other rows are ordered. A key
 * must not be empty or consist of that tag alone.
 *
 * <p>Point rows stay in their table after a read or a checkpoint, until their memory is needed. A
 * read of an ordered row consults the active changes, the frozen changes and then the store.
 */
public final class RowCache implements RowReader {
  /** The first key byte of point rows. */
  public static final byte POINT_ROW_TAG = 0;

  /** The most rows that one {@link #prefetchRows} loads. */
  public static final int PREFETCH_BATCH_SIZE = 64;

  /** The positions of {@link #listPointKeys} are below this. */
  public static final long POSITION_COUNT = 1L << Integer.SIZE;

  /** A scan passes this many deleted rows in about 0.2 s. */
  static final int MAX_TOMBSTONE_COUNT = 1 << 18;

  /** Eviction keeps this share of the memory free for the next changes. */
  private static final double FREE_MEMORY_SHARE = 1.0 / 32;

  /** It also keeps this much free per changed byte, for the copies made during a checkpoint. */
  private static final double FREE_BYTES_PER_CHANGED_BYTE = 0.25;

  /** The share of the memory that the values of all unfinished {@link RowLoad}s may take. */
  private static final double MAX_LOAD_SHARE = 0.25;

  /** Changes below this share of the memory displace too little to be worth a checkpoint. */
  private static final double MIN_DISPLACING_SHARE = 1.0 / 8;

  /** Without a margin, each evicted slab would delay the next checkpoint, and so evict another. */
  private static final double PRIORITY_MARGIN = 1.25;

  private final AtomicLong loadedBytes = new AtomicLong();
  private final int[] prefetchHashes = new int[PREFETCH_BATCH_SIZE];

  private final PartitionStore store;
  private final KeyHasher hasher;
  private final ScanCache storedRows;
  private final EmptyRanges emptyRanges;
  private final PointRowTable pointRows;
  private OrderedRowChanges orderedRows = new OrderedRowChanges();
  private @Nullable RowChanges frozen;
  private long frozenPointBytes;
  private long maxBytes;
  private long copiedBytes;

  /** Creates a cache that evicts nothing. */
  public RowCache(PartitionStore store) {
    this(store, Long.MAX_VALUE, _ -> false);
  }

  /**
   * Creates a cache that evicts unchanged rows to stay below {@code maxBytes}.
   *
   * @param isPriorityKey selects the point rows that stay much longer than the others
   */
  public RowCache(PartitionStore store, long maxBytes, Predicate<byte[]> isPriorityKey) {
    this(store, maxBytes, isPriorityKey, System::nanoTime);
  }

  RowCache(
      PartitionStore store,
      long maxBytes,
      Predicate<byte[]> isPriorityKey,
      LongSupplier nanoClock) {
    emptyRanges = new EmptyRanges(nanoClock);
    this.store = store;
    this.maxBytes = maxBytes;
    hasher = store.getKeyHasher();
    storedRows = new ScanCache(store::scan);
    pointRows = new PointRowTable(hasher, isPriorityKey);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (!RowKeys.isPointKey(key)) {
      return getOrderedRow(key);
    }
    byte[] value = getPointRow(key);
    copiedBytes += value == null ? 0 : value.length;
    return value;
  }

  /**
   * Returns a point row's value without copying it, or an empty one if there is no row. The caller
   * must not change it.
   */
  public ValueView viewPointRow(byte[] key) {
    PointRow row = pointRows.findRow(hasher.hashKey(key), key);
    if (row == null || row.isTombstone()) {
      byte[] value = Objects.requireNonNullElse(get(key), new byte[0]);
      return new ValueView(value, 0, value.length);
    }
    copiedBytes += row.valueLength();
    return new ValueView(row.buffer(), row.getValueOffset(), row.valueLength());
  }

  /**
   * Lets the caller change a point row's value in place, and counts the row as changed. Returns
   * null, and changes nothing, if the row is not in memory or would have to move.
   *
   * @param addedBytes the number of undefined bytes to insert at the value's start, or, if it is
   *     negative, of bytes to remove there
   */
  public @Nullable ValueView editPointRow(PointKeyBatch keys, int index, int addedBytes) {
    ValueView value =
        pointRows.editValue(
            keys.getHashes(hasher)[index],
            keys.source,
            keys.getStartOffset(index),
            keys.getEndOffset(index),
            addedBytes);
    copiedBytes += value == null ? 0 : value.length();
    return value;
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    checkOrderedPrefix(prefix);
    RowScanner olderRows = frozen == null ? storedRows : frozen.orderedRows.layerOver(storedRows);
    emptyRanges.scan(orderedRows.layerOver(olderRows), prefix, startKey, visitor);
  }

  /**
   * Loads the first few point rows of {@code items} into the CPU cache, at a fraction of the cost
   * of missing one by one.
   */
  public <T> void prefetchRows(List<T> items, Function<T, byte[]> keyGetter) {
    int count = Math.min(items.size(), PREFETCH_BATCH_SIZE);
    for (int index = 0; index < count; index++) {
      prefetchHashes[index] = hasher.hashKey(keyGetter.apply(items.get(index)));
    }
    pointRows.prefetchRows(prefetchHashes, 0, count);
  }

  /** Like {@link #prefetchRows(List, Function)}, for {@code keys} from {@code startIndex} on. */
  public void prefetchRows(PointKeyBatch keys, int startIndex) {
    int endIndex = Math.min(keys.getSize(), startIndex + PREFETCH_BATCH_SIZE);
    pointRows.prefetchRows(keys.getHashes(hasher), startIndex, endIndex);
  }

  /** Adds those of {@code keys} to {@code missingKeys} that {@link #createLoad} would read. */
  public void collectMissingKeys(PointKeyBatch keys, List<byte[]> missingKeys) {
    int[] hashes = keys.getHashes(hasher);
    for (int index = 0; index < hashes.length; index++) {
      if (index % PREFETCH_BATCH_SIZE == 0) {
        pointRows.prefetchSlots(
            hashes, index, Math.min(hashes.length, index + PREFETCH_BATCH_SIZE));
      }
      if (!pointRows.containsHash(hashes[index])) {
        missingKeys.add(keys.copyKey(index));
      }
    }
  }

  /** Returns the reads of those point rows with {@code keys} that are not in memory, if any. */
  public @Nullable RowLoad createLoad(List<byte[]> keys) {
    return createLoad(keys, Long.MAX_VALUE);
  }

  /** Like {@link #createLoad(List)}, but ends with the row that reaches {@code maxReadBytes}. */
  public @Nullable RowLoad createLoad(List<byte[]> keys, long maxReadBytes) {
    List<byte[]> missingKeys = new ArrayList<>();
    Set<Integer> missingHashes = new HashSet<>();
    for (int start = 0; start < keys.size(); start += PREFETCH_BATCH_SIZE) {
      int count = Math.min(keys.size() - start, PREFETCH_BATCH_SIZE);
      for (int index = 0; index < count; index++) {
        prefetchHashes[index] = hasher.hashKey(keys.get(start + index));
      }
      pointRows.prefetchSlots(prefetchHashes, 0, count);
      for (int index = 0; index < count; index++) {
        int hash = prefetchHashes[index];
        if (!pointRows.containsHash(hash) && missingHashes.add(hash)) {
          missingKeys.add(keys.get(start + index));
        }
      }
    }
    return missingKeys.isEmpty()
        ? null
        : new RowLoad(
            store,
            missingKeys,
            orderedRows,
            loadedBytes,
            (long) (MAX_LOAD_SHARE * maxBytes),
            maxReadBytes);
  }

  /** Keeps the rows of a load whose reads have all ended, unless they may have changed since. */
  public void finishLoad(RowLoad load) {
    load.releaseBytes();
    // A row that has changed since the load began is still in the table, unless a checkpoint began.
    if (load.hasFailed || !load.activeChanges.equals(orderedRows)) {
      return;
    }
    for (int index = 0; index < load.values.length; index++) {
      byte[] key = load.keys.get(index);
      int hash = hasher.hashKey(key);
      if (load.isRetained[index] && !pointRows.containsHash(hash)) {
        keepUnchangedRow(hash, key, load.values[index]);
      }
    }
  }

  /**
   * Lists about {@code count} keys of point rows. The first page has {@code position} 0. A row that
   * exists from the first page to the last is listed once, even if the pages come from different
   * replicas.
   */
  public PointKeyPage listPointKeys(long position, int count) {
    Objects.checkIndex(position, POSITION_COUNT);
    Map<byte[], Boolean> existence =
        new TreeMap<>(Comparator.comparingLong(hasher::getPosition).thenComparing(RowKeys.ORDER));
    store.listPointKeys(position, count).forEach(key -> existence.put(key, true));
    pointRows
        .listRows(position, count)
        .forEach(row -> existence.put(row.copyKey(), !row.isTombstone()));
    // Each layer has listed all its keys up to this position.
    long lastPosition =
        existence.keySet().stream()
            .skip(count - 1L)
            .mapToLong(hasher::getPosition)
            .findFirst()
            .orElse(POSITION_COUNT - 1);
    existence
        .entrySet()
        .removeIf(row -> !row.getValue() || hasher.getPosition(row.getKey()) > lastPosition);
    return new PointKeyPage(List.copyOf(existence.keySet()), (lastPosition + 1) % POSITION_COUNT);
  }

  /** Sets a row. The cache may keep both arrays. */
  public void put(byte[] key, byte[] value) {
    if (RowKeys.isPointKey(key)) {
      put(key, value, 0, value.length);
    } else {
      putOrderedRow(key, value, /* isAbsent= */ false);
    }
  }

  /** Sets a row to a range of {@code source}. The cache may keep only {@code key}. */
  public void put(byte[] key, byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    if (RowKeys.isPointKey(key)) {
      pointRows.put(hasher.hashKey(key), key, source, offset, length);
      copiedBytes += length;
      reclaimMemory();
    } else {
      put(key, Arrays.copyOfRange(source, offset, offset + length));
    }
  }

  /**
   * Adds an ordered row that does not exist. If it is deleted before the next checkpoint, as the
   * rows of a queue usually are, it leaves no tombstone. The cache may keep both arrays.
   */
  public void insert(byte[] key, byte[] value) {
    checkOrderedPrefix(key);
    putOrderedRow(key, value, /* isAbsent= */ true);
  }

  /** Deletes a row without reading it. The cache may keep {@code key}. */
  public void delete(byte[] key) {
    if (RowKeys.isPointKey(key)) {
      pointRows.put(hasher.hashKey(key), key, key, 0, PointRow.TOMBSTONE_LENGTH);
    } else {
      orderedRows.delete(key);
    }
    reclaimMemory();
  }

  /**
   * Deletes the ordered rows whose key starts with {@code prefix}, without reading the store. The
   * cache may keep {@code prefix}.
   */
  public void deletePrefix(byte[] prefix) {
    checkOrderedPrefix(prefix);
    orderedRows.deletePrefix(prefix);
  }

  /** Changes the bound of the constructor. A lower one evicts rows that the store has too. */
  public void setMaxBytes(long byteCount) {
    maxBytes = byteCount;
    reclaimMemory();
  }

  /** Returns the memory of the changes since the last {@link #freezeChanges}. */
  public long getActiveBytes() {
    return pointRows.getChangedBytes() + orderedRows.getUsedBytes();
  }

  /** Returns the memory of all rows. It exceeds the bound only while too few can be evicted. */
  public long getUsedBytes() {
    return pointRows.getAllocatedBytes() + getOrderedBytes();
  }

  /** Returns whether eviction can no longer keep enough memory free without a checkpoint. */
  public boolean isShortOfMemory() {
    return getUsedBytes() > maxBytes - getReservedBytes() / 2;
  }

  /**
   * Returns whether the active changes need a checkpoint, so that they displace no priority rows.
   * Changed rows cannot be evicted, and as many again may change while they are written.
   */
  public boolean displacesPriorityRows() {
    long otherBytes = getActiveBytes() - pointRows.getChangedPriorityBytes();
    double keptBytes = getReservedBytes() + PRIORITY_MARGIN * pointRows.getPriorityBytes();
    return otherBytes >= MIN_DISPLACING_SHARE * maxBytes
        && otherBytes >= (maxBytes - keptBytes) / 2;
  }

  /** Returns whether the active changes need a checkpoint, so that their tombstones can go. */
  public boolean hasManyTombstones() {
    return orderedRows.getTombstoneCount() >= MAX_TOMBSTONE_COUNT;
  }

  /** Returns the size of all reads and writes of point rows since {@link #freezeChanges}. */
  public long getCopiedBytes() {
    return copiedBytes;
  }

  /**
   * Returns the changes since the previous call, for another thread to pass to {@link
   * PartitionStore#writeCheckpoint}. They stay readable here. The previous frozen changes must have
   * been released.
   */
  public RowChanges freezeChanges() {
    if (frozen != null) {
      throw new IllegalStateException("the previous frozen changes have not been released");
    }
    frozenPointBytes = pointRows.getChangedBytes();
    frozen = new RowChanges(pointRows.freezeEpoch(), orderedRows);
    orderedRows = new OrderedRowChanges();
    copiedBytes = 0;
    return frozen;
  }

  /** Releases the frozen changes once they are checkpointed. */
  public void releaseFrozenChanges() {
    if (frozen == null) {
      throw new IllegalStateException("there are no frozen changes to release");
    }
    frozen.release();
    storedRows.clear();
    frozen = null;
    frozenPointBytes = 0;
    pointRows.releaseFrozenEpoch();
    reclaimMemory();
  }

  private void reclaimMemory() {
    pointRows.reclaimMemory(maxBytes - getReservedBytes() - getOrderedBytes());
  }

  private long getReservedBytes() {
    long changedBytes = Math.max(pointRows.getChangedBytes(), frozenPointBytes);
    return (long) (FREE_MEMORY_SHARE * maxBytes + FREE_BYTES_PER_CHANGED_BYTE * changedBytes);
  }

  private long getOrderedBytes() {
    return orderedRows.getUsedBytes() + (frozen == null ? 0 : frozen.orderedRows.getUsedBytes());
  }

  private byte @Nullable [] getPointRow(byte[] key) {
    int hash = hasher.hashKey(key);
    PointRow row = pointRows.findRow(hash, key);
    if (row != null) {
      return row.copyValue();
    }
    byte[] value = store.get(key);
    keepUnchangedRow(hash, key, value);
    return value;
  }

  private void keepUnchangedRow(int hash, byte[] key, byte @Nullable [] value) {
    if (getUsedBytes() < maxBytes) {
      pointRows.addUnchanged(hash, key, value);
      reclaimMemory();
    }
  }

  private void putOrderedRow(byte[] key, byte[] value, boolean isAbsent) {
    emptyRanges.excludeKey(key);
    orderedRows.put(key, value, isAbsent);
    reclaimMemory();
  }

  private byte @Nullable [] getOrderedRow(byte[] key) {
    return orderedRows.get(key, this::getOlderOrderedRow);
  }

  private byte @Nullable [] getOlderOrderedRow(byte[] key) {
    return frozen == null ? store.get(key) : frozen.orderedRows.get(key, store::get);
  }

  private static void checkOrderedPrefix(byte[] prefix) {
    if (prefix.length == 0 || prefix[0] == POINT_ROW_TAG) {
      throw new IllegalArgumentException(
          "prefix must not be empty or start with POINT_ROW_TAG, but is [%s]"
              .formatted(HexFormat.of().formatHex(prefix)));
    }
  }
}
