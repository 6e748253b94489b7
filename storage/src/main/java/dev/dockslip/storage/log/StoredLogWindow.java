package dev.dockslip.storage.log;

import static java.util.Objects.requireNonNull;

import dev.dockslip.raft.Entry;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** A copy of a range of {@link EntrySlots}, and a reference to each segment that it points into. */
final class StoredLogWindow implements LogWindow {
  private final int partition;
  private final EntryCache cache;
  private final EntryReader reader;

  private final EntrySlots slots;
  private final NavigableMap<Long, Segment> segmentsByAddress;

  StoredLogWindow(
      PartitionIndex partitionIndex,
      EntryCache cache,
      EntryReader reader,
      long firstIndex,
      long lastIndex) {
    this.cache = cache;
    this.reader = reader;
    partition = partitionIndex.partition;
    slots = partitionIndex.slots.copyRange(firstIndex, lastIndex);
    segmentsByAddress = reader.retainSegments();
  }

  @Override
  public @Nullable Entry readEntry(long index) {
    if (!slots.containsEntry(index)) {
      return null;
    }
    Entry cachedEntry = cache.findEntry(slots, index);
    if (cachedEntry != null) {
      return cachedEntry;
    }
    long address = slots.getAddress(index);
    Segment segment = requireNonNull(segmentsByAddress.floorEntry(address)).getValue();
    return reader.readNow(
        new EntryReader.Location(
            partition,
            index,
            slots.getTerm(index),
            segment,
            address,
            slots.getEncodedBytes(index)));
  }

  @Override
  public void close() {
    reader.releaseSegments(segmentsByAddress.values());
  }
}
