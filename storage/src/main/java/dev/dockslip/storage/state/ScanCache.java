package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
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

  /** So does reaching this size of the keys that have been read ahead. */
  private static final int MAX_TOTAL_KEY_BYTES = 1 << 20;

  private static final int MIN_READ_AHEAD_KEY_BYTES = 1 << 10;

  /** The read-ahead doubles up to this while a reader continues where the last one has ended. */
  private static final int MAX_READ_AHEAD_KEY_BYTES = 16 << 10;

  private static final Comparator<Row> BY_KEY = Comparator.comparing(Row::key, RowKeys.ORDER);

  private final RowScanner store;
  private final Map<byte[], Range> ranges = new TreeMap<>(RowKeys.ORDER);
  private long totalKeyBytes;

  ScanCache(RowScanner store) {
    this.store = store;
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    Range range = ranges.get(prefix);
    if (range == null || RowKeys.ORDER.compare(startKey, range.startKey) < 0) {
      scanStore(prefix, startKey, visitor, MIN_READ_AHEAD_KEY_BYTES);
      return;
    }
    int index = Collections.binarySearch(range.rows, new Row(startKey, startKey), BY_KEY);
    for (Row row : range.rows.subList(index < 0 ? ~index : index, range.rows.size())) {
      if (!visitor.visitRow(row.key(), row.value())) {
        return;
      }
    }
    if (!range.reachesEnd) {
      byte[] endKey = RowKeys.getSuccessorKey(range.rows.getLast().key());
      int readAheadBytes =
          ~index == range.rows.size()
              ? MIN_READ_AHEAD_KEY_BYTES
              : Math.min(2 * range.maxKeyBytes, MAX_READ_AHEAD_KEY_BYTES);
      scanStore(prefix, RowKeys.getGreaterKey(startKey, endKey), visitor, readAheadBytes);
    }
  }

  void clear() {
    ranges.clear();
    totalKeyBytes = 0;
  }

  private void scanStore(byte[] prefix, byte[] startKey, RowVisitor visitor, int readAheadBytes) {
    Range range = new Range(startKey.clone(), readAheadBytes);
    store.scan(prefix, startKey, (key, value) -> range.visitOrAddRow(key, value, visitor));
    if (range.reachesEnd || !range.rows.isEmpty()) {
      if (ranges.size() == MAX_PREFIX_COUNT || totalKeyBytes >= MAX_TOTAL_KEY_BYTES) {
        clear();
      }
      Range previous = ranges.put(prefix.clone(), range);
      totalKeyBytes += range.keyBytes - (previous == null ? 0 : previous.keyBytes);
    }
  }

  /** All stored rows from {@code startKey} to the last of {@code rows}, or to the prefix's end. */
  private static final class Range {
    final List<Row> rows = new ArrayList<>();
    final int maxKeyBytes;
    byte[] startKey;
    boolean reachesEnd = true;
    int keyBytes;

    Range(byte[] startKey, int maxKeyBytes) {
      this.maxKeyBytes = maxKeyBytes;
      this.startKey = startKey;
    }

    /** Passes rows to {@code visitor}, and collects them from the one at which it stops. */
    boolean visitOrAddRow(byte[] key, byte[] value, RowVisitor visitor) {
      if (rows.isEmpty() && visitor.visitRow(key, value)) {
        startKey = RowKeys.getSuccessorKey(key);
      } else if (value.length == 0 && keyBytes < maxKeyBytes) {
        rows.add(new Row(key, value));
        keyBytes += key.length;
      } else {
        reachesEnd = false;
      }
      return reachesEnd;
    }
  }
}
