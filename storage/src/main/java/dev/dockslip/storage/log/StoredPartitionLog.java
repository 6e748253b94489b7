package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One partition's view of the {@link WriteAheadLog}. */
final class StoredPartitionLog implements PartitionLog {
  private final PartitionIndex partitionIndex;
  private final LogWriter writer;
  private final EntryCache cache;
  private final EntryReader reader;
  private final SpaceReclaimer reclaimer;

  StoredPartitionLog(
      PartitionIndex partitionIndex,
      LogWriter writer,
      EntryCache cache,
      EntryReader reader,
      SpaceReclaimer reclaimer) {
    this.partitionIndex = partitionIndex;
    this.writer = writer;
    this.cache = cache;
    this.reader = reader;
    this.reclaimer = reclaimer;
  }

  @Override
  public long getBaseIndex() {
    return partitionIndex.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return partitionIndex.getLastIndex();
  }

  @Override
  public long getTerm(long index) {
    return partitionIndex.getTerm(index);
  }

  @Override
  public long sumEntryBytes(long afterIndex, long lastIndex) {
    return partitionIndex.sumEncodedBytes(afterIndex, lastIndex);
  }

  @Override
  public long getRetainedBytes() {
    return partitionIndex.slots.getTotalBytes();
  }

  @Override
  public List<Entry> getMembershipEntries() {
    return partitionIndex.getMembershipEntries();
  }

  @Override
  public void append(Entry entry) {
    if (entry.index() <= getBaseIndex() || entry.index() > getLastIndex() + 1) {
      throw new IllegalArgumentException(
          "cannot append index %d to partition %d: base index is %d, last index is %d"
              .formatted(entry.index(), partitionIndex.partition, getBaseIndex(), getLastIndex()));
    }
    WriteAheadLog.checkPayloadLength(entry.payload());
    LogRecord record = new LogRecord(LogRecord.Kind.APPEND, partitionIndex.partition, entry);
    partitionIndex.appendEntry(record);
    cache.onAppended(record);
    writer.addWrite(record);
  }

  @Override
  public void reset(long index, long term) {
    LogRecord record =
        LogRecord.createMarker(LogRecord.Kind.RESET, partitionIndex.partition, index, term);
    partitionIndex.setBase(record);
    writer.addWrite(record);
  }

  @Override
  public void release(long index) {
    partitionIndex.setReleasedIndex(index);
    reclaimer.scheduleStep();
  }

  @Override
  public List<Entry> readCached(long firstIndex, long lastIndex, int maxBytes) {
    List<Entry> entries = new ArrayList<>();
    long endIndex = findEndIndex(firstIndex, lastIndex, maxBytes);
    for (long index = firstIndex; index < endIndex; index++) {
      Entry entry = cache.findEntry(partitionIndex.slots, index);
      if (entry == null) {
        break;
      }
      entries.add(entry);
    }
    return entries;
  }

  @Override
  public void read(long firstIndex, long lastIndex, int maxBytes, Consumer<List<Entry>> callback) {
    // The entries that are not yet durable are cached, and are a suffix of the log.
    List<Entry> cachedEntries = new ArrayList<>();
    long endIndex = findEndIndex(firstIndex, lastIndex, maxBytes);
    for (Entry entry;
        endIndex > firstIndex
            && (entry = cache.findEntry(partitionIndex.slots, endIndex - 1)) != null;
        endIndex--) {
      cachedEntries.add(entry);
    }
    List<EntryReader.Location> locations = new ArrayList<>();
    for (long index = firstIndex; index < endIndex; index++) {
      locations.add(reader.locateEntry(partitionIndex, index));
    }
    reader.readEntries(
        locations,
        entries -> {
          entries.addAll(cachedEntries.reversed());
          callback.accept(entries.stream().takeWhile(this::isRetained).toList());
        });
  }

  @Override
  public LogWindow openWindow(long firstIndex, long lastIndex) {
    return new StoredLogWindow(
        partitionIndex, cache, reader, Math.max(firstIndex, getBaseIndex() + 1), lastIndex);
  }

  /** Returns the index after the retained entries that fit, of which the first always does. */
  private long findEndIndex(long firstIndex, long lastIndex, int maxBytes) {
    EntrySlots slots = partitionIndex.slots;
    long index = firstIndex;
    for (long byteCount = 0; index <= lastIndex && slots.containsEntry(index); index++) {
      byteCount += slots.getEncodedBytes(index);
      if (byteCount > maxBytes && index > firstIndex) {
        break;
      }
    }
    return index;
  }

  /** In Raft, two entries with the same index and term are the same entry. */
  private boolean isRetained(Entry entry) {
    EntrySlots slots = partitionIndex.slots;
    return slots.containsEntry(entry.index()) && slots.getTerm(entry.index()) == entry.term();
  }
}
