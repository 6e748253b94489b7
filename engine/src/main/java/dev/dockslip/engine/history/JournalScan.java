package dev.dockslip.engine.history;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a key's journal. It follows the chain of the key's records backward, and undoes
 * them on the key's current data.
 */
public final class JournalScan implements LogScan {
  private static final int MAX_RECORD_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** An entry follows its estimated index by the membership entries that were then uncommitted. */
  private static final int MAX_ESTIMATE_ERROR = 64;

  private final KeyId keyId;
  private final RecordParser parser;
  private final JournalReadAhead readAhead;
  private final RecentRecordIndex recentRecords;
  private final HistoryCache historyCache;
  private final KeyHistory history;

  /** Precedes {@link #pageStart} unless the history at the page's start is known. */
  private final JournalPosition scanStart;

  private final JournalPosition pageStart;
  private final InvocationTracer tracer;
  private final int limit;
  private final boolean isForReplay;
  private final long firstInvocationTime;
  private final List<StoredRecord> records = new ArrayList<>();
  private final List<byte[]> encodedRecords = new ArrayList<>();
  private long pageBytes;
  private long estimatedIndex;
  private int skipCount;
  private long nextIndex;
  private int entryCount;
  private @Nullable LogScan sectionScan;

  /** No later record of the key may join the entry of the last one in {@code row}. */
  public JournalScan(
      KeyRow row,
      Request.ReadJournal request,
      long firstInvocationTime,
      RecentRecordIndex recentRecords,
      HistoryCache historyCache,
      InvocationTracer tracer) {
    this.tracer = tracer;
    this.recentRecords = recentRecords;
    this.historyCache = historyCache;
    this.firstInvocationTime = firstInvocationTime;
    keyId = row.id;
    parser = new RecordParser(keyId);
    readAhead = new JournalReadAhead(keyId, MAX_PAGE_BYTES);
    limit = Math.clamp(request.limit(), 1, MAX_RECORD_COUNT);
    isForReplay = request.forReplay();
    JournalPosition head = new JournalPosition(keyId, row.lastRecordIndex, 0);
    pageStart =
        request.pageToken().length == 0
            ? head
            : JournalPosition.decodeToken(keyId, request.pageToken());
    Map.Entry<JournalPosition, KeyHistory> cached =
        historyCache.findStart(pageStart, row.lastRecordIndex);
    history = cached != null ? cached.getValue() : new KeyHistory(row);
    boolean isDeleted =
        row.lastRecordIndex == 0 || pageStart.estimatedIndex() < row.firstRecordIndex;
    if (isDeleted) {
      scanStart = new JournalPosition(keyId, 0, 0);
    } else {
      scanStart = cached != null ? cached.getKey() : head;
    }
    estimatedIndex = scanStart.estimatedIndex();
    skipCount = scanStart.skipCount();
    nextIndex = estimatedIndex;
  }

  @Override
  public long measureBytes() {
    return history.measureBytes();
  }

  @Override
  public List<LogScan> createPrefetchScans() {
    int recordCount = limit + 1 + Math.min(scanStart.skipCount(), MAX_RECORD_COUNT);
    return scanStart.estimatedIndex() == 0
        ? List.of()
        : readAhead.createPrefetchScans(recentRecords, scanStart.estimatedIndex(), recordCount);
  }

  @Override
  public @Nullable Response advanceWithoutReading() {
    Response page = estimatedIndex == 0 ? createPage(null, /* isTruncated= */ false) : null;
    List<LoggedRecord> found;
    while (page == null && (found = readAhead.takeRecords(estimatedIndex)) != null) {
      page = addRecords(found);
    }
    return page;
  }

  @Override
  public long getNextIndex() {
    return nextIndex;
  }

