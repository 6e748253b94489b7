package dev.dockslip.storage.log;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** The in-memory state that the log's records produce: partition indexes and metadata. */
final class LogContents {
  private final Map<Integer, PartitionIndex> partitions = new LinkedHashMap<>();

  /** The latest record of each name. */
  final Map<String, LogRecord> metadataRecords = new LinkedHashMap<>();

  PartitionIndex getPartition(int partition) {
    return partitions.computeIfAbsent(partition, PartitionIndex::new);
  }

  Collection<PartitionIndex> getPartitions() {
    return partitions.values();
  }

  /** Returns the heap that the index of all retained entries needs. */
  long estimateIndexBytes() {
    return EntrySlots.BYTES_PER_ENTRY
        * partitions.values().stream().mapToLong(log -> log.slots.getSlotCount()).sum();
  }

  /** Returns the encoded bytes of all records that may not be discarded. */
  long getLiveBytes() {
    long liveBytes = 0;
    for (PartitionIndex partition : partitions.values()) {
      liveBytes += LogRecord.HEADER_BYTES + partition.getUnreleasedBytes();
    }
    for (LogRecord record : metadataRecords.values()) {
      liveBytes += record.getEncodedBytes();
    }
    return liveBytes;
  }
}
