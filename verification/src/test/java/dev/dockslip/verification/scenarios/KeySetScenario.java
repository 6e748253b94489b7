package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Context;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.KeyPage;
import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.ListedKey;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Operations on all keys of a type, under seeded faults, splits and restores. */
abstract class KeySetScenario extends ArchiveScenario {
  static final KeyQuery ALL_ITEMS = KeyQuery.of(ITEMS);
  static final String DELETE = "delete";

  private static final int MAX_SPLIT_COUNT = 4;

  SplittableRandom random = new SplittableRandom(0);
  private int splitCount;

  KeySetScenario() {
    partitionCount = 2;
    EngineLimits limits = EngineLimits.DEFAULT;
    // Small pages make each operation, and each split, take many steps.
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                /* fullEntryBytes= */ 2048,
                limits.maxEntryBytes(),
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                limits.maxDetachedRunCount(),
                /* pageRowCount= */ 4,
                limits.maxBlockBytes(),
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
    eventHandler = KeySetScenario::countOrDelete;
  }

  static void countOrDelete(Context context, String event) {
    if (event.equals(DELETE)) {
      context.deleteKey();
    } else {
      context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
    }
  }

  /** Starts a split or a power loss, which takes effect during the caller's next requests. */
  void scheduleRandomFault() {
    long delayNanos = random.nextLong(Duration.ofMillis(20).toNanos());
    if (splitCount < MAX_SPLIT_COUNT && (splitCount == 0 || random.nextBoolean())) {
      splitCount++;
      startSplit(random.nextLong(1, Long.MAX_VALUE));
    } else if (cluster.getNodes().stream().allMatch(SimulatedNode::isReady)) {
      SimulatedNode node = cluster.getNodes().get(random.nextInt(cluster.getNodes().size()));
      simulator.schedule(delayNanos, node::losePower);
      simulator.schedule(
          delayNanos + Duration.ofMillis(random.nextInt(1, 1500)).toNanos(), node::start);
    }
  }

  /** Repeats the command until the controller has the reports that it needs. */
  void startSplit(long firstHash) {
    pollUntil(
        "the split has started",
        () ->
            awaitResult(
                client
                    .getClusterAdmin()
                    .startSplit(firstHash)
                    .handle((_, failure) -> failure == null)));
  }

  /** Replaces the cluster by a restore of all that it has committed. */
  void restoreLatestState() {
    runFor(Duration.ofSeconds(10));
    restoreState(null);
  }

  void restoreState(@Nullable Instant time) {
    try {
      restoreCluster(new RestoreTarget(null, null, time), /* nodeCount= */ 3);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    enableCalls();
    producer = openProducer(ProducerSettings.named("main"));
  }

  KeyPage readPage(KeyQuery query, @Nullable String cursor, int limit) {
    KeyPage page = awaitResult(client.getKeyReader().listKeys(query, cursor, limit));
    assertThat(page.keys()).hasSizeLessThanOrEqualTo(limit);
    return page;
  }

  /** Reads a whole listing, and runs {@code action} before each page. */
  List<ListedKey> readListing(KeyQuery query, int maxPageSize, Runnable action) {
    List<ListedKey> keys = new ArrayList<>();
    String cursor = null;
    do {
      action.run();
      KeyPage page = readPage(query, cursor, random.nextInt(1, maxPageSize + 1));
      keys.addAll(page.keys());
      cursor = page.nextCursor();
    } while (cursor != null);
    return keys;
  }

  List<String> listKeys(KeyQuery query) {
    return getNames(readListing(query, 1000, () -> {}));
  }

  long countKeys(KeyQuery query) {
    return awaitResult(client.getKeyReader().countKeys(query));
  }

  static List<String> getNames(List<ListedKey> keys) {
    return keys.stream().map(ListedKey::getKey).toList();
  }
}
