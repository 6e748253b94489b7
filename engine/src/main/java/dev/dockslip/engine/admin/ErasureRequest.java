package dev.dockslip.engine.admin;

import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.RowReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The key of a {@link Table#ERASURE} row. It identifies a partition's erasure in all timelines.
 *
 * @param commandId {@link #RESTORED_COMMAND_ID} if a restore repeats an erasure
 */
public record ErasureRequest(KeyId keyId, long commandId) {
  public static final long RESTORED_COMMAND_ID = 0;

  /** The value of a row whose key a restore has erased. A leader only deletes that row. */
  static final byte[] APPLIED_VALUE = {1};

  /** Lists the stored requests that have {@link #APPLIED_VALUE}, or the others. */
  static List<ErasureRequest> listStored(RowReader rows, boolean isApplied) {
    List<ErasureRequest> requests = new ArrayList<>();
    byte[] prefix = Table.ERASURE.getPrefix();
    rows.scan(
        prefix,
        prefix,
        (rowKey, value) -> (value.length > 0) != isApplied || requests.add(decodeRowKey(rowKey)));
    return requests;
  }

  /** Returns the requests whose rows {@code entry} deletes. */
  public static List<ErasureRequest> listDeleted(Entry entry) {
    List<ErasureRequest> requests = new ArrayList<>();
    if (entry.type() == Entry.Type.COMMAND) {
      byte[] prefix = Table.ERASURE.getPrefix();
      for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
        if (!cursor.isWrite() && cursor.hasKeyPrefix(prefix)) {
          requests.add(decodeRowKey(cursor.copyKey()));
        }
      }
    }
    return requests;
  }

  /**
   * Returns the operators' requests that {@code entry} finishes. An entry that imports a split's
   * rows finishes none: it copies the deletion of a row from the parent.
   */
  public static List<ErasureRequest> listFinished(Entry entry) {
    List<ErasureRequest> requests = listDeleted(entry);
    requests.removeIf(ErasureRequest::isRestored);
    return requests.isEmpty() || isImport(entry) ? List.of() : requests;
  }

  public boolean isRestored() {
    return commandId == RESTORED_COMMAND_ID;
  }

  byte[] createRowKey() {
    return Table.ERASURE.startKey(keyId).writeLong(commandId).toByteArray();
  }

  private static boolean isImport(Entry entry) {
    byte[] prefix = Table.SPLIT_IMPORT.getPrefix();
    for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
      if (cursor.isWrite() && cursor.hasKeyPrefix(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static ErasureRequest decodeRowKey(byte[] rowKey) {
    ByteReader fields = Table.readFields(rowKey);
    return new ErasureRequest(KeyId.readFrom(fields), fields.readLong());
  }
}
