package dev.dockslip.engine.leader;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a key's journal, by following the chain of its records backward.
 *
 * <p>A page token is the estimated index of an entry, and how many of the key's newest records in
 * that entry earlier pages have returned.
 */
final class JournalScan implements LogScan {
  private static final int MAX_RECORD_COUNT = 1000;
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** An entry follows its estimated index by the membership entries that were then uncommitted. */
  private static final int MAX_ESTIMATE_ERROR = 64;

  private final KeyId keyId;
  private final RecordParser parser;
  private final JournalReadAhead readAhead;
  private final RecentRecordIndex recentRecords;
  private final long startIndex;
  private final int prefetchRecordCount;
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

  JournalScan(
      KeyRow row,
      Request.ReadJournal request,
      long firstInvocationTime,
      RecentRecordIndex recentRecords) {
    this.recentRecords = recentRecords;
    this.firstInvocationTime = firstInvocationTime;
    keyId = row.id;
    parser = new RecordParser(keyId);
    readAhead = new JournalReadAhead(keyId, MAX_PAGE_BYTES);
    limit = Math.clamp(request.limit(), 1, MAX_RECORD_COUNT);
    isForReplay = request.forReplay();
    estimatedIndex = row.lastRecordIndex;
    if (request.pageToken().length > 0) {
      readPageToken(request.pageToken());
    }
    if (row.lastRecordIndex == 0 || estimatedIndex < row.firstRecordIndex) {
      estimatedIndex = 0; // The key has been deleted since the previous page.
    }
    nextIndex = estimatedIndex;
    startIndex = estimatedIndex;
    prefetchRecordCount = limit + 1 + Math.min(skipCount, MAX_RECORD_COUNT);
  }

  @Override
  public List<LogScan> createPrefetchScans() {
    return startIndex == 0
        ? List.of()
        : readAhead.createPrefetchScans(recentRecords, startIndex, prefetchRecordCount);
  }

  @Override
  public @Nullable Response advanceWithoutReading() {
    Response page = estimatedIndex == 0 ? createPage(null, /* isTruncated= */ false) : null;
    List<StoredRecord> found;
    while (page == null && (found = readAhead.takeRecords(estimatedIndex)) != null) {
      page = found.size() <= skipCount ? createTokenException().toFailure() : addRecords(found);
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
    List<StoredRecord> found =
        entry.type() == Entry.Type.COMMAND
            ? parser.parseRecords(entry.payload(), estimatedIndex)
            : List.of();
    if (found.size() <= skipCount) {
      return found.isEmpty() && ++nextIndex - estimatedIndex <= MAX_ESTIMATE_ERROR
          ? null
          : createTokenException().toFailure();
    }
    Response page = addRecords(found);
    if (page == null) {
      // The record after the page has the state that the page starts from.
      int remainingEntryCount =
          Math.ceilDiv((limit + 1 - records.size()) * entryCount, records.size());
      sectionScan = readAhead.createSectionScan(parser.getLastRow(), remainingEntryCount);
    }
    return page;
  }

  @Override
  public @Nullable LogScan takeReadAhead() {
    LogScan scan = sectionScan;
    sectionScan = null;
    return scan;
  }

  /** Adds the key's records in one entry. Returns the page if it is complete. */
  private @Nullable Response addRecords(List<StoredRecord> found) {
    entryCount++;
    for (StoredRecord record : found.reversed().subList(skipCount, found.size())) {
      if (records.size() == limit || pageBytes >= MAX_PAGE_BYTES) {
        return createPage(record, /* isTruncated= */ false);
      }
      records.add(record);
      encodedRecords.add(record.encode());
      pageBytes += encodedRecords.getLast().length;
      skipCount++;
      if (record.previousIndex() == 0) {
        return createPage(null, /* isTruncated= */ false);
      }
    }
    estimatedIndex = records.getLast().previousIndex();
    nextIndex = estimatedIndex;
    skipCount = 0;
    return null;
  }

  /** {@code nextRecord} starts the next page, and has the state that this page starts from. */
  private Response createPage(@Nullable StoredRecord nextRecord, boolean isTruncated) {
    readAhead.stopScans();
    byte[] token =
        nextRecord == null
            ? new byte[0]
            : new ByteWriter().writeLong(estimatedIndex).writeInt(skipCount).toByteArray();
    if (isForReplay) {
      return new Response.ReplayPage(firstInvocationTime, encodedRecords, token);
    }
    List<JournalRecord> described = new ArrayList<>();
    for (int index = 0; index < records.size(); index++) {
      StoredRecord previous = index + 1 < records.size() ? records.get(index + 1) : nextRecord;
      described.add(records.get(index).describe(keyId, previous));
    }
    return new Response.JournalPage(described, token, isTruncated);
  }

  private void readPageToken(byte[] token) {
    if (token.length != Long.BYTES + Integer.BYTES) {
      throw createTokenException();
    }
    ByteReader reader = new ByteReader(token);
    estimatedIndex = reader.readLong();
    skipCount = reader.readInt();
    if (estimatedIndex <= 0 || skipCount < 0) {
      throw createTokenException();
    }
  }

  private RequestException createTokenException() {
    return new RequestException(
        ErrorCode.INVALID_REQUEST, "the page token is not from the journal of key " + keyId);
  }
}
