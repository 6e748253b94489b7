package dev.dockslip.engine.split;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.storage.state.RowCache;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Writes a parent's changes into the child's open entry, and updates the header's counters from the
 * stored rows, so that repeating a change has no effect.
 *
 * <p>A change addresses the stored row. A bundle, which may be outdated, would intercept it, and so
 * is deleted until {@link #restoreBundles}.
 */
final class ImportWriter {
  private final Journal journal;
  private final RowCache rows;
  private final Map<ByteBuffer, byte[]> bypassedBundles = new LinkedHashMap<>();

  ImportWriter(Journal journal, RowCache rows) {
    this.journal = journal;
    this.rows = rows;
  }

  void applyChange(RowChange change) {
    byte[] key = change.key();
    byte[] value = change.value();
    if (RowOwners.isBacklogRow(key)) {
      journal.countBacklog(
          key, RowOwners.measureBacklog(key, value) - RowOwners.measureBacklog(key, rows.get(key)));
    } else if (Table.PAUSED_KEY.hasRow(key)) {
      journal.getHeader().pausedKeyCount +=
          (value == null ? 0 : 1) - (rows.get(key) == null ? 0 : 1);
    }
    bypassBundle(key);
    // The change may replace a bypassed bundle itself.
    bypassedBundles.remove(ByteBuffer.wrap(key));
    if (change.isPrefix()) {
      journal.deletePrefix(key);
    } else if (value == null) {
      journal.delete(key);
    } else {
      journal.put(key, value);
    }
  }

  /** Must be called before the open entry is sealed. */
  @SuppressWarnings("ByteBufferBackingArray") // Each buffer wraps a whole array.
  void restoreBundles() {
    bypassedBundles.forEach(
        (key, bundle) -> {
          journal.reserveBytes(-(key.capacity() + bundle.length));
          journal.put(key.array(), bundle);
        });
    bypassedBundles.clear();
  }

  private void bypassBundle(byte[] rowKey) {
    byte[] bundleKey = PartitionRows.findBundleKey(rowKey);
    byte[] bundle = bundleKey == null ? null : rows.get(bundleKey);
    if (bundleKey != null && bundle != null) {
      journal.delete(bundleKey);
      journal.reserveBytes(bundleKey.length + bundle.length);
      bypassedBundles.put(ByteBuffer.wrap(bundleKey), bundle);
    }
  }
}
