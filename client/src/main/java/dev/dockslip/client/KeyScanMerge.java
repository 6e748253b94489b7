package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.KeyEntry;
import dev.dockslip.protocol.message.KeyScan;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Merges the partitions' pages of a {@link KeyScan} in the order of their positions. It tracks hash
 * ranges instead of partitions, so the part of a range that a split has moved is just read again.
 */
final class KeyScanMerge {
  /** Ends a listing's page early, so that one with few matches still has a bounded latency. */
  private static final Duration MAX_PAGE_TIME = Duration.ofSeconds(1);

  /** A page ends with the entry that reaches this size. */
  private static final int MAX_PAGE_BYTES = 1 << 20;

  private static final int MIN_SHARE = 8;

  /** {@code nextPosition} is null at the end of the scan. */
  record Result(long count, List<KeyEntry> entries, byte @Nullable [] nextPosition) {}

  /**
   * A hash range of one partition, with the entries that have been read and not merged.
   *
   * @param nextPosition null if no further entry exists
   */
  private record Range(KeyScan scan, Queue<KeyEntry> entries, byte @Nullable [] nextPosition) {
    boolean needsPage() {
      return entries.isEmpty();
    }

    byte[] getFirstPosition() {
      return entries.isEmpty() ? requireNonNull(nextPosition) : entries.element().position();
    }
  }

  /**
   * A parent's next position can be that of a moved key. It must be passed before the child's entry
   * for that key is taken, or else it could become the cursor and repeat the key.
   */
  private static final Comparator<Range> RANGE_ORDER =
      Comparator.comparing(Range::getFirstPosition, Arrays::compareUnsigned)
          .thenComparing(range -> !range.needsPage());

  private final Router router;
  private final int limit;
  private final boolean isCount;
  private final long startNanos;
  private final CompletableFuture<Result> result;
  private final Queue<Range> ranges = new PriorityQueue<>(RANGE_ORDER);
  private final List<KeyEntry> entries = new ArrayList<>();
  private long count;
  private long byteCount;
  private int pendingCallCount;

  private KeyScanMerge(Router router, KeyScan scan, int limit, CompletableFuture<Result> result) {
    this.router = router;
    this.limit = limit;
    this.result = result;
    isCount = scan.detail() == KeyScan.Detail.COUNT;
    startNanos = router.getLoop().getNanoTime();
  }

  /** Reads one page from {@code position} on, or counts to the end. Thread-safe. */
  static CompletableFuture<Result> start(Router router, KeyScan scan, byte[] position, int limit) {
    return router
        .getLoop()
        .startOperation(
            result -> {
              KeyScanMerge merge = new KeyScanMerge(router, scan, limit, result);
              merge.addRanges(scan, position);
              merge.readRanges();
            });
  }

  /** Divides the hashes of {@code scan} among their current owners. */
  private void addRanges(KeyScan scan, byte[] position) {
    List<Placement.Partition> partitions = router.getPlacement().partitions();
    for (int index = 0; index < partitions.size(); index++) {
      long firstHash = Math.max(scan.firstHash(), partitions.get(index).firstHash());
      long lastHash =
          Math.min(
              scan.lastHash(),
              index + 1 < partitions.size()
                  ? partitions.get(index + 1).firstHash() - 1
                  : Long.MAX_VALUE);
      KeyScan part = scan.withHashRange(firstHash, lastHash);
      if (firstHash <= lastHash && !part.endsBefore(position)) {
        ranges.add(new Range(part, new ArrayDeque<>(), part.clampPosition(position)));
      }
    }
  }

  /** Reads the ranges that can hold the next entries. */
  private void readRanges() {
    if (ranges.isEmpty()) {
      finish();
      return;
    }
    List<Range> unread;
    if (isCount || !ranges.element().scan().isInHashOrder()) {
      unread = ranges.stream().filter(Range::needsPage).toList();
      ranges.removeIf(Range::needsPage);
    } else {
      unread = List.of(ranges.remove());
    }
    pendingCallCount = unread.size();
    int rangeLimit = computeShare(limit - entries.size(), unread.size());
    int maxBytes = computeShare(MAX_PAGE_BYTES - byteCount, unread.size());
    unread.forEach(range -> readRange(range, rangeLimit, maxBytes));
  }

  /** Asks each range for twice its share, so that one round usually fills the page. */
  private static int computeShare(long total, int rangeCount) {
    return (int) Math.min(total, 2 * total / rangeCount + MIN_SHARE);
  }

  private void readRange(Range range, int rangeLimit, int maxBytes) {
    int partition = router.getPlacement().findPartitionByHash(range.scan().firstHash()).id();
    Request.ScanKeys request =
        new Request.ScanKeys(
            partition, range.scan(), range.getFirstPosition(), rangeLimit, maxBytes);
    new PartitionCall<>(
            router,
            request,
            Response.ScannedKeys.class,
            page -> handlePage(request, page),
            result::completeExceptionally)
        .start(router.getRequestTimeout());
  }

  private void handlePage(Request.ScanKeys request, Response.ScannedKeys page) {
    KeyScan scan = request.scan();
    count += page.count();
    if (page.lastHash() < scan.lastHash()) {
      addRanges(
          scan.withHashRange(Math.max(scan.firstHash(), page.lastHash() + 1), scan.lastHash()),
          request.position());
    }
    addIfUnfinished(
        new Range(
            scan.withHashRange(scan.firstHash(), page.lastHash()),
            new ArrayDeque<>(page.entries()),
            page.nextPosition()));
    if (--pendingCallCount == 0 && !result.isDone()) {
      mergeEntries();
    }
  }

  private void mergeEntries() {
    while (!isFull() && !ranges.isEmpty() && !ranges.element().needsPage()) {
      Range range = ranges.remove();
      byteCount += range.entries().element().measureBytes();
      entries.add(range.entries().remove());
      addIfUnfinished(range);
    }
    boolean isLate = router.getLoop().getNanoTime() - startNanos >= MAX_PAGE_TIME.toNanos();
    if (isFull() || (isLate && !isCount)) {
      finish();
    } else {
      readRanges();
    }
  }

  private boolean isFull() {
    return entries.size() == limit || byteCount >= MAX_PAGE_BYTES;
  }

  private void addIfUnfinished(Range range) {
    if (!range.entries().isEmpty() || range.nextPosition() != null) {
      ranges.add(range);
    }
  }

  private void finish() {
    result.complete(
        new Result(count, entries, ranges.isEmpty() ? null : ranges.element().getFirstPosition()));
  }
}
