package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of cached entries by evicting the oldest. An entry counts from the time it is
 * appended, but can be evicted only once it is durable.
 *
 * <p>Only the newest entries are kept as objects, which each young collection has to copy. The
 * other memory is a {@link LogTailBuffer}.
 */
final class EntryCache {
  /** About the heap bytes of a record, its entry and an array header. */
  private static final int OBJECT_OVERHEAD_BYTES = 96;

  /** A young collection copies this much in about a millisecond. */
  private static final long MAX_OBJECT_BYTES = 4 << 20;

  private final LogContents contents;
  private final LogTailBuffer tail;
  private final long capacityBytes;
  private final Deque<LogRecord> durableRecords = new ArrayDeque<>();
  private long usedBytes;

  EntryCache(LogContents contents, long capacityBytes) {
    this.contents = contents;
    this.capacityBytes = Math.min(capacityBytes, MAX_OBJECT_BYTES);
    tail = new LogTailBuffer(capacityBytes - this.capacityBytes);
  }

  /** Keeps the first {@code length} bytes of {@code batch}. Called by the thread that writes it. */
  void onWritten(long address, ByteBuffer batch, int length) {
    tail.writeBytes(address, batch, length);
  }

  /**
   * Returns the entry at {@code index}, which {@code slots} contain, or null if it is not in
   * memory. Any thread may pass its own copy of the slots.
   */
  @Nullable Entry findEntry(EntrySlots slots, long index) {
    LogRecord record = slots.getCachedRecord(index);
    if (record != null) {
      return record.entry;
    }
    long address = slots.getAddress(index);
    int payloadBytes = slots.getEncodedBytes(index) - LogRecord.HEADER_BYTES;
    byte[] header = tail.readBytes(address, LogRecord.HEADER_BYTES);
    byte[] payload =
        header == null ? null : tail.readBytes(address + LogRecord.HEADER_BYTES, payloadBytes);
    return header == null || payload == null
        ? null
        : new Entry(
            index, slots.getTerm(index), LogRecord.readType(ByteBuffer.wrap(header), 0), payload);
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
