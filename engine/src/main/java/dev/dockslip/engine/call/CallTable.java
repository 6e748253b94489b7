package dev.dockslip.engine.call;

import dev.dockslip.engine.compat.UnindexedCalls;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and writes the {@link Table#CALL} rows, and keeps their indexes in step. */
public final class CallTable {
  private final Journal journal;
  private final TimeIndex timeouts;
  private final CallAttemptRows attemptRows;
  private final UnindexedCalls unindexedCalls;

  CallTable(Journal journal, CallAttemptRows attemptRows) {
    this.attemptRows = attemptRows;
    this.journal = journal;
    unindexedCalls = new UnindexedCalls(journal);
    timeouts = new TimeIndex(journal, Table.CALL_TIMEOUT);
  }

  static long getSequence(byte[] rowKey) {
    return new ByteReader(rowKey, rowKey.length - Long.BYTES, Long.BYTES).readLong();
  }

  /**
   * Returns the key of the {@link Table#CALL_MARKER} row that the call at {@code rowKey} may have.
   */
  public static byte[] createMarkerKey(byte[] rowKey) {
    return CallAttemptRows.createMarkerKey(getSequence(rowKey));
  }

  /** Returns a key between the queue of {@code rowKey} and the next queue. */
  public static byte[] createQueueEndKey(byte[] rowKey) {
    return new ByteWriter()
        .writeRaw(rowKey, 0, rowKey.length - Long.BYTES)
        .writeLong(Long.MAX_VALUE)
        .toByteArray();
  }

  StoredCall get(byte[] rowKey) {
    return StoredCall.readFrom(new ByteReader(journal.getExisting(rowKey)));
  }

  void add(byte[] rowKey, StoredCall call) {
    journal.putBacklog(rowKey, call.writeTo(new ByteWriter(256)), call.keyId());
    timeouts.add(call.getTimeoutTime(), rowKey);
    putIndexRow(rowKey, call);
    attemptRows.addCall(getSequence(rowKey), call);
  }

  void putIndexRow(byte[] rowKey, StoredCall call) {
    journal.insert(createIndexKey(call.keyId(), call.request().callId()), rowKey);
  }

  void replace(byte[] rowKey, StoredCall call) {
    timeouts.remove(get(rowKey).getTimeoutTime(), rowKey);
    journal.replaceBacklog(rowKey, call.writeTo(new ByteWriter(256)), call.keyId());
    timeouts.add(call.getTimeoutTime(), rowKey);
  }

  StoredCall remove(byte[] rowKey) {
    StoredCall call = removeIndexedRow(journal, timeouts, rowKey);
    attemptRows.removeCall(getSequence(rowKey), call);
    return call;
  }

  /** Deletes a call without a result, in a partition that does not serve. */
  public static void deleteCall(Journal journal, byte[] rowKey) {
    var _ = removeIndexedRow(journal, new TimeIndex(journal, Table.CALL_TIMEOUT), rowKey);
    journal.delete(createMarkerKey(rowKey));
  }

  private static StoredCall removeIndexedRow(Journal journal, TimeIndex timeouts, byte[] rowKey) {
    StoredCall call = StoredCall.readFrom(new ByteReader(journal.removeBacklog(rowKey)));
    timeouts.remove(call.getTimeoutTime(), rowKey);
    journal.delete(createIndexKey(call.keyId(), call.request().callId()));
    return call;
  }

  byte @Nullable [] findRowKey(KeyId keyId, String callId) {
    byte[] rowKey = journal.get(createIndexKey(keyId, callId));
    return rowKey != null ? rowKey : unindexedCalls.findRowKeys(keyId).get(callId);
  }

  /** Returns the row keys of up to {@code maxCount} calls of {@code keyId}. */
  List<byte[]> listRowKeys(KeyId keyId, int maxCount) {
    byte[] prefix = Table.CALL_BY_KEY.startKey(keyId).toByteArray();
    List<byte[]> rowKeys = new ArrayList<>();
    journal.scan(prefix, prefix, (_, rowKey) -> rowKeys.add(rowKey) && rowKeys.size() < maxCount);
    unindexedCalls.findRowKeys(keyId).values().stream()
        .limit(maxCount - rowKeys.size())
        .forEach(rowKeys::add);
    return rowKeys;
  }

  /** Returns the index of {@link StoredCall#getTimeoutTime}, whose suffixes are row keys. */
  TimeIndex getTimeouts() {
    return timeouts;
  }

  CallAttemptRows getAttemptRows() {
    return attemptRows;
  }

  private static byte[] createIndexKey(KeyId keyId, String callId) {
    return Table.CALL_BY_KEY.startKey(keyId).writeString(callId).toByteArray();
  }
}
