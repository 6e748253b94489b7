package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What is kept in memory about one partition's log: its base, and where its entries are. */
final class PartitionIndex {
  final int partition;
  final EntrySlots slots = new EntrySlots();
  private final NavigableMap<Long, Entry> membershipEntries = new TreeMap<>();

  /** The latest {@code RESET} or {@code BASE} record. */
  private @Nullable LogRecord baseRecord;

  /** The index of the latest request for a checkpoint, which is open until that is released. */
  long requestedIndex;

  private long baseIndex;
  private long releasedIndex;
  private long unreleasedBytes;

  PartitionIndex(int partition) {
    this.partition = partition;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  @Nullable LogRecord getBaseRecord() {
    return baseRecord;
  }

  long getLastIndex() {
    return baseIndex + slots.getSlotCount();
  }

  long getTerm(long index) {
    if (index < baseIndex || index > getLastIndex()) {
      throw new IllegalArgumentException(
          "partition %d has no term for index %d: base index is %d, last index is %d"
              .formatted(partition, index, baseIndex, getLastIndex()));
    }
    if (index > baseIndex) {
      return slots.getTerm(index);
    }
    return baseRecord == null ? 0 : baseRecord.entry.term();
  }

  List<Entry> getMembershipEntries() {
    return List.copyOf(membershipEntries.values());
  }

  long getReleasedIndex() {
    return releasedIndex;
  }

  /** Returns the encoded bytes of the entries after the released index. */
  long getUnreleasedBytes() {
    return unreleasedBytes;
  }

  /** Sets the released index to {@code index}, clamped to the retained entries. */
  void setReleasedIndex(long index) {
    long newIndex = Math.clamp(index, baseIndex, getLastIndex());
    unreleasedBytes += sumEncodedBytes(newIndex, releasedIndex);
    unreleasedBytes -= sumEncodedBytes(releasedIndex, newIndex);
    releasedIndex = newIndex;
  }

  /** Applies a new {@code APPEND} record, which stays cached at least until it is durable. */
  void appendEntry(LogRecord record) {
    long index = record.entry.index();
    setReleasedIndex(Math.min(releasedIndex, index - 1));
    unreleasedBytes += record.getEncodedBytes() - sumEncodedBytes(index - 1, getLastIndex());
    discardFrom(index);
    slots.putEntry(index, record.entry.term(), LogRecord.NO_ADDRESS, record.getEncodedBytes());
    slots.setCachedRecord(index, record);
    if (record.entry.type() == Entry.Type.MEMBERSHIP) {
      putMembershipEntry(record.entry);
    }
  }

  /** Discards the entries at and after {@code index}. */
  void discardFrom(long index) {
    slots.discardFrom(index);
    while (!membershipEntries.isEmpty() && membershipEntries.lastKey() >= index) {
      membershipEntries.pollLastEntry();
    }
  }

  void putMembershipEntry(Entry entry) {
    membershipEntries.put(entry.index(), entry);
  }

  /** Applies a {@code RESET} record, or a {@code BASE} record within the released entries. */
  void setBase(LogRecord record) {
    baseRecord = record;
    baseIndex = record.entry.index();
    boolean isReset = record.kind == LogRecord.Kind.RESET;
    if (isReset) {
      releasedIndex = baseIndex;
      requestedIndex = 0;
      unreleasedBytes = 0;
    }
    long lastDiscardedIndex = isReset ? Long.MAX_VALUE : baseIndex;
    slots.discardThrough(lastDiscardedIndex);
    membershipEntries.headMap(lastDiscardedIndex, true).clear();
  }

  /** Checks that the replayed records left consecutive entries after the base; releases none. */
  void finishRecovery() throws CorruptLogException {
    for (long index = baseIndex + 1; index <= getLastIndex(); index++) {
      if (!slots.containsEntry(index)) {
        throw new CorruptLogException(
            "entry %d of partition %d is missing".formatted(index, partition));
      }
    }
    releasedIndex = baseIndex;
    unreleasedBytes = sumEncodedBytes(baseIndex, getLastIndex());
  }

  /** Returns the highest retained index whose entry is in {@code segment}, or the base index. */
  long findHighestIndexIn(Segment segment) {
    Segment.IndexRange range = segment.indexRanges.get(partition);
    if (range == null) {
      return baseIndex;
    }
    long lowestIndex = Math.max(range.lowestIndex, baseIndex + 1);
    for (long index = Math.min(range.highestIndex, getLastIndex()); index >= lowestIndex; index--) {
      if (segment.containsAddress(slots.getAddress(index))) {
        return index;
      }
    }
    return baseIndex;
  }

  long sumEncodedBytes(long afterIndex, long lastIndex) {
    long sum = 0;
    for (long index = afterIndex + 1; index <= lastIndex; index++) {
      sum += slots.getEncodedBytes(index);
    }
    return sum;
  }
}
