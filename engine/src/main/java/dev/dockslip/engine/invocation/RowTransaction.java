package dev.dockslip.engine.invocation;

import static dev.dockslip.storage.state.RowKeys.startsWith;

import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The changes of one run to its key's ordered rows, which stay private until it succeeds. */
public final class RowTransaction implements RowWriter {
  /** An allowance for the encoding of one change. */
  private static final int CHANGE_OVERHEAD_BYTES = 8;

  private final RowReader base;

  /** An empty value is a deletion. */
  private final TreeMap<byte[], Optional<byte[]>> changes = new TreeMap<>(Arrays::compareUnsigned);

  private final List<byte[]> deletedPrefixes = new ArrayList<>();
  private long byteCount;

  public RowTransaction(RowReader base) {
    this.base = base;
  }

  public byte @Nullable [] get(byte[] key) {
    Optional<byte[]> change = changes.get(key);
    if (change != null) {
      return change.orElse(null);
    }
    return isUnderDeletedPrefix(key) ? null : base.get(key);
  }

  /**
   * Returns the first rows under {@code prefix} from {@code startKey} on: {@code maxCount} of them,
   * or fewer once their keys and values exceed {@code maxBytes}.
   */
  public List<Map.Entry<byte[], byte[]>> scan(
      byte[] prefix, byte[] startKey, int maxCount, long maxBytes) {
    TreeMap<byte[], byte[]> found = new TreeMap<>(Arrays::compareUnsigned);
    if (!isUnderDeletedPrefix(prefix)) {
      long[] foundBytes = {0};
      base.scan(
          prefix,
          startKey,
          (key, value) -> {
            if (!changes.containsKey(key)) {
              found.put(key, value);
              foundBytes[0] += key.length + value.length;
            }
            return found.size() < maxCount && foundBytes[0] <= maxBytes;
          });
    }
    int addedCount = 0;
    for (Map.Entry<byte[], Optional<byte[]>> change : changes.tailMap(startKey).entrySet()) {
      if (addedCount == maxCount || !startsWith(change.getKey(), prefix)) {
        break;
      }
      if (change.getValue().isPresent()) {
        found.put(change.getKey(), change.getValue().get());
        addedCount++;
      }
    }
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    long rowBytes = 0;
    while (!found.isEmpty() && rows.size() < maxCount && rowBytes <= maxBytes) {
      rows.add(found.pollFirstEntry());
      rowBytes += rows.getLast().getKey().length + rows.getLast().getValue().length;
    }
    return rows;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    setChange(key, Optional.of(value));
  }

  @Override
  public void delete(byte[] key) {
    setChange(key, Optional.empty());
  }

  @Override
  public void deletePrefix(byte[] prefix) {
    Iterator<Map.Entry<byte[], Optional<byte[]>>> iterator =
        changes.tailMap(prefix).entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<byte[], Optional<byte[]>> change = iterator.next();
      if (!startsWith(change.getKey(), prefix)) {
        break;
      }
      byteCount -= measureChange(change.getKey(), change.getValue());
      iterator.remove();
    }
    if (!isUnderDeletedPrefix(prefix)) {
      deletedPrefixes.add(prefix);
      byteCount += prefix.length + CHANGE_OVERHEAD_BYTES;
    }
  }

  public boolean isEmpty() {
    return byteCount == 0;
  }

  /** Returns false if every change only repeats what the base has. */
  boolean differsFromBase() {
    return !deletedPrefixes.isEmpty()
        || changes.entrySet().stream()
            .anyMatch(
                change ->
                    !Arrays.equals(change.getValue().orElse(null), base.get(change.getKey())));
  }

  long getByteCount() {
    return byteCount;
  }

  /** Writes the changes to {@code target}. */
  public void applyTo(RowWriter target) {
    deletedPrefixes.forEach(target::deletePrefix);
    changes.forEach(
        (key, change) ->
            change.ifPresentOrElse(value -> target.put(key, value), () -> target.delete(key)));
  }

  /** Forgets the changes, once they are part of the base. */
  public void clear() {
    if (!isEmpty()) {
      changes.clear();
      deletedPrefixes.clear();
      byteCount = 0;
    }
  }

  /** Returns the changes in the order of {@link #applyTo}. */
  public List<RowChange> listChanges() {
    List<RowChange> list = new ArrayList<>();
    deletedPrefixes.forEach(prefix -> list.add(new RowChange(prefix, null, true)));
    changes.forEach((key, change) -> list.add(new RowChange(key, change.orElse(null), false)));
    return list;
  }

  private void setChange(byte[] key, Optional<byte[]> change) {
    Optional<byte[]> previous = changes.put(key, change);
    byteCount += measureChange(key, change) - (previous == null ? 0 : measureChange(key, previous));
  }

  private static int measureChange(byte[] key, Optional<byte[]> change) {
    return CHANGE_OVERHEAD_BYTES + key.length + change.orElse(EMPTY_VALUE).length;
  }

  private boolean isUnderDeletedPrefix(byte[] key) {
    return !deletedPrefixes.isEmpty()
        && deletedPrefixes.stream().anyMatch(prefix -> startsWith(key, prefix));
  }
}
