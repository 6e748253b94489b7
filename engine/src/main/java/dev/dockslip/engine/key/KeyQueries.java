package dev.dockslip.engine.key;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.admin.DeadLetters;
import dev.dockslip.engine.call.CallQueries;
import dev.dockslip.engine.history.HistoryCache;
import dev.dockslip.engine.history.JournalScan;
import dev.dockslip.engine.history.LogScan;
import dev.dockslip.engine.history.RecentRecordIndex;
import dev.dockslip.engine.history.StoredRecord;
import dev.dockslip.engine.history.UnpackedSize;
import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers reads from the leader's rows. The caller holds each answer back until a commit. */
public final class KeyQueries {
  private static final int MAX_TIMER_COUNT = 100;
  private static final int MAX_MAP_ENTRY_COUNT = 10_000;
  private static final int MAX_MAP_NAME_COUNT = 100;
  private static final int MAX_MAP_BYTES = 4 << 20;
  private static final int FAILURE_PAGE_SIZE = 500;
  private static final int MAX_PAGE_ERROR_LENGTH = 1 << 20;

  private final Journal journal;
  private final KeyStore keys;
  private final CallQueries calls;
  private final RecentRecordIndex recentRecords;
  private final HistoryCache historyCache = new HistoryCache();

  public KeyQueries(
      Journal journal, KeyStore keys, CallQueries calls, RecentRecordIndex recentRecords) {
    this.journal = journal;
    this.keys = keys;
    this.calls = calls;
    this.recentRecords = recentRecords;
  }

  public Response.KeyState readKey(KeyId keyId, String valueName) {
    KeyRow row = keys.load(keyId);
    List<Response.NamedValue> values =
        row.data.getValueNames().stream()
            .filter(name -> valueName.isEmpty() || name.equals(valueName))
            .sorted()
            .map(name -> new Response.NamedValue(name, requireNonNull(row.data.getValue(name))))
            .toList();
    List<Response.Timer> timers =
        row.data.listTimers(MAX_TIMER_COUNT).stream()
            .map(timer -> new Response.Timer(timer.name(), timer.dueTime()))
            .toList();
    List<Response.OpenCall> openCalls = valueName.isEmpty() ? calls.listCallsOfKey(row) : List.of();

    return new Response.KeyState(
        values,
        timers,
        row.isPaused(),
        row.getInboxSize(),
        getOpenInvocationId(row),
        calls.listBlockingCallIds(row, openCalls),
        openCalls,
        describeError(row, openCalls),
        valueName.isEmpty() && row.hasOpenInvocation
            ? StoredRecord.describeOpenInvocation(keys.getOpenInvocation(row))
            : null);
  }

  public Response.MapEntries readMapEntries(KeyId keyId, Request.ReadMapEntries request) {
    KeyData data = keys.load(keyId).data;
    List<Response.NamedValue> entries =
        data.getMapEntries(
            request.mapName(),
            request.firstEntryKey(),
            Math.clamp(request.limit(), 1, MAX_MAP_ENTRY_COUNT),
            MAX_MAP_BYTES);
    int count = 0;
    for (long byteCount = 0; count < entries.size() && byteCount < MAX_MAP_BYTES; count++) {
      byteCount += UnpackedSize.measureValue(entries.get(count).value());
    }
    List<Response.NamedValue> page = entries.subList(0, count);
    return new Response.MapEntries(page, data.hasMapEntriesAfter(request.mapName(), page));
  }

  public Response.MapNames listMapNames(KeyId keyId) {
    List<String> names = keys.load(keyId).data.listMapNames(MAX_MAP_NAME_COUNT + 1);
    return new Response.MapNames(
        names.stream().limit(MAX_MAP_NAME_COUNT).sorted().toList(),
        names.size() > MAX_MAP_NAME_COUNT);
  }

  public LogScan createJournalScan(
      KeyId keyId, Request.ReadJournal request, InvocationTracer tracer) {
    recentRecords.publishRecords();
    return new JournalScan(
        keys.load(keyId),
        request,
        journal.getHeader().firstInvocationTime,
        recentRecords,
        historyCache,
        tracer);
  }

