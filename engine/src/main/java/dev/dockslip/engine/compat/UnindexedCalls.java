package dev.dockslip.engine.compat;

import dev.dockslip.engine.call.CallTable;
import dev.dockslip.engine.call.StoredCall;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;

/**
 * Finds the open calls of format 1, which have no {@link Table#CALL_BY_KEY} row until they enter a
 * window. They precede their queue's rows that have an origin.
 */
public final class UnindexedCalls {
  private final Journal journal;

  /** No leader adds such a call, so a scan that finds none is the last. */
  private boolean mayExist = true;

  public UnindexedCalls(Journal journal) {
    this.journal = journal;
  }

  /** Returns the row keys of the unindexed calls of {@code keyId}, by call id. */
  public Map<String, byte[]> findRowKeys(KeyId keyId) {
    if (!mayExist) {
      return Map.of();
    }
    mayExist = false;
    Map<String, byte[]> rowKeys = new LinkedHashMap<>();
    byte[] prefix = Table.CALL.getPrefix();
    Queue<byte[]> startKeys = new ArrayDeque<>();
    startKeys.add(prefix);
    while (!startKeys.isEmpty()) {
      journal.scan(
          prefix,
          startKeys.remove(),
          (rowKey, value) -> {
            StoredCall call = StoredCall.readFrom(new ByteReader(value));
            if (call.hasOrigin()) {
              startKeys.add(CallTable.createQueueEndKey(rowKey));
              return false;
            }
            if (call.startTime() == StoredCall.UNKNOWN_START_TIME) {
              mayExist = true;
              if (call.keyId().equals(keyId)) {
                rowKeys.put(call.request().callId(), rowKey);
              }
            }
            return true;
          });
    }
    return rowKeys;
  }
}
