package dev.dockslip.storage.log;

import java.util.Map;
import java.util.TreeMap;

/**
 * Everything that a log held at one time.
 *
 * @param lastIndexes by partition. They find the entries that have been copied to the head since
 */
public record LogMark(long endAddress, Map<Integer, Long> lastIndexes) {

  static LogMark create(SegmentChain segments, LogContents contents) {
    Map<Integer, Long> lastIndexes = new TreeMap<>();
    contents.getPartitions().forEach(log -> lastIndexes.put(log.partition, log.getLastIndex()));
    return new LogMark(segments.getHead().endAddress, lastIndexes);
  }

  /** Returns an address that no segment with anything of this mark starts at or after. */
  long findEndAddress(SegmentChain segments) {
    long address = endAddress;
    for (Segment segment : segments.getSegments()) {
      if (segment.indexRanges.entrySet().stream()
          .anyMatch(
              range ->
                  range.getValue().lowestIndex <= lastIndexes.getOrDefault(range.getKey(), -1L))) {
        address = Math.max(address, segment.startAddress + 1);
      }
    }
    return address;
  }
}
