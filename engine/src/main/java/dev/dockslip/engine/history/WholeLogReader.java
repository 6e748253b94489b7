package dev.dockslip.engine.history;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.RowReader;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Describes the records of a log that is complete from its first entry, for the test kit. */
public final class WholeLogReader {
  private WholeLogReader() {}

  /**
   * Passes each key's records to {@code visitor}, oldest first, also those of deleted keys. The
   * record of a deletion has no state changes, and must be the only one of its key in its entry.
   */
  public static void visitRecords(List<Entry> log, BiConsumer<KeyId, JournalRecord> visitor) {
    Map<KeyId, KeyHistory> histories = new HashMap<>();
    Map<KeyId, StoredRecord> previousRecords = new HashMap<>();
    RowDictionary dictionary = RowDictionary.EMPTY;
    for (Entry entry : log.stream().filter(entry -> entry.type() == Entry.Type.COMMAND).toList()) {
      for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
        if (cursor.hasKeyPrefix(Table.ROW_DICTIONARY.getPrefix())) {
          dictionary = dictionary.withRow(cursor.copyKey(), cursor.copyValue());
        }
      }
      for (KeyId keyId : new LinkedHashSet<>(RecordParser.listKeys(entry.payload()))) {
        RecordParser parser = new RecordParser(keyId);
        for (StoredRecord deletion : parser.parseDeletions(entry.payload(), entry.index())) {
          visitor.accept(keyId, deletion.describe(keyId, /* previous= */ null));
        }
        for (LoggedRecord logged : parser.parseRecords(entry.payload(), entry.index())) {
          if (logged.previousIndex() == 0) {
            histories.put(
                keyId, new KeyHistory(new KeyRow(keyId, null, RowReader.EMPTY, dictionary)));
            previousRecords.remove(keyId);
          }
          StoredRecord record = requireNonNull(histories.get(keyId)).redo(logged, dictionary);
          visitor.accept(keyId, record.describe(keyId, previousRecords.put(keyId, record)));
        }
      }
    }
  }
}
