package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Which rows of a segment are live, and the policy that collects segments with too few of them. */
final class SegmentUsage {
  /** Trades disk space for copying: at worst, two live bytes are copied per byte freed. */
  private static final double MAX_DEAD_BYTES_PER_LIVE_BYTE = 0.5;

  /** A segment is small below this share of both its limits. */
  private static final double SMALL_SEGMENT_SHARE = 0.125;

  /** With more small segments, the smaller half is merged, which bounds the open files. */
  private static final int MAX_SMALL_SEGMENT_COUNT = 8;

  final RowSegment segment;
  final BitSet liveRows = new BitSet();

  private long liveBytes;

  SegmentUsage(RowSegment segment) {
    this.segment = segment;
  }

  /**
   * Returns the segments whose live rows should be copied, so that their files can be deleted. The
   * bound on dead bytes held after the previous checkpoint, given disk space, so this work is
   * proportional to the changes since then.
   */
  static List<SegmentUsage> selectForCollection(List<SegmentUsage> segments) {
    long totalLiveBytes = sumLiveBytes(segments);
    long deadBytes = segments.stream().mapToLong(SegmentUsage::getDeadBytes).sum();
    List<SegmentUsage> selected = new ArrayList<>();
    List<SegmentUsage> small = new ArrayList<>();
    for (SegmentUsage usage :
        segments.stream().sorted(Comparator.comparingDouble(SegmentUsage::getLiveShare)).toList()) {
      if (usage.liveBytes == 0 || deadBytes > totalLiveBytes * MAX_DEAD_BYTES_PER_LIVE_BYTE) {
        selected.add(usage);
        deadBytes -= usage.getDeadBytes();
      } else if (usage.isSmall()) {
        small.add(usage);
      }
    }
    if (small.size() > MAX_SMALL_SEGMENT_COUNT) {
      small.sort(Comparator.comparingLong(usage -> usage.liveBytes));
      selected.addAll(small.subList(0, small.size() - MAX_SMALL_SEGMENT_COUNT / 2));
    }
    return selected;
  }

  static long sumLiveBytes(List<SegmentUsage> segments) {
    return segments.stream().mapToLong(SegmentUsage::getLiveBytes).sum();
  }

  void markLive(int ordinal) {
    liveRows.set(ordinal);
    liveBytes += segment.getRowBytes(ordinal);
  }

  void markDead(int ordinal) {
    liveRows.clear(ordinal);
    liveBytes -= segment.getRowBytes(ordinal);
  }

  long getLiveBytes() {
    return liveBytes;
  }

  long getDeadBytes() {
    return segment.getTotalRowBytes() - liveBytes;
  }

  private double getLiveShare() {
    return (double) liveBytes / segment.getTotalRowBytes();
  }

  private boolean isSmall() {
    return segment.getTotalRowBytes() < RowSegment.MAX_BYTES * SMALL_SEGMENT_SHARE
        && segment.getRowCount() < RowSegment.MAX_ROW_COUNT * SMALL_SEGMENT_SHARE;
  }
}