  @Override
  public @Nullable Response visitEntry(@Nullable Entry entry) {
    if (entry == null) {
      return createPage(null, /* isTruncated= */ true);
    }
    List<LoggedRecord> found =
        entry.type() == Entry.Type.COMMAND
            ? parser.parseRecords(entry.payload(), estimatedIndex)
            : List.of();
    if (found.isEmpty()) {
      // The index is from the key's chain, so a log without the record is of another history.
      return ++nextIndex - estimatedIndex <= MAX_ESTIMATE_ERROR
          ? null
          : createPage(null, /* isTruncated= */ true);
    }
    Response page = addRecords(found);
    if (page == null && !records.isEmpty()) {
      // The record after the page has the state that the page starts from.
      int remainingEntryCount =
          Math.ceilDiv((limit + 1 - records.size()) * entryCount, records.size());
      sectionScan = readAhead.createSectionScan(found.getLast().link(), remainingEntryCount);
    }
    return page;
  }

  @Override
  public boolean readsArchive() {
    return true;
  }

  /** The records found so far stay readable while the archive is down, and a retry resumes here. */
  @Override
  public Response finishAfterFailure(Response.Failure failure) {
    JournalPosition position = new JournalPosition(keyId, estimatedIndex, skipCount);
    if (!position.equals(scanStart)) {
      historyCache.put(position, history);
    }
    if (records.isEmpty()) {
      readAhead.stopScans();
      return failure;
    }
    return createPage(new NextPage(position, null), /* isTruncated= */ false);
  }

  @Override
  public @Nullable LogScan takeReadAhead() {
    LogScan scan = sectionScan;
    sectionScan = null;
    return scan;
  }

  /** Adds the key's records in one entry. Returns the answer if the scan is complete. */
  private @Nullable Response addRecords(List<LoggedRecord> found) {
    for (LoggedRecord logged : found.reversed().subList(skipCount, found.size())) {
      JournalPosition position = new JournalPosition(keyId, estimatedIndex, skipCount++);
      if (!history.canUndo(logged)) {
        return createPage(null, /* isTruncated= */ true);
      }
      if (records.size() == limit || pageBytes >= MAX_PAGE_BYTES) {
        historyCache.put(position, history);
        return createPage(new NextPage(position, history.undo(logged)), /* isTruncated= */ false);
      }
      if (position.equals(pageStart) && !position.equals(scanStart)) {
        historyCache.put(position, history);
      }
      StoredRecord record = history.undo(logged);
      if (!records.isEmpty() || position.equals(pageStart)) {
        records.add(record);
        encodedRecords.add(record.encode());
        pageBytes +=
            Math.max(encodedRecords.getLast().length, isForReplay ? 0 : measureValues(record));
      }
    }
    estimatedIndex = found.getFirst().previousIndex();
    nextIndex = estimatedIndex;
    skipCount = 0;
    if (records.isEmpty()) {
      return estimatedIndex < pageStart.estimatedIndex() ? refuseToken() : null;
    }
    entryCount++;
    return estimatedIndex == 0 ? createPage(null, /* isTruncated= */ false) : null;
  }

  /** Returns the unpacked size of the values after {@code record}, and of the known ones before. */
  private long measureValues(StoredRecord record) {
    return Stream.concat(
            record.describe(keyId, null).stateChanges().stream()
                .map(JournalRecord.StateChange::value),
            record.previousValues().stream().map(RowChange::value))
        .mapToLong(UnpackedSize::measureValue)
        .sum();
  }

  /** The first record of the next page has the state that this page starts from. */
  private record NextPage(JournalPosition position, @Nullable StoredRecord firstRecord) {}

  private Response createPage(@Nullable NextPage next, boolean isTruncated) {
    readAhead.stopScans();
    byte[] token = next == null ? new byte[0] : next.position().encodeToken();
    if (isForReplay) {
      return new Response.ReplayPage(firstInvocationTime, encodedRecords, token);
    }
    List<JournalRecord> described = new ArrayList<>();
    StoredRecord previous = next == null ? null : next.firstRecord();
    for (StoredRecord record : records.reversed()) {
      String traceId = StoredRecord.describeTrace(tracer.deriveContext(keyId, record.invocation()));
      described.add(record.describe(keyId, previous).withTraceId(traceId));
      previous = record;
    }
    return new Response.JournalPage(described.reversed(), token, isTruncated);
  }

  private Response refuseToken() {
    readAhead.stopScans();
    return JournalPosition.createTokenException(keyId).toFailure();
  }
}
