package dev.dockslip.engine.replay;

import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.storage.state.RowKeys;
import dev.dockslip.storage.state.RowReader;
import dev.dockslip.storage.state.RowVisitor;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * A key's own rows, as far as the records so far determine them. A row that was last written before
 * the oldest record is unknown, which is not the same as absent.
 */
final class KnownRows implements RowReader {
  /** An empty value is a known absence. */
  private final NavigableMap<byte[], Optional<byte[]>> rows =
      new TreeMap<>(Arrays::compareUnsigned);

  /** Under these prefixes, a row that {@link #rows} lacks is absent. */
  private final Set<byte[]> completePrefixes = new TreeSet<>(Arrays::compareUnsigned);

  private long unknownReadCount;
  private byte @Nullable [] lastUnknownKey;

  void applyChange(RowChange change) {
    if (change.isPrefix()) {
      selectRows(change.key()).clear();
      completePrefixes.add(change.key());
    } else {
      rows.put(change.key(), Optional.ofNullable(change.value()));
    }
  }

  /** Returns how many reads have failed. A handler may have caught their exceptions. */
  long getUnknownReadCount() {
    return unknownReadCount;
  }

  byte @Nullable [] getLastUnknownKey() {
    return lastUnknownKey;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (!rows.containsKey(key)) {
      checkComplete(key);
    }
    return rows.getOrDefault(key, Optional.empty()).orElse(null);
  }

  @Override
  public void scan(byte[] prefix, byte[] startKey, RowVisitor visitor) {
    checkComplete(prefix);
    for (Map.Entry<byte[], Optional<byte[]>> row :
        selectRows(prefix).tailMap(startKey).entrySet()) {
      if (row.getValue().isPresent() && !visitor.visitRow(row.getKey(), row.getValue().get())) {
        return;
      }
    }
  }

  private SortedMap<byte[], Optional<byte[]>> selectRows(byte[] prefix) {
    // What follows a prefix starts with a small ordinal or with UTF-8, so never with 0xFF.
    return rows.subMap(prefix, new ByteWriter().writeRaw(prefix).writeByte(0xFF).toByteArray());
  }

  private void checkComplete(byte[] key) {
    if (completePrefixes.stream().noneMatch(prefix -> RowKeys.startsWith(key, prefix))) {
      unknownReadCount++;
      lastUnknownKey = key;
      throw new IllegalStateException("this state was last written before the oldest record");
    }
  }
}
