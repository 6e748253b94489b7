package dev.dockslip.engine.history;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries that one {@link JournalScan} is going to need, in parallel. It divides a key's
 * chain into sections, and each section gets a scan of its own. Each entry in the {@link
 * RecentRecordIndex} is a section, and skip pointers divide the older part of the chain. Nothing
 * waits for those: the journal scan reads whatever it does not find here. Thread-safe.
 */
final class JournalReadAhead {
  private final KeyId keyId;
  private final Map<Long, List<LoggedRecord>> recordsByIndex = new ConcurrentHashMap<>();
  private final Set<Long> sectionStartIndexes = ConcurrentHashMap.newKeySet();
  private final AtomicLong remainingBytes;

  /** Stops once it has read {@code maxBytes} of records. */
  JournalReadAhead(KeyId keyId, long maxBytes) {
    this.keyId = keyId;
    remainingBytes = new AtomicLong(maxBytes);
  }

  /** Returns scans for the key's {@code recordCount} records from {@code lastIndex} backward. */
  List<LogScan> createPrefetchScans(
      RecentRecordIndex recentRecords, long lastIndex, int recordCount) {
    SequencedMap<Long, Integer> recordCountsByIndex =
        recentRecords.findRecords(keyId, lastIndex, recordCount);
    if (recordCountsByIndex.isEmpty()) {
      recordCountsByIndex.put(lastIndex, 1);
    }
    long oldestIndex = recordCountsByIndex.sequencedKeySet().getLast();
    List<LogScan> scans = new ArrayList<>();
    int remainingRecordCount = recordCount;
    for (Map.Entry<Long, Integer> entry : recordCountsByIndex.entrySet()) {
      long index = entry.getKey();
      if (sectionStartIndexes.add(index)) {
        scans.add(new SectionScan(index, 1, index == oldestIndex ? remainingRecordCount : 0));
      }
      remainingRecordCount -= entry.getValue();
    }
    return scans;
  }

  /**
   * Returns a scan of the section that {@code link} points to, unless it has one or is not needed.
   *
   * @param entryCount how many of the entries before that of {@code link} are needed
   */
  @Nullable LogScan createSectionScan(JournalLink link, int entryCount) {
    return link.skipLength() > 0
            && link.skipLength() <= entryCount
            && sectionStartIndexes.add(link.skipIndex())
        ? new SectionScan(link.skipIndex(), entryCount - link.skipLength() + 1, 0)
        : null;
  }

  /** Returns the key's records in the entry with {@code estimatedIndex}, if they have been read. */
  @Nullable List<LoggedRecord> takeRecords(long estimatedIndex) {
    return recordsByIndex.remove(estimatedIndex);
  }

  void stopScans() {
    remainingBytes.set(0);
  }

  private final class SectionScan implements LogScan {
    private final RecordParser parser = new RecordParser(keyId);
    private long nextIndex;
    private int remainingEntryCount;
    private int minRecordCount;
    private @Nullable LogScan nextSectionScan;

    /**
     * Together with the sections that follow, covers {@code entryCount} entries, or more if the
     * first one suggests that {@code minRecordCount} records need more.
     */
    SectionScan(long startIndex, int entryCount, int minRecordCount) {
      this.minRecordCount = minRecordCount;
      nextIndex = startIndex;
      remainingEntryCount = entryCount;
    }

    @Override
    public @Nullable Response advanceWithoutReading() {
      return remainingBytes.get() <= 0 ? new Response.Done() : null;
    }

    @Override
    public boolean readsArchive() {
      return true;
    }

    @Override
    public long getNextIndex() {
      return nextIndex;
    }

    @Override
    public @Nullable Response visitEntry(@Nullable Entry entry) {
      if (entry == null || entry.type() != Entry.Type.COMMAND) {
        return new Response.Done();
      }
      List<LoggedRecord> records = parser.parseRecords(entry.payload(), nextIndex);
      if (records.isEmpty()) {
        // A membership entry has displaced the entry, which is rare.
        return new Response.Done();
      }
      long byteCount = records.stream().mapToLong(LoggedRecord::measureBytes).sum();
      if (remainingBytes.getAndAdd(-byteCount) <= 0) {
        return new Response.Done();
      }
      recordsByIndex.put(nextIndex, records);
      remainingEntryCount =
          Math.max(remainingEntryCount, Math.ceilDiv(minRecordCount, records.size()));
      minRecordCount = 0;
      nextSectionScan = createSectionScan(records.getLast().link(), --remainingEntryCount);
      nextIndex = records.getFirst().previousIndex();
      return remainingEntryCount == 0 || nextIndex == 0 || sectionStartIndexes.contains(nextIndex)
          ? new Response.Done()
          : null;
    }

    @Override
    public @Nullable LogScan takeReadAhead() {
      LogScan scan = nextSectionScan;
      nextSectionScan = null;
      return scan;
    }
  }
}
