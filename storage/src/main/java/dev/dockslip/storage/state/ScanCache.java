package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Remembers what the store holds after the last scan of each prefix, so that a reader that advances
 * in small steps rarely creates an iterator. A queue's reader is usually past the stored rows. For
 * an index, whose rows have empty values, a few rows are read ahead.
 *
 * <p>The owner calls {@link #clear} before it stops layering changes over the store that now holds
 * them.
 */
final class ScanCache implements RowScanner {
  /** Reaching this number of prefixes clears the cache. */
  private static final int MAX_PREFIX_COUNT = 1024;

  private static final int MAX_READ_AHEAD_KEY_BYTES = 1024;

  private final RowScanner store;
  private final Map<byte[], Range> ranges = new TreeMap<>(RowKeys.ORDER);

  ScanCache(RowScanner store) {
    this.store = store;
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    Range range = ranges.get(prefix);
    if (range == null || RowKeys.ORDER.compare(startKey, range.startKey) < 0) {
      scanStore(prefix, startKey, visitor);
      return;
    }
    for (Row row : range.rows) {
      if (RowKeys.ORDER.compare(row.key(), startKey) >= 0
          && !visitor.visitRow(row.key(), row.value())) {
        return;
      }
    }
    if (!range.reachesEnd) {
      byte[] endKey = RowKeys.getSuccessorKey(range.rows.getLast().key());
      scanStore(prefix, RowKeys.getGreaterKey(startKey, endKey), visitor);
    }
  }

  void clear() {
    ranges.clear();
  }

  private void scanStore(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    Range range = new Range(startKey.clone());
    store.scan(prefix, startKey, (key, value) -> range.visitOrAddRow(key, value, visitor));
    if (range.reachesEnd || !range.rows.isEmpty()) {
      if (ranges.size() == MAX_PREFIX_COUNT) {
        clear();
      }
      ranges.put(prefix.clone(), range);
    }
  }

  /** All stored rows from {@code startKey} to the last of {@code rows}, or to the prefix's end. */
  private static final class Range {
    final List<Row> rows = new ArrayList<>();
    byte[] startKey;
    boolean reachesEnd = true;
    private int keyBytes;

    Range(byte[] startKey) {
      this.startKey = startKey;
    }

    /** Passes rows to {@code visitor}, and collects them from the one at which it stops. */
    boolean visitOrAddRow(byte[] key, byte[] value, RowVisitor visitor) {
      if (rows.isEmpty() && visitor.visitRow(key, value)) {
        startKey = RowKeys.getSuccessorKey(key);
      } else if (value.length == 0 && keyBytes < MAX_READ_AHEAD_KEY_BYTES) {
        rows.add(new Row(key, value));
        keyBytes += key.length;
      } else {
        reachesEnd = false;
      }
      return reachesEnd;
    }
  }
}
