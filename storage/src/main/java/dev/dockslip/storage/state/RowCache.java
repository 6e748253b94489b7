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
import java.util.function.Function;
import java.util.function.LongSupplier;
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
 * <p>A read consults the active changes, the frozen changes and then the store. Two point row
 * tables alternate between the first two roles. The active one also takes the rows that are read,
 * and the frozen one remains a read cache after its checkpoint, until it is cleared to become
 * active again. A row therefore stays in memory while it is used once per checkpoint interval, and
 * a cache in a steady state allocates nothing for its tables.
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

  /** A table that filled at the current bound stays below this multiple of it, as a rule. */
  private static final double MAX_RETAINED_TABLE_RATIO = 1.5;

  private final int[] prefetchHashes = new int[PREFETCH_BATCH_SIZE];

  private final PartitionStore store;
  private final KeyHasher hasher;
  private final ScanCache storedRows;
  private final EmptyRanges emptyRanges;
  private RowChanges active = new RowChanges(new PointRowTable());
  private @Nullable RowChanges frozen;
  private PointRowTable previousPointRows = new PointRowTable();
  private long maxActiveBytes;
  private long copiedBytes;

  public RowCache(PartitionStore store) {
    this(store, Long.MAX_VALUE);
  }

  /**
   * Creates a cache that keeps the rows that it reads while it has under {@code maxActiveBytes}.
   */
  public RowCache(PartitionStore store, long maxActiveBytes) {
    this(store, maxActiveBytes, System::nanoTime);
  }

  RowCache(PartitionStore store, long maxActiveBytes, LongSupplier nanoClock) {
    emptyRanges = new EmptyRanges(nanoClock);
    this.store = store;
    this.maxActiveBytes = maxActiveBytes;
    hasher = store.getKeyHasher();
    storedRows = new ScanCache(store::scan);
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

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    checkOrderedPrefix(prefix);
    RowScanner olderRows = frozen == null ? storedRows : frozen.orderedRows.layerOver(storedRows);
    emptyRanges.scan(active.orderedRows.layerOver(olderRows), prefix, startKey, visitor);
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
    previousPointRows.prefetchRows(
        prefetchHashes, active.pointRows.prefetchRows(prefetchHashes, count));
  }

  /** Returns the reads of those point rows with {@code keys} that are not in memory, if any. */
  public @Nullable RowLoad createLoad(List<byte[]> keys) {
    List<byte[]> missingKeys = new ArrayList<>();
    Set<Integer> missingHashes = new HashSet<>();
    int[] hashes = keys.stream().mapToInt(hasher::hashKey).toArray();
    active.pointRows.prefetchSlots(hashes, hashes.length);
    previousPointRows.prefetchSlots(hashes, hashes.length);
    for (int index = 0; index < hashes.length; index++) {
      int hash = hashes[index];
      if (!active.pointRows.containsHash(hash)
          && !previousPointRows.containsHash(hash)
          && missingHashes.add(hash)) {
        missingKeys.add(keys.get(index));
      }
    }
    return missingKeys.isEmpty()
        ? null
        : new RowLoad(store, missingKeys, active, maxActiveBytes - getActiveBytes());
  }

  /** Keeps the rows of a load whose reads have all ended, unless they may have changed since. */
  public void finishLoad(RowLoad load) {
    if (load.hasFailed || !load.activeChanges.equals(active)) {
      return;
    }
    for (int index = 0; index < load.values.length; index++) {
      byte[] key = load.keys.get(index);
      int hash = hasher.hashKey(key);
      if (load.isRetained[index] && !active.pointRows.containsHash(hash)) {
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
    for (PointRowTable table : List.of(previousPointRows, active.pointRows)) {
      table
          .listRows(position, count)
          .forEach(row -> existence.put(row.copyKey(), !row.isTombstone()));
    }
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
      active.pointRows.put(hasher.hashKey(key), key, source, offset, length);
      copiedBytes += length;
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
      active.pointRows.put(hasher.hashKey(key), key, key, 0, PointRow.TOMBSTONE_LENGTH);
    } else {
      active.orderedRows.delete(key);
    }
  }

  /**
   * Deletes the ordered rows whose key starts with {@code prefix}, without reading the store. The
   * cache may keep {@code prefix}.
   */
  public void deletePrefix(byte[] prefix) {
    checkOrderedPrefix(prefix);
    active.orderedRows.deletePrefix(prefix);
  }

  /** Changes the bound of the constructor. A lower one evicts rows that the store has too. */
  public void setMaxActiveBytes(long byteCount) {
    boolean isLower = byteCount < maxActiveBytes;
    maxActiveBytes = byteCount;
    if (isLower) {
      active.pointRows.trimMemory(byteCount);
      evictOversizedTable();
    }
  }

  /** Returns the memory of the rows that were used since the last {@link #freezeChanges}. */
  public long getActiveBytes() {
    return active.pointRows.getUsedBytes() + active.orderedRows.getUsedBytes();
  }

  /** Returns whether the active changes need a checkpoint, so that their tombstones can go. */
  public boolean hasManyTombstones() {
    return active.orderedRows.getTombstoneCount() >= MAX_TOMBSTONE_COUNT;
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
    frozen = active;
    copiedBytes = 0;
    previousPointRows.clear();
    active = new RowChanges(previousPointRows);
    previousPointRows = frozen.pointRows;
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
    evictOversizedTable();
  }

  private void evictOversizedTable() {
    if (frozen == null
        && previousPointRows.getAllocatedBytes() > MAX_RETAINED_TABLE_RATIO * maxActiveBytes) {
      previousPointRows = new PointRowTable();
    }
  }

  private byte @Nullable [] getPointRow(byte[] key) {
    int hash = hasher.hashKey(key);
    PointRow row = active.pointRows.findRow(hash, key);
    if (row != null) {
      return row.copyValue();
    }
    row = previousPointRows.findRow(hash, key);
    byte[] value = row != null ? row.copyValue() : store.get(key);
    keepUnchangedRow(hash, key, value);
    return value;
  }

  private void keepUnchangedRow(int hash, byte[] key, byte @Nullable [] value) {
    if (getActiveBytes() < maxActiveBytes) {
      active.pointRows.addUnchanged(hash, key, value);
    }
  }

  private void putOrderedRow(byte[] key, byte[] value, boolean isAbsent) {
    emptyRanges.excludeKey(key);
    active.orderedRows.put(key, value, isAbsent);
  }

  private byte @Nullable [] getOrderedRow(byte[] key) {
    return active.orderedRows.get(key, this::getOlderOrderedRow);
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
