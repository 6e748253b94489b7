package dev.dockslip.storage.state;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Function;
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
 * <p>A read consults the active changes, the frozen changes, the {@link CleanRowCache} and then the
 * store. Point row tables rotate through these roles and are reused, so a cache in a steady state
 * allocates nothing for them and holds three tables at most.
 */
public final class RowCache implements RowReader {
  /** The first key byte of point rows. */
  public static final byte POINT_ROW_TAG = 0;

  /** The most rows that one {@link #prefetchBatch} loads. */
  public static final int PREFETCH_BATCH_SIZE = 64;

  private static final int POINT_LAYER_COUNT = 3;

  private final int[] prefetchHashes = new int[PREFETCH_BATCH_SIZE];
  private int prefetchCount;
  private final PartitionStore store;
  private final ScanCache storedRows;
  private RowChanges active = new RowChanges(new PointRowTable());
  private @Nullable RowChanges frozen;
  private final CleanRowCache cleanRows = new CleanRowCache();

  public RowCache(PartitionStore store) {
    this.store = store;
    storedRows = new ScanCache(store::scan);
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return RowKeys.isPointKey(key, 0, key.length)
        ? getPointRow(key, store::get)
        : getOrderedRow(key);
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    checkOrderedPrefix(prefix);
    RowScanner olderRows = frozen == null ? storedRows : frozen.orderedRows.layerOver(storedRows);
    active.orderedRows.layerOver(olderRows).scan(prefix, startKey, visitor);
  }

  /** Announces that a row will be used soon. Only point rows count, up to the batch size. */
  public void addToPrefetchBatch(byte[] source, int keyOffset, int keyLength) {
    if (prefetchCount < PREFETCH_BATCH_SIZE && RowKeys.isPointKey(source, keyOffset, keyLength)) {
      prefetchHashes[prefetchCount++] = PointRowTable.hashKey(source, keyOffset, keyLength);
    }
  }

  /**
   * Loads the announced rows into the CPU cache, at a fraction of the cost of missing one by one.
   *
   * @param isForReading whether they will be read, and not only overwritten
   */
  public void prefetchBatch(boolean isForReading) {
    int missingCount = active.pointRows.prefetchRows(prefetchHashes, prefetchCount);
    for (int layer = 1; isForReading && layer < POINT_LAYER_COUNT; layer++) {
      PointRowTable table = getPointLayer(layer);
      if (table != null) {
        missingCount = table.prefetchRows(prefetchHashes, missingCount);
      }
    }
    prefetchCount = 0;
  }

  /**
   * Brings a point row into memory for a later read.
   *
   * @return false, without reading, if the read cache holds {@code maxBytes} already
   */
  public boolean preloadRow(byte[] key, long maxBytes) {
    if (cleanRows.getUsedBytes() >= maxBytes) {
      return false;
    }
    var _ = getPointRow(key, this::readIntoCleanRows);
    return true;
  }

  /** Sets a row. The cache may keep both arrays. */
  public void put(byte[] key, byte[] value) {
    if (RowKeys.isPointKey(key, 0, key.length)) {
      active.pointRows.put(key, 0, key.length, value, 0, value.length);
      cleanRows.onRowPut();
    } else {
      active.orderedRows.put(key, value, /* isAbsent= */ false);
    }
  }

  /** Sets a row from two ranges of {@code source}, which the cache does not keep. */
  public void put(byte[] source, int keyOffset, int keyLength, int valueOffset, int valueLength) {
    Objects.checkFromIndexSize(keyOffset, keyLength, source.length);
    Objects.checkFromIndexSize(valueOffset, valueLength, source.length);
    if (RowKeys.isPointKey(source, keyOffset, keyLength)) {
      active.pointRows.put(source, keyOffset, keyLength, source, valueOffset, valueLength);
      cleanRows.onRowPut();
    } else {
      active.orderedRows.put(
          Arrays.copyOfRange(source, keyOffset, keyOffset + keyLength),
          Arrays.copyOfRange(source, valueOffset, valueOffset + valueLength),
          /* isAbsent= */ false);
    }
  }

  /**
   * Adds an ordered row that does not exist. If it is deleted before the next checkpoint, as the
   * rows of a queue usually are, it leaves no tombstone. The cache may keep both arrays.
   */
  public void insert(byte[] key, byte[] value) {
    checkOrderedPrefix(key);
    active.orderedRows.put(key, value, /* isAbsent= */ true);
  }

  /** Deletes a row without reading it. The cache may keep {@code key}. */
  public void delete(byte[] key) {
    if (RowKeys.isPointKey(key, 0, key.length)) {
      active.pointRows.delete(key);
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

  /** Returns the memory that the changes since the last {@link #freezeChanges} occupy. */
  public long getDirtyBytes() {
    return active.pointRows.getUsedBytes() + active.orderedRows.getUsedBytes();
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
    active = new RowChanges(cleanRows.takeSpareTable());
    return frozen;
  }

  /**
   * Releases the frozen changes once they are checkpointed.
   *
   * @param keepForReads whether their point rows join the read cache; if not, that cache is dropped
   */
  public void releaseFrozenChanges(boolean keepForReads) {
    if (frozen == null) {
      throw new IllegalStateException("there are no frozen changes to release");
    }
    frozen.release();
    storedRows.clear();
    if (keepForReads) {
      cleanRows.addTable(frozen.pointRows);
    } else {
      cleanRows.invalidate(frozen.pointRows);
    }
    frozen = null;
  }

  /** Sets the size above which the oldest checkpointed rows are evicted. */
  public void setMaxCleanBytes(long maxCleanBytes) {
    cleanRows.setMaxBytes(maxCleanBytes);
  }

  private byte @Nullable [] getPointRow(
      byte[] key, Function<byte[], byte @Nullable []> missHandler) {
    int hash = PointRowTable.hashKey(key, 0, key.length);
    for (int layer = 0; layer < POINT_LAYER_COUNT; layer++) {
      PointRowTable table = getPointLayer(layer);
      long row = table == null ? PointRowTable.NOT_FOUND : table.findRow(key, hash);
      if (table != null && row != PointRowTable.NOT_FOUND) {
        return table.copyValue(row);
      }
    }
    return missHandler.apply(key);
  }

  private byte @Nullable [] readIntoCleanRows(byte[] key) {
    byte[] value = store.get(key);
    if (value != null) {
      cleanRows.addRow(key, value);
    }
    return value;
  }

  /** Returns a table of point rows, newest first. Nothing is merging while changes are frozen. */
  private @Nullable PointRowTable getPointLayer(int layer) {
    return switch (layer) {
      case 0 -> active.pointRows;
      case 1 -> frozen != null ? frozen.pointRows : cleanRows.getMergingTable();
      default -> cleanRows.getMergedTable();
    };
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
