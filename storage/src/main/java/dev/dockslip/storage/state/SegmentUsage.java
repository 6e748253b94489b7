package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which rows of a segment are live, and the policy that collects segments with too few of them. */
final class SegmentUsage {
  /** Trades disk space for copying: at worst, two live bytes are copied per byte freed. */
  private static final double MAX_DEAD_BYTES_PER_LIVE_BYTE = 0.5;

  /** A segment is small below this share of both its limits. */
  private static final double SMALL_SEGMENT_SHARE = 0.125;

  /** With more small segments, the smaller half is merged, which bounds the open files. */
  private static final int MAX_SMALL_SEGMENT_COUNT = 8;

  private static final long UNKNOWN_BYTES = -1;

  final RowSegment segment;

  /** The segment's index among those of its {@link RowIndex}. */
  final int index;

  final BitSet liveRows;

  /** Resident rows whose hash no live row in the {@link RowIndexFile} has. */
  BitSet unsharedRows = new BitSet();

  /** Whether {@link #liveRows} differs from what the last manifest has. */
  boolean hasUnstoredChanges;

  /** Those of {@link RowSegment.Footer}, while the segment is resident. */
  private int @Nullable [] offsets;

  /** Computed on first use, so that a start need not read the footer. */
  private long liveBytes = UNKNOWN_BYTES;

  SegmentUsage(RowSegment segment, int index, BitSet liveRows) {
    this.segment = segment;
    this.index = index;
    // A set of a fixed size is not changed by its clone(), so readers can use it meanwhile.
    this.liveRows = new BitSet(Math.max(segment.getRowCount(), liveRows.length()));
    this.liveRows.or(liveRows);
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
      if (usage.getLiveBytes() == 0 || deadBytes > totalLiveBytes * MAX_DEAD_BYTES_PER_LIVE_BYTE) {
        selected.add(usage);
        deadBytes -= usage.getDeadBytes();
      } else if (usage.isSmall()) {
        small.add(usage);
      }
    }
    if (small.size() > MAX_SMALL_SEGMENT_COUNT) {
      small.sort(Comparator.comparingLong(SegmentUsage::getLiveBytes));
      selected.addAll(small.subList(0, small.size() - MAX_SMALL_SEGMENT_COUNT / 2));
    }
    return selected;
  }

  static boolean isSmall(int rowCount, long totalRowBytes) {
    return totalRowBytes < RowSegment.MAX_BYTES * SMALL_SEGMENT_SHARE
        && rowCount < RowSegment.MAX_ROW_COUNT * SMALL_SEGMENT_SHARE;
  }

  static long sumLiveBytes(List<SegmentUsage> segments) {
    return segments.stream().mapToLong(SegmentUsage::getLiveBytes).sum();
  }

  /** Loads the rows' offsets into the heap, and returns their hashes. */
  int[] makeResident() {
    RowSegment.Footer footer = segment.readFooter();
    offsets = footer.offsets();
    liveBytes = computeLiveBytes(footer.offsets());
    return footer.hashes();
  }

  void endResidence() {
    offsets = null;
    unsharedRows = new BitSet();
  }

  boolean isResident() {
    return offsets != null;
  }

  RowLocation getResidentLocation(int hash, int ordinal) {
    int offset = requireNonNull(offsets)[ordinal];
    return new RowLocation(hash, this, ordinal, offset, offsets[ordinal + 1] - offset);
  }

  void markDead(int ordinal, int rowBytes) {
    liveRows.clear(ordinal);
    hasUnstoredChanges = true;
    if (liveBytes != UNKNOWN_BYTES) {
      liveBytes -= rowBytes;
    }
  }

  long getLiveBytes() {
    if (liveBytes == UNKNOWN_BYTES) {
      liveBytes = computeLiveBytes(segment.readFooter().offsets());
    }
    return liveBytes;
  }

  long getDeadBytes() {
    return segment.getTotalRowBytes() - getLiveBytes();
  }

  private long computeLiveBytes(int[] rowOffsets) {
    return liveRows.stream().mapToLong(row -> rowOffsets[row + 1] - rowOffsets[row]).sum();
  }

  private double getLiveShare() {
    return (double) getLiveBytes() / segment.getTotalRowBytes();
  }

  private boolean isSmall() {
    return isSmall(segment.getRowCount(), segment.getTotalRowBytes());
  }
}
