package dev.dockslip.engine.timer;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import java.util.Arrays;

/**
 * A table without values whose row keys are a time and a suffix. It tracks its first row, so that
 * polling needs no scan, and a scan skips the tombstones of earlier rows.
 */
public final class TimeIndex {
  /** The first time of an empty index. */
  public static final long NO_TIME = Long.MAX_VALUE;

  private static final int SUFFIX_OFFSET = 1 + Long.BYTES;

  private final Journal journal;
  private final Table table;

  /** The first row's key, or a lower bound on it if {@link #needsScan}. */
  private byte[] firstKey;

  private boolean needsScan = true;

  public TimeIndex(Journal journal, Table table) {
    this.journal = journal;
    this.table = table;
    firstKey = table.getPrefix();
  }

  /** Adds a row, unless {@code time} is {@link #NO_TIME}. */
  public void add(long time, byte[] suffix) {
    if (time != NO_TIME) {
      byte[] key = createKey(time, suffix);
      journal.insert(key, RowWriter.EMPTY_VALUE);
      if (Arrays.compareUnsigned(key, firstKey) <= 0) {
        firstKey = key;
        needsScan = false;
      }
    }
  }

  public void addIfAbsent(long time, byte[] suffix) {
    if (journal.get(createKey(time, suffix)) == null) {
      add(time, suffix);
    }
  }

  /** Undoes {@link #add}. */
  public void remove(long time, byte[] suffix) {
    if (time != NO_TIME) {
      byte[] key = createKey(time, suffix);
      journal.delete(key);
      needsScan |= Arrays.equals(key, firstKey);
    }
  }

  public long getFirstTime() {
    return Table.readFields(findFirstKey()).readLong();
  }

  public byte[] getFirstSuffix() {
    return getSuffix(findFirstKey());
  }

  public static byte[] getSuffix(byte[] rowKey) {
    return Arrays.copyOfRange(rowKey, SUFFIX_OFFSET, rowKey.length);
  }

  private byte[] findFirstKey() {
    if (needsScan) {
      needsScan = false;
      byte[] startKey = firstKey;
      firstKey = createKey(NO_TIME, RowWriter.EMPTY_VALUE);
      journal.scan(
          table.getPrefix(),
          startKey,
          (key, _) -> {
            firstKey = key;
            return false;
          });
    }
    return firstKey;
  }

  private byte[] createKey(long time, byte[] suffix) {
    return table.startKey().writeLong(time).writeRaw(suffix).toByteArray();
  }
}
