package dev.dockslip.archive.restore;

import static java.util.Objects.requireNonNull;

import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.Segment;
import dev.dockslip.archive.SegmentHeader;
import dev.dockslip.archive.SegmentRange;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A point of a partition's stream, which can only move back. It holds one segment in memory. */
final class StreamCursor {
  private final int partition;
  private final ArchiveStream stream;
  private final long lastIndex;
  private Segment segment;
  private List<LogPoint> points;
  private int pointIndex;

  /** Every entry that was committed before this time is at or before the point. */
  private long completeTimeMillis;

  private boolean hasCrossedGap;

  private StreamCursor(int partition, ArchiveStream stream, long lastIndex, Segment segment) {
    this.partition = partition;
    this.stream = stream;
    this.lastIndex = lastIndex;
    this.segment = segment;
    points = segment.listPoints();
    pointIndex = points.size() - 1;
    completeTimeMillis = segment.header().completeTimeMillis();
  }

  /** Opens a cursor at the end of {@code last}, the last segment of {@code stream}. */
  static StreamCursor openAtEnd(int partition, ArchiveStream stream, SegmentRange last)
      throws IOException {
    return new StreamCursor(partition, stream, last.lastIndex(), stream.readSegment(last));
  }

  /**
   * Opens a cursor at the last entry whose time is at most {@code time}. Returns null for the child
   * of a split whose first backup is later.
   */
  static @Nullable StreamCursor openAtTime(
      int partition, boolean isChild, ArchiveStream stream, SegmentRange last, Instant time)
      throws IOException {
    SegmentRange before = null;
    SegmentRange after = null;
    long low = 0;
    long high = last.lastIndex();
    while (low <= high) {
      long middle = (low + high) >>> 1;
      SegmentRange range = stream.findSegment(middle);
      if (range != null
          && range.isEmpty()
          && (findHeader(stream, range) == null || startsAfter(stream, range, time))) {
        // An idle partition's empty segment hides the one that ends with the same index.
        range = Objects.requireNonNullElse(stream.findSegmentEndingAt(range.lastIndex()), range);
      }
      if (range != null && startsAfter(stream, range, time)) {
        after = range;
        high = range.lastIndex() - 1;
      } else {
        before = range;
        low = middle + 1;
      }
    }
    if (before == null) {
      if (isChild && isBase(stream, requireNonNull(after).previousIndex())) {
        return null;
      }
      throw new ArchiveException(
          "the archive of partition %d starts at %s, after %s"
              .formatted(
                  partition,
                  Instant.ofEpochMilli(
                      stream.readSegmentHeader(requireNonNull(after)).getPrevious().timeMillis()),
                  time));
    }
    Segment segment;
    try {
      segment = stream.readSegment(before);
    } catch (ArchiveException damage) {
      SegmentRange previous = stream.findPreviousSegment(before);
      if (previous == null || !isCompleteAfter(stream, previous, time)) {
        throw damage;
      }
      return new StreamCursor(partition, stream, last.lastIndex(), stream.readSegment(previous))
          .moveBackTo(time);
    }
    StreamCursor cursor = new StreamCursor(partition, stream, last.lastIndex(), segment);
    if (after != null
        && after.previousIndex() > before.lastIndex()
        && cursor.getPoint().entry().timeMillis() <= time.toEpochMilli()) {
      cursor.checkIsBase(after.previousIndex());
    }
    return cursor.moveBackTo(time);
  }

  /** Returns the complete time of a segment, or 0 if it is damaged. */
  static long readCompleteTime(ArchiveStream stream, SegmentRange range) throws IOException {
    SegmentHeader header = findHeader(stream, range);
    return header == null ? 0 : header.completeTimeMillis();
  }

  /** A damaged segment is after {@code time} if the ones before it have all entries up to then. */
  private static boolean startsAfter(ArchiveStream stream, SegmentRange range, Instant time)
      throws IOException {
    SegmentHeader header = findHeader(stream, range);
    return header == null
        ? isCompleteAfter(stream, range, time)
        : header.getPrevious().timeMillis() > time.toEpochMilli();
  }

  /** Returns whether the last intact segment up to {@code range} is complete past {@code time}. */
  private static boolean isCompleteAfter(ArchiveStream stream, SegmentRange range, Instant time)
      throws IOException {
    for (SegmentRange next = range; next != null; next = stream.findPreviousSegment(next)) {
      SegmentHeader header = findHeader(stream, next);
      if (header != null) {
        return header.completeTimeMillis() > time.toEpochMilli();
      }
    }
    return false;
  }

  private static @Nullable SegmentHeader findHeader(ArchiveStream stream, SegmentRange range)
      throws IOException {
    try {
      return stream.readSegmentHeader(range);
    } catch (ArchiveException _) {
      return null;
    }
  }

  private StreamCursor moveBackTo(Instant time) throws IOException {
    while (getPoint().entry().timeMillis() > time.toEpochMilli()) {
      moveBack("its time is after " + time);
    }
    return this;
  }

  LogPoint getPoint() {
    return points.get(pointIndex);
  }

  boolean hasCrossedGap() {
    return hasCrossedGap;
  }

  /** Returns whether the stream has no point before the current one, nor has ever had one. */
  boolean isAtStart() throws IOException {
    long index = getPoint().entry().index();
    if (pointIndex > 0 || stream.findSegmentEndingAt(index) != null) {
      return false;
    }
    checkIsBase(index);
    return index == 0 || stream.findSegment(index - 1) == null;
  }

  /** Moves to the previous point that the archive has. {@code reason} explains a failure. */
  void moveBack(String reason) throws IOException {
    if (pointIndex == 0) {
      long index = getPoint().entry().index();
      SegmentRange previous = stream.findSegmentEndingAt(index);
      if (previous == null) {
        moveAcrossGap(index, reason);
        return;
      }
      Segment next = segment;
      loadSegment(previous);
      stream.checkFollows(next, segment);
    }
    completeTimeMillis = getPoint().entry().timeMillis();
    pointIndex--;
  }

  /** Returns the plan for the current point, once the segments that it needs are found. */
  PartitionPlan createPlan() throws IOException {
    long index = getPoint().entry().index();
    CheckpointManifest manifest = stream.findCheckpoint(index);
    if (manifest == null) {
      throw stream.createMissingCheckpointException(index);
    }
    var _ = stream.listChain(manifest.checkpoint().index(), segment.getRange());
    return new PartitionPlan(
        partition,
        stream.getRecoveryId(),
        manifest.checkpoint().index(),
        segment.getRange(),
        getPoint(),
        completeTimeMillis,
        lastIndex - index);
  }

  private void moveAcrossGap(long baseIndex, String reason) throws IOException {
    checkIsBase(baseIndex);
    SegmentRange previous = baseIndex == 0 ? null : stream.findSegment(baseIndex - 1);
    if (previous == null) {
      throw new ArchiveException(
          "there is no consistent cut: at the start of %s, %s".formatted(stream, reason));
    }
    loadSegment(previous);
    completeTimeMillis = segment.header().completeTimeMillis();
    hasCrossedGap = true;
  }

  private void checkIsBase(long index) throws IOException {
    if (!isBase(stream, index)) {
      throw stream.createMissingSegmentException(index);
    }
  }

  private static boolean isBase(ArchiveStream stream, long index) throws IOException {
    CheckpointManifest manifest = stream.findCheckpoint(index);
    return manifest != null && manifest.checkpoint().index() == index && manifest.isBase();
  }

  private void loadSegment(SegmentRange range) throws IOException {
    segment = stream.readSegment(range);
    points = segment.listPoints();
    pointIndex = points.size() - 1;
  }
}
