package dev.dockslip.engine.leader;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Answers reads from the leader's rows. The caller holds each answer back until a commit. */
final class KeyQueries {
  private static final int MAX_TIMER_COUNT = 100;
  private static final int MAX_MAP_ENTRY_COUNT = 10_000;
  private static final int MAX_MAP_BYTES = 4 << 20;
  private static final int FAILURE_PAGE_SIZE = 500;

  private final Journal journal;
  private final KeyStore keys;
  private final CallResults callResults;
  private final RecentRecordIndex recentRecords;

  KeyQueries(
      Journal journal, KeyStore keys, CallResults callResults, RecentRecordIndex recentRecords) {
    this.journal = journal;
    this.keys = keys;
    this.callResults = callResults;
    this.recentRecords = recentRecords;
  }

  Response.KeyState readKey(KeyId keyId, String valueName) {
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
    return new Response.KeyState(
        values,
        timers,
        row.isPaused(),
        row.getInboxSize(),
        getOpenInvocationId(row),
        callResults.listOpenCallIds(row),
        row.describeError());
  }

  Response.MapEntries readMapEntries(KeyId keyId, Request.ReadMapEntries request) {
    KeyData data = keys.load(keyId).data;
    List<Response.NamedValue> entries =
        data.getMapEntries(
            request.mapName(),
            request.firstEntryKey(),
            Math.clamp(request.limit(), 1, MAX_MAP_ENTRY_COUNT),
            MAX_MAP_BYTES);
    return new Response.MapEntries(entries, data.hasMapEntriesAfter(request.mapName(), entries));
  }

  LogScan createJournalScan(KeyId keyId, Request.ReadJournal request) {
    recentRecords.publishRecords();
    return new JournalScan(
        keys.load(keyId), request, journal.getHeader().firstInvocationTime, recentRecords);
  }

  Response.Failures listFailures(Request.ListFailures request) {
    boolean listsDeadLetters = request.kind() == Request.FailureKind.DEAD_LETTER;
    byte[] prefix = (listsDeadLetters ? Table.DEAD_LETTER : Table.PAUSED_KEY).getPrefix();
    List<byte[]> rowKeys = new ArrayList<>();
    journal.scan(
        prefix,
        new ByteWriter().writeRaw(prefix).writeRaw(request.pageToken()).toByteArray(),
        (key, _) -> rowKeys.add(key) && rowKeys.size() <= FAILURE_PAGE_SIZE);
    byte[] nextKey = rowKeys.size() > FAILURE_PAGE_SIZE ? rowKeys.removeLast() : prefix;
    List<Response.FailedInvocation> failures =
        listsDeadLetters
            ? rowKeys.stream()
                .map(key -> DeadLetters.describeRow(key, journal.getExisting(key)))
                .toList()
            : rowKeys.stream()
                .map(key -> keys.load(KeyId.readFrom(Table.readFields(key))))
                .filter(
                    row ->
                        request.kind() == Request.FailureKind.PAUSED_KEY || !row.isPausedByOperator)
                .map(this::describePausedKey)
                .toList();
    return new Response.Failures(
        failures, Arrays.copyOfRange(nextKey, prefix.length, nextKey.length));
  }

  private Response.FailedInvocation describePausedKey(KeyRow row) {
    return new Response.FailedInvocation(
        row.id.getKeyType(), row.id.getKey(), getOpenInvocationId(row), row.describeError());
  }

  private long getOpenInvocationId(KeyRow row) {
    return row.hasOpenInvocation ? keys.getOpenInvocation(row).id() : 0;
  }
}
