package dev.dockslip.engine.call;

import static java.util.Objects.requireNonNullElse;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes the calls that have no result, whether they are being sent or are unresolved. */
public final class CallQueries {
  private static final int MAX_CALL_COUNT = 100;

  /** The open calls of one answer, up to a count and a total size of their requests. */
  private static final class Page {
    final Map<String, Response.OpenCall> callsById = new LinkedHashMap<>();
    long requestBytes;

    /** Returns false if the page is full. */
    boolean add(Response.OpenCall call) {
      if (callsById.size() == MAX_CALL_COUNT || requestBytes >= Limits.MAX_PAYLOAD_BYTES) {
        return false;
      }

      callsById.put(call.callId(), call);
      requestBytes += call.request().length;
      return true;
    }

    List<Response.OpenCall> getCalls() {
      return List.copyOf(callsById.values());
    }
  }

  private final Journal journal;
  private final KeyStore keys;
  private final CallTable table;
  private final CallQueues queues;

  CallQueries(Journal journal, KeyStore keys, CallTable table, CallQueues queues) {
    this.journal = journal;
    this.keys = keys;
    this.table = table;
    this.queues = queues;
  }

  /** Lists the call that the key waits for, then its unresolved calls, and then the others. */
  public List<Response.OpenCall> listCallsOfKey(KeyRow row) {
    Page page = new Page();
    if (row.isWaitingForCall) {
      String callId = getAwaitedCallId(row);
      byte[] rowKey =
          requireNonNullElse(
              table.findRowKey(row.id, callId), CallResults.createExpiredKey(row.id, callId));
      byte[] value = journal.get(rowKey);
      if (value != null) {
        page.add(describeRow(rowKey, value));
      }
    }
    if (row.expiredCallCount > 0) {
      byte[] prefix = Table.EXPIRED_CALL.startKey(row.id).toByteArray();
      journal.scan(prefix, prefix, (key, value) -> page.add(describeRow(key, value)));
    }
    for (byte[] rowKey : table.listRowKeys(row.id, MAX_CALL_COUNT)) {
      if (!page.add(describeRow(rowKey, journal.getExisting(rowKey)))) {
        break;
      }
    }
    return page.getCalls();
  }

  /** Returns the ids of the call that the key waits for and of the unresolved {@code calls}. */
  public List<String> listBlockingCallIds(KeyRow row, List<Response.OpenCall> calls) {
    return Stream.concat(
            row.isWaitingForCall ? Stream.of(getAwaitedCallId(row)) : Stream.empty(),
            calls.stream()
                .filter(call -> call.state() == Response.CallState.UNRESOLVED)
                .map(Response.OpenCall::callId))
        .distinct()
        .toList();
  }

  /** Returns the keys of the first few {@link Table#CALL} rows of {@code keyId}. */
  public List<byte[]> listQueuedCalls(KeyId keyId) {
    return table.listRowKeys(keyId, MAX_CALL_COUNT);
  }

  /** Returns whether the call is queued or unresolved. */
  boolean hasCall(KeyId keyId, String callId) {
    return table.findRowKey(keyId, callId) != null
        || journal.get(CallResults.createExpiredKey(keyId, callId)) != null;
  }

  public boolean hasQueuedCall(KeyId keyId) {
    return !table.listRowKeys(keyId, 1).isEmpty();
  }

  /** Lists each queue's calls, oldest first, and then the unresolved calls. */
  public Response.OpenCalls listOpenCalls(Request.ListOpenCalls request) {
    Listing listing = new Listing(journal.getHeader().time - Math.max(0, request.minAgeMillis()));
    listing.scanTable(Table.CALL, request.pageToken());
    listing.scanTable(Table.EXPIRED_CALL, request.pageToken());
    return new Response.OpenCalls(listing.page.getCalls(), listing.nextPageToken);
  }

  private String getAwaitedCallId(KeyRow row) {
    return keys.getOpenInvocation(row).calls().getLast().request().callId();
  }

  private Response.OpenCall describeRow(byte[] rowKey, byte[] value) {
    StoredCall call = StoredCall.readFrom(new ByteReader(value));
    Response.CallState state = Response.CallState.UNRESOLVED;
    if (Table.CALL.hasRow(rowKey)) {
      call = queues.addRecentAttempts(rowKey, call);
      state = call.isStopped() ? Response.CallState.STOPPING : Response.CallState.SENDING;
    }

    CallRequest request = call.request();
    return new Response.OpenCall(
        call.keyId().getKeyType(),
        call.keyId().getKey(),
        request.callId(),
        request.name(),
        request.service(),
        request.body(),
        state,
        /* awaited= */ !call.isAsync(),
        call.startTime(),
        call.attempts().count(),
        call.attempts().lastError(),
        call.origin().version());
  }

  /** Collects one page. A page token is the row key of the page's first call. */
  private final class Listing {
    final Page page = new Page();
    byte[] nextPageToken = RowWriter.EMPTY_VALUE;

    private final long maxStartTime;
    private byte @Nullable [] nextScanKey;

    Listing(long maxStartTime) {
      this.maxStartTime = maxStartTime;
    }

    void scanTable(Table source, byte[] pageToken) {
      byte[] prefix = source.getPrefix();
      nextScanKey = Arrays.compareUnsigned(pageToken, prefix) < 0 ? prefix : pageToken;
      while (nextScanKey != null && source.hasRow(nextScanKey) && nextPageToken.length == 0) {
        byte[] startKey = nextScanKey;
        nextScanKey = null;
        journal.scan(prefix, startKey, this::visitRow);
      }
    }

    private boolean visitRow(byte[] rowKey, byte[] value) {
      Response.OpenCall call = describeRow(rowKey, value);
      if (call.state() != Response.CallState.UNRESOLVED && call.startTimeMillis() > maxStartTime) {
        if (!StoredCall.readFrom(new ByteReader(value)).hasOrigin()) {
          // A row of format 1 gets its start time in a window, so later rows may seem older.
          return true;
        }
        nextScanKey = CallTable.createQueueEndKey(rowKey);
        return false;
      }
      if (!page.add(call)) {
        nextPageToken = rowKey;
        return false;
      }
      return true;
    }
  }
}
