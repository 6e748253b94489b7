package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Changed ordered rows, as a layer over older rows.
 *
 * <p>Every entry is newer than the deleted prefix that covers it, because deleting a prefix removes
 * its entries. No deleted prefix starts with another, so only a key's floor can cover it.
 */
final class OrderedRowChanges {
  /** The approximate heap size of a tree node and an array header. */
  private static final int PREFIX_OVERHEAD_BYTES = 64;

  /** Like {@link RowVisitor}, but a null value is a tombstone. */
  private interface EntryVisitor {
    boolean visitEntry(byte[] key, byte @Nullable [] value);
  }

  private static final int TAG_COUNT = 1 << Byte.SIZE;

  /** Never written. */
  private static final OrderedRowTable EMPTY_TABLE = new OrderedRowTable();

  /** By a key's first byte, so that a short queue is searched apart from a large index. */
  private final @Nullable OrderedRowTable[] tables = new OrderedRowTable[TAG_COUNT];

  private final NavigableSet<byte[]> deletedPrefixes = new TreeSet<>(RowKeys.ORDER);
  private long usedBytes;
  private long tombstoneCount;

  /** Returns the value of {@code key}, from {@code olderRows} unless this layer decides it. */
  byte @Nullable [] get(byte[] key, Function<byte[], byte @Nullable []> olderRows) {
    OrderedRowTable.Cursor entry = getTable(getTag(key)).find(key);
    if (entry != null) {
      return entry.getValue();
    }
    return findDeletedPrefix(key) != null ? null : olderRows.apply(key);
  }

  /** Sets a row. {@code isAbsent} promises that the row does not exist now. */
  void put(byte[] key, byte[] value, boolean isAbsent) {
    changeTable(getTag(key), table -> table.put(key, value, isAbsent));
  }

  void delete(byte[] key) {
    changeTable(getTag(key), table -> table.put(key, null, /* isAbsent= */ false));
  }

  void deletePrefix(byte[] prefix) {
    changeTable(getTag(prefix), table -> table.removePrefix(prefix));
    if (findDeletedPrefix(prefix) != null) {
      return;
    }
    byte[] longerPrefix;
    while ((longerPrefix = deletedPrefixes.ceiling(prefix)) != null
        && RowKeys.startsWith(longerPrefix, prefix)) {
      deletedPrefixes.remove(longerPrefix);
      usedBytes -= longerPrefix.length + PREFIX_OVERHEAD_BYTES;
    }
    deletedPrefixes.add(prefix);
    usedBytes += prefix.length + PREFIX_OVERHEAD_BYTES;
  }

  Iterable<byte[]> getDeletedPrefixes() {
    return deletedPrefixes;
  }

  /**
   * Returns whether the deleted prefixes cover more than {@code maxRowCount} of {@code storedRows},
   * and each of them has an end key.
   */
  boolean needsRangeDeletion(RowScanner storedRows, int maxRowCount) {
    int[] rowCount = {0};
    for (byte[] prefix : deletedPrefixes) {
      storedRows.scan(prefix, prefix, (_, _) -> ++rowCount[0] <= maxRowCount);
      if (rowCount[0] > maxRowCount) {
        return RowKeys.getPrefixEnd(deletedPrefixes.last()) != null;
      }
    }
    return false;
  }

