package dev.dockslip.storage.log;

import dev.dockslip.storage.disk.Disk;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A range of log addresses that one file holds. Mutable fields belong to the event loop. */
final class Segment {
  /** Bounds on the indexes of one partition's entries in a segment. */
  static final class IndexRange {
    long lowestIndex = Long.MAX_VALUE;
    long highestIndex;
  }

  final SegmentFile file;
  final long startAddress;

  /** The address after the last batch, including one that is being written. */
  long endAddress;

  /** By partition. A range still covers entries that have since been discarded or relocated. */
  final Map<Integer, IndexRange> indexRanges = new LinkedHashMap<>();

  /** One for the manifest that lists the segment, and one for each running read of an entry. */
  int referenceCount = 1;

  /** Grows with each batch, on the thread that writes or replays it. */
  SegmentSummary summary = new SegmentSummary();

  Segment(SegmentFile file, long startAddress) {
    this.file = file;
    this.startAddress = startAddress;
    endAddress = startAddress;
  }

  static List<Manifest.SegmentReference> toReferences(Collection<Segment> segments) {
    return segments.stream()
        .map(segment -> new Manifest.SegmentReference(segment.file.number(), segment.startAddress))
        .toList();
  }

  /** Stores the summary of this complete and durable segment, and frees its memory. */
  void writeSummary(Disk disk) {
    if (needsSummary()) {
      summary.writeFile(disk, this);
    }
    summary = new SegmentSummary();
  }

  boolean needsSummary() {
    return getUsedBytes() >= SegmentSummary.MIN_SEGMENT_BYTES;
  }

  long getUsedBytes() {
    return endAddress - startAddress;
  }

  boolean containsAddress(long address) {
    return address >= startAddress && address < endAddress;
  }

  void includeEntry(int partition, long index) {
    IndexRange range = indexRanges.computeIfAbsent(partition, _ -> new IndexRange());
    range.lowestIndex = Math.min(range.lowestIndex, index);
    range.highestIndex = Math.max(range.highestIndex, index);
  }
}
