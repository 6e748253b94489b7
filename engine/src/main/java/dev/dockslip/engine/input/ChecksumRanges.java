package dev.dockslip.engine.input;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.OptionalLong;

/**
 * The positions of one producer whose checksums a partition keeps: its first range, and its latest
 * two. The first reveals a source that starts again from its beginning, however much was sent
 * since. A range holds the positions above its start, and that start identifies its rows.
 */
final class ChecksumRanges {
  /** The size of its rows at which a range ends. */
  static final long RANGE_BYTES = 512 << 10;

  private final long firstStart;
  private long firstEnd;
  private long previousStart;
  private long currentStart;
  private long currentBytes;

  /** Creates the ranges of a producer that has no checksums up to {@code lastPosition}. */
  ChecksumRanges(long lastPosition) {
    firstStart = lastPosition;
    firstEnd = lastPosition;
    previousStart = lastPosition;
    currentStart = lastPosition;
  }

  ChecksumRanges(ByteReader reader) {
    firstStart = reader.readVarint();
    firstEnd = reader.readVarint();
    previousStart = reader.readVarint();
    currentStart = reader.readVarint();
    currentBytes = reader.readVarint();
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarint(firstStart)
        .writeVarint(firstEnd)
        .writeVarint(previousStart)
        .writeVarint(currentStart)
        .writeVarint(currentBytes);
  }

  long getCurrentStart() {
    return currentStart;
  }

  /** Returns the start of the kept range that holds {@code position}. */
  OptionalLong findStart(long position) {
    if (position > previousStart) {
      return OptionalLong.of(position > currentStart ? currentStart : previousStart);
    }
    return position > firstStart && position <= firstEnd
        ? OptionalLong.of(firstStart)
        : OptionalLong.empty();
  }

  /**
   * Counts a row of the current range that ends at {@code lastPosition}, and returns the start of a
   * range that is no longer kept. No position above {@code settledPosition} is dropped.
   */
  OptionalLong addRow(int byteCount, long lastPosition, long settledPosition) {
    currentBytes += byteCount;
    if (currentBytes < RANGE_BYTES || currentStart > settledPosition) {
      return OptionalLong.empty();
    }
    long droppedStart = previousStart;
    if (currentStart == firstStart) {
      firstEnd = lastPosition;
    }
    previousStart = currentStart;
    currentStart = lastPosition;
    currentBytes = 0;
    return droppedStart == firstStart ? OptionalLong.empty() : OptionalLong.of(droppedStart);
  }
}
