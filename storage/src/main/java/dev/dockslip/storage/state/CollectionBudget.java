package dev.dockslip.storage.state;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Keeps the collection of segments from filling the disk. A copy frees its source only once it is
 * committed, so the running copies of all partitions share a third of the free space. Thread-safe.
 */
final class CollectionBudget {
  private static final int FREE_BYTES_PER_COPIED_BYTE = 3;

  private final LongSupplier freeDiskBytes;
  private final Lock lock = new ReentrantLock();
  private final Condition released = lock.newCondition();
  private long reservedBytes;

  CollectionBudget(LongSupplier freeDiskBytes) {
    this.freeDiskBytes = freeDiskBytes;
  }

  /**
   * Reserves space for the live rows of as many {@code candidates} as fit. Waits while none fits
   * and other partitions hold reservations.
   */
  Reservation reserveSpace(List<SegmentUsage> candidates) {
    lock.lock();
    try {
      List<SegmentUsage> selected = selectFittingSegments(candidates);
      while (selected.isEmpty()
          && reservedBytes > 0
          && !candidates.stream().allMatch(usage -> usage.segment.isRetained())) {
        released.awaitUninterruptibly();
        selected = selectFittingSegments(candidates);
      }
      Reservation reservation = new Reservation(selected);
      reservedBytes += reservation.byteCount;
      return reservation;
    } finally {
      lock.unlock();
    }
  }

  /** If space is short, skips the segments of open snapshots, whose copies would free nothing. */
  private List<SegmentUsage> selectFittingSegments(List<SegmentUsage> candidates) {
    long availableBytes = freeDiskBytes.getAsLong() / FREE_BYTES_PER_COPIED_BYTE - reservedBytes;
    if (SegmentUsage.sumLiveBytes(candidates) <= availableBytes) {
      return candidates;
    }
    List<SegmentUsage> selected = new ArrayList<>();
    for (SegmentUsage usage : candidates) {
      if (!usage.segment.isRetained() && usage.getLiveBytes() <= availableBytes) {
        selected.add(usage);
        availableBytes -= usage.getLiveBytes();
      }
    }
    return selected;
  }

  /** The space for the live rows of {@link #segments}. Closed once their copies are written. */
  final class Reservation implements AutoCloseable {
    final List<SegmentUsage> segments;
    private final long byteCount;

    private Reservation(List<SegmentUsage> segments) {
      this.segments = segments;
      byteCount = SegmentUsage.sumLiveBytes(segments);
    }

    @Override
    public void close() {
      lock.lock();
      try {
        reservedBytes -= byteCount;
        released.signalAll();
      } finally {
        lock.unlock();
      }
    }
  }
}