  long getTombstoneCount() {
    return tombstoneCount;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Returns a view of {@code olderRows} with these changes applied. */
  RowScanner layerOver(RowScanner olderRows) {
    return (prefix, startKey, visitor) ->
        new MergingScan(prefix, RowKeys.getGreaterKey(prefix, startKey), visitor).run(olderRows);
  }

  /**
   * Passes the changes to {@code sink} in key order. A deleted prefix becomes a deletion of each of
   * its {@code storedRows}.
   */
  void writeTo(RowScanner storedRows, RowSink sink) {
    EntryCursor cursor = new EntryCursor(new byte[0], new byte[0]);
    EntryVisitor entryWriter =
        (key, value) -> {
          if (value == null) {
            sink.deleteRow(key);
          } else {
            sink.putRow(ByteBuffer.wrap(key), ByteBuffer.wrap(value));
          }
          return true;
        };
    for (byte[] prefix : deletedPrefixes) {
      storedRows.scan(
          prefix,
          prefix,
          (key, _) -> {
            cursor.visitThrough(key, entryWriter);
            if (!cursor.hasJustVisited(key)) {
              sink.deleteRow(key);
            }
            return true;
          });
    }
    cursor.visitThrough(null, entryWriter);
  }

  private static int getTag(byte[] key) {
    return key.length == 0 ? 0 : Byte.toUnsignedInt(key[0]);
  }

  private OrderedRowTable getTable(int tag) {
    return Objects.requireNonNullElse(tables[tag], EMPTY_TABLE);
  }

  private void changeTable(int tag, Consumer<OrderedRowTable> change) {
    OrderedRowTable table = tables[tag];
    if (table == null) {
      table = new OrderedRowTable();
      tables[tag] = table;
    }
    usedBytes -= table.getUsedBytes();
    tombstoneCount -= table.getTombstoneCount();
    change.accept(table);
    usedBytes += table.getUsedBytes();
    tombstoneCount += table.getTombstoneCount();
  }

  private byte @Nullable [] findDeletedPrefix(byte[] key) {
    byte[] floor = deletedPrefixes.floor(key);
    return floor != null && RowKeys.startsWith(key, floor) ? floor : null;
  }

  /** Advances through the entries that have a prefix, tombstones included. */
  private final class EntryCursor {
    private final byte[] prefix;
    private int tag;
    private OrderedRowTable.Cursor position;
    private byte @Nullable [] nextKey;
    private byte @Nullable [] lastVisitedKey;
    private boolean stopped;

    EntryCursor(byte[] prefix, byte[] startKey) {
      this.prefix = prefix;
      tag = getTag(prefix);
      position = getTable(tag).seek(startKey);
      readKey();
    }

    /** Visits the entries up to and including {@code lastKey}, or all if it is null. */
    void visitThrough(byte @Nullable [] lastKey, EntryVisitor visitor) {
      while (!stopped
          && nextKey != null
          && (lastKey == null || RowKeys.ORDER.compare(nextKey, lastKey) <= 0)) {
        lastVisitedKey = nextKey;
        stopped = !visitor.visitEntry(nextKey, position.getValue());
        position.advance();
        readKey();
      }
    }

    boolean hasJustVisited(byte[] key) {
      return Arrays.equals(key, lastVisitedKey);
    }

    private void readKey() {
      byte[] key = position.copyKey();
      while (key == null && prefix.length == 0 && tag < TAG_COUNT - 1) {
        position = getTable(++tag).seek(prefix);
        key = position.copyKey();
      }
      nextKey = key != null && RowKeys.startsWith(key, prefix) ? key : null;
    }
  }

  /** Merges the entries into a scan of the older rows, and seeks past deleted prefixes. */
  private final class MergingScan {
    private final byte[] prefix;
    private final RowVisitor visitor;
    private final EntryCursor cursor;

    /** Where the scan of the older rows continues, or null if it has ended. */
    private byte @Nullable [] resumeKey;

    MergingScan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
      this.prefix = prefix;
      this.visitor = visitor;
      cursor = new EntryCursor(prefix, startKey);
      resumeKey = startKey;
    }

    void run(RowScanner olderRows) {
      while (resumeKey != null && RowKeys.startsWith(resumeKey, prefix)) {
        byte[] startKey = resumeKey;
        byte[] deletedPrefix = findDeletedPrefix(startKey);
        if (deletedPrefix != null) {
          resumeKey = RowKeys.getPrefixEnd(deletedPrefix);
        } else {
          resumeKey = null;
          olderRows.scan(prefix, startKey, this::visitOlderRow);
        }
      }
      cursor.visitThrough(null, this::visitEntry);
    }

    private boolean visitOlderRow(byte[] key, byte[] value) {
      cursor.visitThrough(key, this::visitEntry);
      if (cursor.stopped) {
        return false;
      }
      if (findDeletedPrefix(key) != null) {
        resumeKey = key;
        return false;
      }
      cursor.stopped = !cursor.hasJustVisited(key) && !visitor.visitRow(key, value);
      return !cursor.stopped;
    }

    private boolean visitEntry(byte[] key, byte @Nullable [] value) {
      return value == null || visitor.visitRow(key, value);
    }
  }
}
