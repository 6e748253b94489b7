package dev.dockslip.client;

import dev.dockslip.protocol.Placement;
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

  private final List<Placement.Partition> partitions;
  private final int limit;
  private final Predicate<? super T> condition;
  private final PageReader<T> reader;
  private final List<T> entries = new ArrayList<>();

  private PartitionListing(
      List<Placement.Partition> partitions,
      int limit,
      Predicate<? super T> condition,
      PageReader<T> reader) {
    this.condition = condition;
    this.partitions = partitions;
    this.limit = limit;
    this.reader = reader;
  }

  /** Ends before the first entry that fails {@code condition}. */
  static <T> CompletableFuture<List<T>> listEntries(
      Placement placement, int limit, Predicate<? super T> condition, PageReader<T> reader) {
    Ranges.checkRange("limit", limit, 1, Integer.MAX_VALUE);
    return new PartitionListing<>(placement.partitions(), limit, condition, reader)
        .readPages(0, FIRST_PAGE_TOKEN);
  }

  private CompletableFuture<List<T>> readPages(int partitionIndex, byte[] pageToken) {
    if (partitionIndex == partitions.size() || entries.size() >= limit) {
      return CompletableFuture.completedFuture(List.copyOf(entries));
    }

    return reader
        .readPage(partitions.get(partitionIndex).id(), pageToken)
        .thenCompose(
            page -> {
              for (T entry : page.entries()) {
                if (entries.size() == limit || !condition.test(entry)) {
                  return CompletableFuture.completedFuture(List.copyOf(entries));
                }
                entries.add(entry);
              }
              return readPages(
                  page.nextPageToken().length == 0 ? partitionIndex + 1 : partitionIndex,
                  page.nextPageToken());
            });
  }
}
