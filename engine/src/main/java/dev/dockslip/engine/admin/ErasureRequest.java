package dev.dockslip.engine.admin;

import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.raft.Entry;
import java.util.ArrayList;
import java.util.List;

/**
 * The key of a {@link Table#ERASURE} row.
 *
 * @param commandId {@link #RESTORED_COMMAND_ID} if a restore repeats an erasure
 */
public record ErasureRequest(KeyId keyId, long commandId) {
  public static final long RESTORED_COMMAND_ID = 0;

  static ErasureRequest decodeRowKey(byte[] rowKey) {
    ByteReader fields = Table.readFields(rowKey);
    return new ErasureRequest(KeyId.readFrom(fields), fields.readLong());
  }

  /** Returns the keys whose erasure by an operator {@code entry} finishes. */
  public static List<KeyId> listErasedKeys(Entry entry) {
    List<KeyId> keyIds = new ArrayList<>();
    if (entry.type() == Entry.Type.COMMAND) {
      byte[] prefix = Table.ERASURE.getPrefix();
      for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
        if (!cursor.isWrite() && cursor.hasKeyPrefix(prefix)) {
          ErasureRequest request = decodeRowKey(cursor.copyKey());
          if (request.commandId != RESTORED_COMMAND_ID) {
            keyIds.add(request.keyId);
          }
        }
      }
    }
    return keyIds;
  }

  public byte[] createRowKey() {
    return Table.ERASURE.startKey(keyId).writeLong(commandId).toByteArray();
  }
}
