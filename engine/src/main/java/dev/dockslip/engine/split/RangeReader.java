package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowCache;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of a hash range into batches of changes, while the partition serves. It scans all
 * rows once, and reads those again that are written meanwhile. The changes address rows as they are
 * stored, so their order matters only within one row.
 */
final class RangeReader implements Journal.WriteListener {
  /** About what an element of {@link #changedKeys} takes on the heap, besides its key's bytes. */
  private static final int CHANGE_OVERHEAD_BYTES = 128;

  private final RowCache rows;
  private final long firstHash;
  private final long lastHash;
  private final int maxBatchBytes;
  private final RowPager pager;
  private final SequencedSet<ByteBuffer> changedKeys = new LinkedHashSet<>();
  private final SequencedSet<ByteBuffer> deletedPrefixes = new LinkedHashSet<>();
  private long changeMemoryBytes;

  /** The {@link KeyRow#excessInboxBytes} of the few keys that have any, as last read. */
  private final Map<KeyId, Long> excessBytesByKey = new HashMap<>();

  private final ByteWriter batch = new ByteWriter();
  private long sharedBytes;

  RangeReader(RowCache rows, long firstHash, long lastHash, EngineLimits limits) {

    this.rows = rows;
    this.firstHash = firstHash;
    this.lastHash = lastHash;
    maxBatchBytes = limits.fullEntryBytes();
    pager = new RowPager(rows, limits.pageRowCount());
  }

  @Override
  public void beforeWrite(byte[] key, boolean isPrefix) {
    if (!isCopied(
        isPrefix ? RowOwners.findPrefixOwnerHash(key) : RowOwners.findOwnerHash(key, null, rows))) {
      return;
    }
    byte[] bundleKey = PartitionRows.findBundleKey(key);
    if (bundleKey != null && rows.get(bundleKey) != null) {
      addChange(changedKeys, bundleKey);
    } else {
      addChange(isPrefix ? deletedPrefixes : changedKeys, key);
    }
  }

  int countChangedRows() {
    return changedKeys.size() + deletedPrefixes.size();
  }

  /** Returns about how much heap the keys of the changed rows take. */
  long getChangeMemoryBytes() {
    return changeMemoryBytes;
  }

  boolean isScanDone() {
    return pager.isDone();
  }

  /** Returns whether the scan can add to the next batch. It leaves room for changed rows. */
  boolean canScan() {
    return !pager.isDone() && batch.getSize() < maxBatchBytes - maxBatchBytes / 4;
  }

  void scanPage() {
    pager.visitPage(
        key -> isCopied(RowOwners.findOwnerHash(key, null, rows)),
        (key, value) -> {
          long ownerHash = RowOwners.findOwnerHash(key, value, rows);
          sharedBytes += ownerHash == RowOwners.BOTH ? key.length + value.length : 0;
          addRow(key, value, ownerHash);
          return batch.getSize() < maxBatchBytes - maxBatchBytes / 4;
        });
  }

  /** Adds the current values of changed rows until the batch is full. Returns whether all fit. */
  boolean readChanges() {
    return readChanges(maxBatchBytes);
  }

  /** Like {@link #readChanges()}, for the few rows that the end of a leadership has written. */
  void readLastChanges() {
    readChanges(Integer.MAX_VALUE);
  }

  boolean isBatchEmpty() {
    return batch.getSize() == 0;
  }

  /** Returns the encoded {@link RowChange}s, and starts the next batch. */
  byte[] takeBatch() {
    byte[] changes = batch.toByteArray();
    batch.clear();
    return changes;
  }

  /** Returns the size of the scanned rows that both parent and child keep. */
  long getSharedBytes() {
    return sharedBytes;
  }

  long getExcessInboxBytes() {
    return excessBytesByKey.values().stream().mapToLong(Long::longValue).sum();
  }

  private boolean readChanges(int maxBytes) {
    // A row that was written after the deletion of its prefix is among the changed ones, so those
    // are read only once no prefix is left.
    while (!deletedPrefixes.isEmpty() && batch.getSize() < maxBytes) {
      new RowChange(removeChange(deletedPrefixes), null, /* isPrefix= */ true).writeTo(batch);
    }
    while (!changedKeys.isEmpty() && batch.getSize() < maxBytes) {
      byte[] key = removeChange(changedKeys);
      byte[] value = rows.get(key);
      addRow(key, value, RowOwners.findOwnerHash(key, value, rows));
      byte[] bundledPrefix = value == null ? PartitionRows.findBundledPrefix(key) : null;
      if (bundledPrefix != null) {
        // The rows that have outgrown a bundle were stored without a write of their own.
        rows.scan(
            bundledPrefix,
            bundledPrefix,
            (rowKey, _) -> {
              addChange(changedKeys, rowKey);
              return true;
            });
      }
    }
    return countChangedRows() == 0;
  }

  private void addChange(SequencedSet<ByteBuffer> changes, byte[] key) {
    if (changes.add(ByteBuffer.wrap(key))) {
      changeMemoryBytes += key.length + CHANGE_OVERHEAD_BYTES;
    }
  }

  private byte[] removeChange(SequencedSet<ByteBuffer> changes) {
    byte[] key = changes.removeFirst().array();
    changeMemoryBytes -= key.length + CHANGE_OVERHEAD_BYTES;
    return key;
  }

  private void addRow(byte[] key, byte @Nullable [] value, long ownerHash) {
    if (!isCopied(ownerHash)) {
      return;
    }
    new RowChange(key, value, /* isPrefix= */ false).writeTo(batch);
    KeyRow row = RowOwners.decodeMainRow(key, value);
    if (row != null && row.excessInboxBytes > 0) {
      excessBytesByKey.put(row.id, row.excessInboxBytes);
    } else if (row != null) {
      excessBytesByKey.remove(row.id);
    }
  }

  private boolean isCopied(long ownerHash) {
    return ownerHash == RowOwners.BOTH || (ownerHash >= firstHash && ownerHash <= lastHash);
  }
}
