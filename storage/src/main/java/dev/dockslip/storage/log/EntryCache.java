package dev.dockslip.storage.log;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of cached entries by evicting the oldest. An entry counts from the time it is
 * appended, but can be evicted only once it is durable.
 */
final class EntryCache {
  /** About the heap bytes of a record, its entry and an array header. */
  private static final int OBJECT_OVERHEAD_BYTES = 96;

  private final LogContents contents;
  private final long capacityBytes;
  private final Deque<LogRecord> durableRecords = new ArrayDeque<>();
  private long usedBytes;

  EntryCache(LogContents contents, long capacityBytes) {
    this.contents = contents;
    this.capacityBytes = capacityBytes;
  }

  void onAppended(LogRecord record) {
    usedBytes += getHeapBytes(record);
    evictExcess();
  }

  /** Stores the address of {@code record}, which is now durable in {@code segment}. */
  void onDurable(LogRecord record, Segment segment) {
    EntrySlots slots = findSlots(record);
    if (slots != null) {
      slots.setAddress(record.entry.index(), record.address);
      segment.includeEntry(record.partition, record.entry.index());
    }
    durableRecords.add(record);
    evictExcess();
  }

  private void evictExcess() {
    while (usedBytes > capacityBytes && !durableRecords.isEmpty()) {
      LogRecord record = durableRecords.remove();
      usedBytes -= getHeapBytes(record);
      EntrySlots slots = findSlots(record);
      if (slots != null) {
        slots.setCachedRecord(record.entry.index(), null);
      }
    }
  }

  /** Returns the slots that cache {@code record}, or null if it was discarded or replaced. */
  private @Nullable EntrySlots findSlots(LogRecord record) {
    EntrySlots slots = contents.getPartition(record.partition).slots;
    return record.equals(slots.getCachedRecord(record.entry.index())) ? slots : null;
  }

  private static int getHeapBytes(LogRecord record) {
    return OBJECT_OVERHEAD_BYTES + record.entry.payload().length;
  }
}
