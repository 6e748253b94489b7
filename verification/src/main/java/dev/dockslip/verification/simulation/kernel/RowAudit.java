package dev.dockslip.verification.simulation.kernel;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.split.Cutover;
import dev.dockslip.engine.split.Lineage;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Recounts the header's counters from the rows of a checkpoint, and compares each index and
 * reference with the rows that it names. No client sees most of these until much later.
 */
final class RowAudit {
  private final PartitionStore store;
  private final PartitionHeader header;
  private final Lineage lineage;
  private final List<KeyRow> keyRows = new ArrayList<>();
  private final Map<Table, Integer> rowCountsByTable = new EnumMap<>(Table.class);
  private long backlogRowBytes;

  RowAudit(int partition, PartitionStore store) {
    this.store = store;
    header = PartitionHeader.load(store);
    lineage = Lineage.load(partition, store);
    for (byte[] rowKey : store.listPointKeys(0, Integer.MAX_VALUE)) {
      KeyId keyId = KeyId.fromMainRowKey(rowKey);
      if (keyId != null) {
        keyRows.add(new KeyRow(keyId, store.get(rowKey), RowReader.EMPTY, RowDictionary.EMPTY));
      }
    }
    for (Table table : Table.values()) {
      visitRows(
          table,
          (key, value) -> {
            rowCountsByTable.merge(table, 1, Integer::sum);
            backlogRowBytes += table.isBacklog() ? key.length + value.length : 0;
          });
    }
  }

  int countRows() {
    return keyRows.size() + rowCountsByTable.values().stream().mapToInt(Integer::intValue).sum();
  }

  /** Throws {@link IllegalStateException} at the first disagreement. */
  void checkRows() {
    // A child's copy is no consistent state before its activation, which subtracts the excess.
    boolean isImporting = getRowCount(Table.SPLIT_IMPORT) > 0 && !lineage.isActivated();
    long excessBytes =
        isImporting ? 0 : keyRows.stream().mapToLong(row -> row.excessInboxBytes).sum();
    checkCount("backlogBytes", header.backlogBytes, backlogRowBytes - excessBytes);
    checkCount("pausedKeyCount", header.pausedKeyCount, getRowCount(Table.PAUSED_KEY));
    if (!isImporting
        && lineage.cutovers().stream().allMatch(cutover -> cutover.cleanupIndex() != 0)) {
      checkOwnership();
      checkKeyIndexes();
      checkInboxes();
      checkReferences();
    }
  }

  private void checkOwnership() {
    for (Cutover cutover : lineage.cutovers()) {
      for (KeyRow row : keyRows) {
        if (Placement.hashKey(row.id.getKey()) >= cutover.firstHash()) {
          throw new IllegalStateException(
              "key %s has moved to partition %d, but its row remains"
                  .formatted(row.id, cutover.childId()));
        }
      }
    }
  }

  private void checkKeyIndexes() {
    checkIndex(Table.PAUSED_KEY, row -> row.isPaused() ? Table.PAUSED_KEY.startKey(row.id) : null);
    checkIndex(
        Table.RUNNABLE_KEY, row -> row.isRunnable() ? Table.RUNNABLE_KEY.startKey(row.id) : null);
    checkIndex(
        Table.OPEN_INVOCATION,
        row -> row.hasOpenInvocation ? Table.OPEN_INVOCATION.startKey(row.id) : null);
    checkIndex(
        Table.TIMER_HINT,
        row ->
            row.hintTime == 0
                ? null
                : row.id.writeTo(Table.TIMER_HINT.startKey().writeLong(row.hintTime)));
    checkIndex(
        Table.BLOCKED_TIMER,
        row ->
            row.getBlockedDueTime() == TimeIndex.NO_TIME
                ? null
                : row.id.writeTo(
                    Table.BLOCKED_TIMER.startKey().writeLong(row.getBlockedDueTime())));
    keyRows.forEach(row -> checkExists(Table.KEY_INDEX, KeyIndex.createRowKey(row.id)));
    visitRows(
        Table.KEY_INDEX,
        (key, _) -> {
          KeyId keyId =
              new KeyId(Table.readFields(key).readString(), KeyIndex.decodeRow(key).key());
          checkExists(Table.KEY_INDEX, keyId.getRowKey());
        });
  }

  /**
   * {@code rowKeyMapper} returns the one row key that a key must have in {@code table}, or null.
   */
  private void checkIndex(Table table, Function<KeyRow, @Nullable ByteWriter> rowKeyMapper) {
    int expectedCount = 0;
    for (KeyRow row : keyRows) {
      ByteWriter rowKey = rowKeyMapper.apply(row);
      if (rowKey != null) {
        checkExists(table, rowKey.toByteArray());
        expectedCount++;
      }
    }
    checkCount("the row count of " + table, getRowCount(table), expectedCount);
  }

  private void checkInboxes() {
    for (KeyRow row : keyRows) {
      long byteCount = 0;
      for (long sequence = row.inboxHead; sequence < row.inboxTail; sequence++) {
        byte[] rowKey = Table.INBOX.startKey(row.id).writeLong(sequence).toByteArray();
        byteCount += rowKey.length + checkExists(Table.INBOX, rowKey).length;
      }
      checkCount("inboxBytes of key " + row.id, row.inboxBytes, byteCount);
    }
    checkCount(
        "the row count of INBOX",
        getRowCount(Table.INBOX),
        keyRows.stream().mapToLong(KeyRow::getInboxSize).sum());
    checkCount(
        "the row count of EXPIRED_CALL",
        getRowCount(Table.EXPIRED_CALL),
        keyRows.stream().mapToLong(row -> row.expiredCallCount).sum());
  }

  private void checkReferences() {
    visitRows(Table.CALL_BY_KEY, (_, callKey) -> checkExists(Table.CALL_BY_KEY, callKey));
    checkCount(
        "the row count of CALL_BY_KEY", getRowCount(Table.CALL_BY_KEY), getRowCount(Table.CALL));
    visitRows(
        Table.CALL_TIMEOUT, (key, _) -> checkExists(Table.CALL_TIMEOUT, TimeIndex.getSuffix(key)));
    visitRows(
        Table.BACKLOG_SAMPLE,
        (key, _) -> checkExists(Table.BACKLOG_SAMPLE, Table.readFields(key).readBytes()));
  }

  private int getRowCount(Table table) {
    return rowCountsByTable.getOrDefault(table, 0);
  }

  private void visitRows(Table table, BiConsumer<byte[], byte[]> visitor) {
    store.scan(
        table.getPrefix(),
        table.getPrefix(),
        (key, value) -> {
          visitor.accept(key, value);
          return true;
        });
  }

  /** Returns the value of a row that {@code table} needs. */
  private byte[] checkExists(Table table, byte[] rowKey) {
    byte[] value = store.get(rowKey);
    if (value == null) {
      throw new IllegalStateException(
          "row %s is missing for table %s".formatted(HexFormat.of().formatHex(rowKey), table));
    }
    return value;
  }

  private static void checkCount(String name, long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException(
          "%s is %d, but the rows give %d".formatted(name, actual, expected));
    }
  }
}
