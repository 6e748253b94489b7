package dev.dockslip.storage.state;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Remembers from which key on a prefix has no stored rows. A queue's reader is usually past them,
 * and can then scan without creating an iterator in the store.
 *
 * <p>The owner calls {@link #clear} before it stops layering changes over the store that now holds
 * them.
 */
final class EmptyRangeCache implements RowScanner {
  /** Reaching this number of prefixes clears the cache. */
  private static final int MAX_PREFIX_COUNT = 1024;

  private final RowReader store;
  private final Map<byte[], byte[]> emptyRangeStarts = new TreeMap<>(RowKeys.ORDER);

  EmptyRangeCache(RowReader store) {
    this.store = store;
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    byte[] emptyRangeStart = emptyRangeStarts.get(prefix);
    if (emptyRangeStart != null && RowKeys.ORDER.compare(startKey, emptyRangeStart) >= 0) {
      return;
    }
    AtomicBoolean foundRow = new AtomicBoolean();
    store.scan(
        prefix,
        startKey,
        (key, value) -> {
          foundRow.setPlain(true);
          return visitor.visitRow(key, value);
        });
    if (!foundRow.getPlain()) {
      if (emptyRangeStarts.size() == MAX_PREFIX_COUNT) {
        clear();
      }
      emptyRangeStarts.put(prefix.clone(), startKey.clone());
    }
  }

  void clear() {
    emptyRangeStarts.clear();
  }
}
