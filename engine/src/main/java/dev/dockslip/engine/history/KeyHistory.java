package dev.dockslip.engine.history;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.Delta;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * A key's inline data and values at one point of its journal. It starts as the current data, and
 * moves backward by undoing the key's records, newest first.
 */
final class KeyHistory {
  /** Values up to this size accompany each record, even if it leaves them unchanged. */
  private static final int MAX_REPEATED_VALUE_BYTES = 2048;

  private final KeyId keyId;

  /** By row key. An empty optional is a row that a later record replaced without a patch. */
  private final SortedMap<byte[], Optional<byte[]>> valueRows;

  private RowDictionary dictionary;

  /** As the main row holds it, which is what the deltas apply to. */
  private byte[] inlineData;

  KeyHistory(KeyRow row) {
    keyId = row.id;
    dictionary = row.data.getDictionary();
    inlineData = row.data.encodeInlinePart();
    valueRows = new TreeMap<>(Arrays::compareUnsigned);
    for (byte[] key : row.data.listValueRowKeys()) {
      valueRows.put(key, Optional.of(requireNonNull(row.data.getRows().get(key))));
    }
  }

  KeyHistory(KeyHistory other) {
    keyId = other.keyId;
    dictionary = other.dictionary;
    inlineData = other.inlineData;
    valueRows = new TreeMap<>(other.valueRows);
  }

  long measureBytes() {
    return inlineData.length
        + valueRows.values().stream().flatMap(Optional::stream).mapToLong(row -> row.length).sum();
  }

  /** Returns whether the values that {@code record} patched are known. */
  boolean canUndo(LoggedRecord record) {
    return record.valueRows().stream()
        .allMatch(write -> !write.isPatch() || getValueRow(write.key()).isPresent());
  }

  /** Moves to before {@code record}, and returns it with whole values. */
  StoredRecord undo(LoggedRecord record) {
    LoggedRecord.Write mainRow = record.mainRow();
    byte[] dataAfter = mainRow.isPatch() ? inlineData : extractInlineData(mainRow);
    if (mainRow.isPatch()) {
      inlineData = Delta.undo(mainRow.bytes(), dataAfter);
    }
    List<RowChange> changes = new ArrayList<>();
    record.valueRows().forEach(write -> changes.add(undoWrite(write)));
    changes.addAll(record.orderedChanges());
    return record.toStoredRecord(
        new KeyData(keyId, RowReader.EMPTY, dictionary, new ByteReader(dataAfter))
            .encodeWithoutDictionary(),
        listSmallValues(),
        changes);
  }

  /** Moves to after {@code record}, and returns it with whole values. */
  StoredRecord redo(LoggedRecord record, RowDictionary laterDictionary) {
    dictionary = laterDictionary;
    inlineData =
        record.mainRow().isPatch()
            ? Delta.redo(record.mainRow().bytes(), inlineData)
            : extractInlineData(record.mainRow());
    for (LoggedRecord.Write write : record.valueRows()) {
      valueRows.put(
          write.key(),
          getValueRow(write.key())
              .map(before -> write.isPatch() ? Delta.redo(write.bytes(), before) : write.bytes()));
    }
    return new KeyHistory(this).undo(record);
  }

  /** A row is logged whole only if no patch precedes it: it is new, or of format 1. */
  private byte[] extractInlineData(LoggedRecord.Write wholeRow) {
    return new KeyRow(keyId, wholeRow.bytes(), RowReader.EMPTY, dictionary).data.encodeInlinePart();
  }

  private RowChange undoWrite(LoggedRecord.Write write) {
    byte[] after = write.isPatch() ? getValueRow(write.key()).orElseThrow() : write.bytes();
    valueRows.put(
        write.key(),
        write.isPatch() ? Optional.of(Delta.undo(write.bytes(), after)) : Optional.empty());
    return new RowChange(write.key(), after.length == 0 ? null : after, /* isPrefix= */ false);
  }

  private List<RowChange> listSmallValues() {
    List<RowChange> values = new ArrayList<>();
    valueRows.forEach(
        (key, row) ->
            row.filter(value -> value.length > 0 && value.length <= MAX_REPEATED_VALUE_BYTES)
                .ifPresent(value -> values.add(new RowChange(key, value, /* isPrefix= */ false))));
    return values;
  }

  private Optional<byte[]> getValueRow(byte[] key) {
    return valueRows.getOrDefault(key, Optional.of(RowWriter.EMPTY_VALUE));
  }
}