  public Response.Failures listFailures(Request.ListFailures request) {
    Table table =
        switch (request.kind()) {
          case PAUSED_KEY, FAILED_KEY -> Table.PAUSED_KEY;
          case DEAD_LETTER -> Table.DEAD_LETTER;
          case BLOCKED_TIMER -> Table.BLOCKED_TIMER;
        };
    return readFailurePage(request.kind(), table.getPrefix(), request.pageToken());
  }

  public Response.Failures listDeadLetters(KeyId keyId) {
    return readFailurePage(
        Request.FailureKind.DEAD_LETTER,
        Table.DEAD_LETTER.startKey(keyId).toByteArray(),
        RowWriter.EMPTY_VALUE);
  }

  private Response.Failures readFailurePage(
      Request.FailureKind kind, byte[] prefix, byte[] pageToken) {
    List<byte[]> rowKeys = new ArrayList<>();
    journal.scan(
        prefix,
        new ByteWriter().writeRaw(prefix).writeRaw(pageToken).toByteArray(),
        (key, _) -> rowKeys.add(key) && rowKeys.size() <= FAILURE_PAGE_SIZE);
    List<Response.FailedInvocation> failures = new ArrayList<>();
    long errorLength = 0;
    for (int index = 0; index < rowKeys.size(); index++) {
      byte[] key = rowKeys.get(index);
      if (index == FAILURE_PAGE_SIZE || errorLength >= MAX_PAGE_ERROR_LENGTH) {
        return new Response.Failures(failures, Arrays.copyOfRange(key, prefix.length, key.length));
      }
      Response.FailedInvocation failure = describeFailure(kind, key);
      if (failure != null) {
        failures.add(failure);
        errorLength += failure.error().length();
      }
    }
    return new Response.Failures(failures, RowWriter.EMPTY_VALUE);
  }

  /** Returns null if the row at {@code key} is not of {@code kind}. */
  private Response.@Nullable FailedInvocation describeFailure(
      Request.FailureKind kind, byte[] key) {
    return switch (kind) {
      case PAUSED_KEY, FAILED_KEY -> {
        KeyRow row = keys.load(KeyId.readFrom(Table.readFields(key)));
        yield kind == Request.FailureKind.FAILED_KEY && row.isPausedByOperator
            ? null
            : describePausedKey(row);
      }
      case DEAD_LETTER -> DeadLetters.describeRow(key, journal.getExisting(key));
      case BLOCKED_TIMER ->
          describeBlockedTimer(keys.load(KeyId.readFrom(new ByteReader(TimeIndex.getSuffix(key)))));
    };
  }

  private Response.FailedInvocation describePausedKey(KeyRow row) {
    return new Response.FailedInvocation(
        row.id.getKeyType(), row.id.getKey(), getOpenInvocationId(row), row.describeError());
  }

  private Response.FailedInvocation describeBlockedTimer(KeyRow row) {
    Trigger.Timer timer = row.data.getFirstTimer();
    String cause =
        row.isPaused()
            ? "an operator: " + row.describeError()
            : row.isWaitingForCall ? "an open call" : "an unfinished invocation";
    return new Response.FailedInvocation(
        row.id.getKeyType(),
        row.id.getKey(),
        getOpenInvocationId(row),
        "timer '%s' was due at %s, and the key waits for %s"
            .formatted(timer.name(), Instant.ofEpochMilli(timer.dueTime()), cause));
  }

  private static String describeError(KeyRow row, List<Response.OpenCall> openCalls) {
    return openCalls.stream()
        .filter(call -> !row.isPaused() && call.awaited() && !call.lastError().isEmpty())
        .map(
            call ->
                "call '%s' to service '%s' has no result at attempt %d: %s"
                    .formatted(call.name(), call.service(), call.attemptCount(), call.lastError()))
        .findFirst()
        .orElseGet(row::describeError);
  }

  private long getOpenInvocationId(KeyRow row) {
    return row.hasOpenInvocation ? keys.getOpenInvocation(row).id() : 0;
  }
}
