package dev.dockslip.storage.state;

import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Remembers ranges without a row that a scan needed long to pass, so that later scans seek past
 * their tombstones. Time decides only what is remembered, and never which rows a scan visits.
 *
 * <p>The owner reports every row that it sets to {@link #excludeKey}.
 */
final class EmptyRanges {
  private static final long MIN_SLOW_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int MAX_RANGE_COUNT = 256;

  /** From {@code startKey}, inclusive, to {@code endKey}, exclusive. */
  private static final class Range {
    final byte[] startKey;
    final byte[] endKey;
    long lastUseNumber;

    Range(byte[] startKey, byte[] endKey, long lastUseNumber) {
      this.startKey = startKey;
      this.endKey = endKey;
      this.lastUseNumber = lastUseNumber;
    }
  }

  private final LongSupplier nanoClock;

  /** No two overlap. */
  private final NavigableMap<byte[], Range> rangesByStart = new TreeMap<>(RowKeys.ORDER);

  private long useCount;
  private long writeCount;

  EmptyRanges(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Splits the range that contains {@code key}, which now has a row. */
  void excludeKey(byte[] key) {
    writeCount++;
    Range range = findRange(key);
    if (range != null) {
      rangesByStart.remove(range.startKey);
      putRange(range.startKey, key.clone(), range.lastUseNumber);
      putRange(RowKeys.getSuccessorKey(key), range.endKey, range.lastUseNumber);
    }
  }

  /** Scans {@code rows}, which must be the owner's current rows. */
  void scan(RowScanner rows, byte[] prefix, byte[] startKey, RowVisitor visitor) {
    new SkippingScan(visitor).run(rows, prefix, RowKeys.getGreaterKey(prefix, startKey));
  }

  private @Nullable Range findRange(byte[] key) {
    Map.Entry<byte[], Range> floor = rangesByStart.floorEntry(key);
    return floor != null && RowKeys.ORDER.compare(key, floor.getValue().endKey) < 0
        ? floor.getValue()
        : null;
  }

  /** Adds a range, and merges it with those that it overlaps or touches. */
  private void addRange(byte[] startKey, byte[] endKey) {
    byte[] mergedStartKey = startKey;
    byte[] mergedEndKey = endKey;
    Map.Entry<byte[], Range> floor;
    while ((floor = rangesByStart.floorEntry(endKey)) != null
        && RowKeys.ORDER.compare(floor.getValue().endKey, startKey) >= 0) {
      Range range = floor.getValue();
      rangesByStart.remove(range.startKey);
      if (RowKeys.ORDER.compare(range.startKey, mergedStartKey) < 0) {
        mergedStartKey = range.startKey;
      }
      mergedEndKey = RowKeys.getGreaterKey(mergedEndKey, range.endKey);
    }
    putRange(mergedStartKey.clone(), mergedEndKey.clone(), ++useCount);
  }

  private void putRange(byte[] startKey, byte[] endKey, long lastUseNumber) {
    if (!Arrays.equals(startKey, endKey)) {
      rangesByStart.put(startKey, new Range(startKey, endKey, lastUseNumber));
    }
    if (rangesByStart.size() > MAX_RANGE_COUNT) {
      Comparator<Range> byLastUse = Comparator.comparingLong(range -> range.lastUseNumber);
      rangesByStart.remove(Collections.min(rangesByStart.values(), byLastUse).startKey);
    }
  }

  /** One scan. It is restarted at the end of each known range that follows a visited row. */
  private final class SkippingScan {
    private final RowVisitor visitor;
    private final long startWriteCount = writeCount;

    /** The scan has passed every row before this key, and has seen none from it on. */
    private byte[] nextKey = {};

    private long searchStartNanos;
    private boolean isInterrupted;
    private boolean isStopped;

    SkippingScan(RowVisitor visitor) {
      this.visitor = visitor;
    }

    void run(RowScanner rows, byte[] prefix, byte[] startKey) {
      nextKey = startKey;
      do {
        Range range = findRange(nextKey);
        if (range != null) {
          range.lastUseNumber = ++useCount;
          nextKey = range.endKey;
        }
        if (!RowKeys.startsWith(nextKey, prefix)) {
          return;
        }
        isInterrupted = false;
        searchStartNanos = nanoClock.getAsLong();
        rows.scan(prefix, nextKey, this::visitRow);
      } while (isInterrupted);
      byte[] prefixEnd = isStopped ? null : RowKeys.getPrefixEnd(prefix);
      if (prefixEnd != null) {
        addRangeIfSlow(prefixEnd);
      }
    }

    private boolean visitRow(byte[] key, byte[] value) {
      addRangeIfSlow(key);
      nextKey = RowKeys.getSuccessorKey(key);
      isStopped = !visitor.visitRow(key, value);
      isInterrupted = !isStopped && findRange(nextKey) != null;
      searchStartNanos = nanoClock.getAsLong();
      return !isStopped && !isInterrupted;
    }

    /** A scan may miss a row that its visitor sets, so it proves nothing after a write. */
    private void addRangeIfSlow(byte[] endKey) {
      if (nanoClock.getAsLong() - searchStartNanos >= MIN_SLOW_NANOS
          && writeCount == startWriteCount) {
        addRange(nextKey, endKey);
      }
    }
  }
}
