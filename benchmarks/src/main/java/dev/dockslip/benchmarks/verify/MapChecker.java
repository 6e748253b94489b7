package dev.dockslip.benchmarks.verify;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.StateReader;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/**
 * Checks every map entry that {@code --map-entries} leaves, through a weighted sum for each key.
 */
final class MapChecker {
  private static final int PAGE_SIZE = 10_000;
  private static final int MAX_CONCURRENT_KEY_COUNT = 2_048;

  private MapChecker() {}

  static void checkMaps(ExpectedResults expected, StateReader reader, Violations violations) {
    int[] keyIndexes = expected.workload.getKeyIndexes();
    Queue<CompletableFuture<Long>> sums = new ArrayDeque<>();
    for (int index = 0; index < keyIndexes.length; index++) {
      int keyIndex = keyIndexes[index];
      while (sums.size() < Math.min(MAX_CONCURRENT_KEY_COUNT, keyIndexes.length - index)) {
        sums.add(sumEntries(reader, Workload.formatKey(keyIndexes[index + sums.size()]), ""));
      }
      long sum = sums.remove().join();
      if (sum != expected.mapSums[keyIndex]) {
        violations.add(
            "map of %s: weighted sum %d, expected %d"
                .formatted(Workload.formatKey(keyIndex), sum, expected.mapSums[keyIndex]));
      }
    }
  }

  private static CompletableFuture<Long> sumEntries(
      StateReader reader, String key, String firstEntryKey) {
    return reader
        .readMapPage(
            WorkloadApplication.SHIPMENTS,
            key,
            WorkloadApplication.PALLET_SCANS,
            firstEntryKey,
            PAGE_SIZE)
        .thenCompose(
            page -> {
              long sum =
                  page.entries().entrySet().stream()
                      .mapToLong(entry -> Workload.hashText(entry.getKey()) * entry.getValue())
                      .sum();
              return page.nextEntryKey() == null
                  ? CompletableFuture.completedFuture(sum)
                  : sumEntries(reader, key, page.nextEntryKey())
                      .thenApply(remainder -> sum + remainder);
            });
  }
}
