package dev.dockslip.engine.call;

import dev.dockslip.engine.admin.PurgePage;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Pauses the keys of the {@link Table#LOST_CALL} rows, and deletes those rows. A leader takes no
 * other step before that, so no resent input repeats such a call.
 */
public final class LostCallPauses {
  /** Bounds a key's error. */
  private static final int MAX_DESCRIBED_CALL_COUNT = 4;

  private final LeaderContext context;
  private final KeyStore keys;

  /** Null once no row is left. */
  private byte @Nullable [] position;

  private @Nullable KeyId lastKeyId;
  private @Nullable LostCallSearch search;

  public LostCallPauses(LeaderContext context, KeyStore keys, CallQueries openCalls) {
    this.context = context;
    this.keys = keys;
    search = LostCallSearch.resume(context, openCalls);
    position = listCalls(Table.LOST_CALL.getPrefix(), 1).isEmpty() ? null : RowWriter.EMPTY_VALUE;
  }

  /** Adds the row of {@code call}. Several records of one call share it. */
  public static void putRow(RowWriter rows, CallRecord call) {
    rows.put(
        Table.LOST_CALL
            .startKey(call.keyId())
            .writeLong(call.startTime())
            .writeString(call.callId())
            .toByteArray(),
        call.writeTo(new ByteWriter()).toByteArray());
  }

  public boolean hasWork() {
    return position != null || (search != null && search.hasWork());
  }

  /** Returns whether the leader must take no other step, although this has none to take. */
  public boolean isBlocking() {
    return search != null && search.isBlocking();
  }

  public Response.LostCallSearch describeSearch() {
    return new Response.LostCallSearch(LostCallSearch.isComplete(context.journal()));
  }

  /** Refuses to accept the loss, which would end the search, while that can still finish. */
  public void checkSearchCanEnd() {
    if (search != null && !search.isFailing() && context.journal().getHeader().areCallsSuspended) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d is still searching the archive for its lost calls"
              .formatted(context.partition()));
    }
  }

  /** Handles one page of rows, or else takes a step of the search. */
  public void runStep() {
    if (position == null) {
      if (search != null && search.runStep()) {
        search = null;
        position = RowWriter.EMPTY_VALUE;
        lastKeyId = null;
      }
      return;
    }
    PurgePage.Slice slice = new PurgePage(context).readRows(Table.LOST_CALL.getPrefix(), position);
    for (PurgePage.Row row : slice.rows()) {
      if (context.journal().isEntryFull()) {
        return;
      }
      KeyId keyId = KeyId.readFrom(Table.readFields(row.key()));
      if (!keyId.equals(lastKeyId)) {
        lastKeyId = keyId;
        pauseKey(keyId);
      }
      context.journal().delete(row.key());
    }
    position = slice.nextPosition();
  }

  private void pauseKey(KeyId keyId) {
    List<CallRecord> calls =
        listCalls(Table.LOST_CALL.startKey(keyId).toByteArray(), MAX_DESCRIBED_CALL_COUNT + 1);
    KeyRow row = keys.load(keyId);
    boolean keepsError =
        row.isPausedUntilCommand && !row.error.endsWith(KeyRow.UNRESOLVED_CALL_SUFFIX);
    row.error =
        "%s, which may have taken effect: %s%s. A resent input would repeat them under new ids, so reconcile them with the service, and then run 'key retry'%s"
            .formatted(
                KeyRow.LOST_CALL_PREFIX,
                calls.stream()
                    .limit(MAX_DESCRIBED_CALL_COUNT)
                    .map(CallRecord::describeCall)
                    .collect(Collectors.joining(", ")),
                calls.size() > MAX_DESCRIBED_CALL_COUNT ? ", and later ones" : "",
                keepsError ? ". Earlier error: " + row.describeError() : "");
    row.isPausedUntilCommand = true;
    row.isPausedByOperator = true;
    keys.save(row);
  }

  private List<CallRecord> listCalls(byte[] prefix, int maxCount) {
    List<CallRecord> calls = new ArrayList<>();
    context
        .journal()
        .scan(
            prefix,
            prefix,
            (_, value) ->
                calls.add(CallRecord.readFrom(new ByteReader(value))) && calls.size() < maxCount);
    return calls;
  }
}
