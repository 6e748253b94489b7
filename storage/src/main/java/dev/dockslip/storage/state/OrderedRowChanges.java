package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Changed ordered rows, as a layer over older rows.
 *
 * <p>Every entry is newer than the deleted prefix that covers it, because deleting a prefix removes
 * its entries. No deleted prefix starts with another, so only a key's floor can cover it.
 */
final class OrderedRowChanges {
  /** The value of a deleted row. */
  private static final byte[] TOMBSTONE = new byte[0];

  /** The approximate heap size of a tree node, a change and two array headers. */
  private static final int ENTRY_OVERHEAD_BYTES = 96;

  /**
   * {@code isInserted} means that no older layer has the row, so deleting it needs no tombstone.
   */
  private record Change(byte[] value, boolean isInserted) {}

  private final NavigableMap<byte[], Change> entries = new TreeMap<>(RowKeys.ORDER);
  private final NavigableSet<byte[]> deletedPrefixes = new TreeSet<>(RowKeys.ORDER);
  private long usedBytes;

  /** Returns whether this layer decides the value of {@code key}. */
  boolean covers(byte[] key) {
    return entries.containsKey(key) || findDeletedPrefix(key) != null;
  }

  /** Returns the value of a covered key, or null if it was deleted. */
  byte @Nullable [] get(byte[] key) {
    Change change = entries.get(key);
    return change == null || isTombstone(change.value()) ? null : change.value();
  }

  /** Sets a row. {@code isAbsent} promises that the row does not exist now. */
  void put(byte[] key, byte[] value, boolean isAbsent) {
    entries.compute(
        key,
        (_, old) -> {
          usedBytes += value.length + (old == null ? getKeyBytes(key) : -old.value().length);
          return new Change(value, old == null ? isAbsent : old.isInserted());
        });
  }

  void delete(byte[] key) {
    entries.compute(
        key,
        (_, old) -> {
          if (old != null && old.isInserted()) {
            usedBytes -= getKeyBytes(key) + old.value().length;
            return null;
          }
          usedBytes += old == null ? getKeyBytes(key) : -old.value().length;
          return new Change(TOMBSTONE, false);
        });
  }

  void deletePrefix(byte[] prefix) {
    for (var iterator = entries.tailMap(prefix).entrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      if (!RowKeys.startsWith(entry.getKey(), prefix)) {
        break;
      }
      usedBytes -= getKeyBytes(entry.getKey()) + entry.getValue().value().length;
      iterator.remove();
    }
    if (findDeletedPrefix(prefix) != null) {
      return;
    }
    byte[] longerPrefix;
    while ((longerPrefix = deletedPrefixes.ceiling(prefix)) != null
        && RowKeys.startsWith(longerPrefix, prefix)) {
      deletedPrefixes.remove(longerPrefix);
      usedBytes -= getKeyBytes(longerPrefix);
    }
    deletedPrefixes.add(prefix);
    usedBytes += getKeyBytes(prefix);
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
    RowVisitor entryWriter =
        (key, value) -> {
          if (isTombstone(value)) {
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
            if (!entries.containsKey(key)) {
              sink.deleteRow(key);
            }
            return true;
          });
    }
    cursor.visitThrough(null, entryWriter);
  }

  private byte @Nullable [] findDeletedPrefix(byte[] key) {
    byte[] floor = deletedPrefixes.floor(key);
    return floor != null && RowKeys.startsWith(key, floor) ? floor : null;
  }

  @SuppressWarnings("ReferenceEquality") // An empty value equals TOMBSTONE, but is not a deletion.
  private static boolean isTombstone(byte @Nullable [] value) {
    return value == TOMBSTONE;
  }

  private static int getKeyBytes(byte[] key) {
    return key.length + ENTRY_OVERHEAD_BYTES;
  }

  /** Advances through the entries that have a prefix, tombstones included. */
  private final class EntryCursor {
    private final byte[] prefix;
    private final Iterator<Map.Entry<byte[], Change>> iterator;
    private Map.@Nullable Entry<byte[], Change> next;
    private byte @Nullable [] lastVisitedKey;
    private boolean stopped;

    EntryCursor(byte[] prefix, byte[] startKey) {
      this.prefix = prefix;
      iterator = entries.tailMap(startKey).entrySet().iterator();
      advance();
    }

    /** Visits the entries up to and including {@code lastKey}, or all if it is null. */
    void visitThrough(byte @Nullable [] lastKey, RowVisitor visitor) {
      while (!stopped
          && next != null
          && (lastKey == null || RowKeys.ORDER.compare(next.getKey(), lastKey) <= 0)) {
        lastVisitedKey = next.getKey();
        stopped = !visitor.visitRow(lastVisitedKey, next.getValue().value());
        advance();
      }
    }

    boolean hasJustVisited(byte[] key) {
      return Arrays.equals(key, lastVisitedKey);
    }

    private void advance() {
      var entry = iterator.hasNext() ? iterator.next() : null;
      next = entry != null && RowKeys.startsWith(entry.getKey(), prefix) ? entry : null;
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

    private boolean visitEntry(byte[] key, byte[] value) {
      return isTombstone(value) || visitor.visitRow(key, value);
    }
  }
}
