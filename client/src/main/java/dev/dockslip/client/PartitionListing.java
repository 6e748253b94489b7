package dev.dockslip.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Collects the pages of a listing, partition by partition, up to a limit. */
final class PartitionListing<T> {
  private static final byte[] FIRST_PAGE_TOKEN = {};

  /** {@code nextPageToken} is empty on a partition's last page. */
  record Page<T>(List<T> entries, byte[] nextPageToken) {}

  interface PageReader<T> {
    CompletableFuture<Page<T>> readPage(int partition, byte[] pageToken);
  }

  private record PendingPage(int partition, byte[] pageToken) {}

  private final ArrayDeque<PendingPage> pendingPages = new ArrayDeque<>();
  private final SplitTracker splits;
  private final int limit;
  private final Predicate<? super T> condition;
  private final PageReader<T> reader;
  private final List<T> entries = new ArrayList<>();

  private PartitionListing(
      Router router, int limit, Predicate<? super T> condition, PageReader<T> reader) {
    this.condition = condition;
    List<Integer> partitions = router.listPartitions();
    partitions.forEach(partition -> pendingPages.add(new PendingPage(partition, FIRST_PAGE_TOKEN)));
    splits = new SplitTracker(router, partitions);
    this.limit = limit;
    this.reader = reader;
  }

  /** Ends before the first entry that fails {@code condition}. */
  static <T> CompletableFuture<List<T>> listEntries(
      Router router, int limit, Predicate<? super T> condition, PageReader<T> reader) {
    Ranges.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    return new PartitionListing<>(router, limit, condition, reader).readPages();
  }

  private CompletableFuture<List<T>> readPages() {
    PendingPage pending = pendingPages.poll();
    if (pending == null || entries.size() >= limit) {
      return CompletableFuture.completedFuture(List.copyOf(entries));
    }

    return reader
        .readPage(pending.partition(), pending.pageToken())
        .thenCompose(
            page -> {
              for (T entry : page.entries()) {
                if (entries.size() == limit || !condition.test(entry)) {
                  return CompletableFuture.completedFuture(List.copyOf(entries));
                }
                entries.add(entry);
              }
              splits
                  .takeNewChildren(pending.partition())
                  .forEach(child -> pendingPages.add(new PendingPage(child, pending.pageToken())));
              if (page.nextPageToken().length > 0) {
                pendingPages.addFirst(new PendingPage(pending.partition(), page.nextPageToken()));
              }
              return readPages();
            });
  }
}
