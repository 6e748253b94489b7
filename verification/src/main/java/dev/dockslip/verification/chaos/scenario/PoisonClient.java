package dev.dockslip.verification.chaos.scenario;

import static dev.dockslip.verification.chaos.application.PoisonHandler.KEY_TYPE;

import dev.dockslip.api.KeyType;
import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.chaos.application.PoisonEvent;
import dev.dockslip.verification.chaos.application.PoisonHandler;
import dev.dockslip.verification.chaos.history.RunClock;
import dev.dockslip.verification.chaos.load.Progress;
import dev.dockslip.verification.chaos.load.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * Submits {@link PoisonEvent}s through one producer with default settings, and checks their
 * effects. A failed check throws {@link IllegalStateException}, which ends the scenario with a
 * violation.
 */
final class PoisonClient {
  /** Exceeds the messages of 2 KiB that fit into the backlog quota of a full run. */
  private static final long MAX_LOOP_EVENT_COUNT = 150_000;

  private static final String LOST_LEADERS_ERROR =
      "quarantined: java.lang.Error: 3 leaders were lost";

  private final DockslipClient client;
  private final Admin admin;
  private final Producer producer;

  PoisonClient(DockslipClient client) {
    this.client = client;
    admin = client.getAdmin();
    producer = client.openProducer(ProducerSettings.anonymous());
  }

  static List<String> createKeys(String prefix, int keyCount) {
    return IntStream.range(0, keyCount).mapToObj(index -> prefix + index).toList();
  }

  /** Returns {@code keyCount} further keys in the partition of {@code key}. */
  List<String> createKeysInPartitionOf(String key, int keyCount) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> key + "-" + index)
        .filter(candidate -> findPartition(candidate) == findPartition(key))
        .limit(keyCount)
        .toList();
  }

  int findPartition(String key) {
    return client.getPlacement().findPartition(key).id();
  }

  int findLeaderId(String key) {
    return admin.findLeaderId(findPartition(key)).join();
  }

  CompletableFuture<Outcome> submitEvent(String key, PoisonEvent event) {
    return producer.submit(KEY_TYPE, key, event);
  }

  List<CompletableFuture<Outcome>> submitToEach(
      KeyType<PoisonEvent> keyType, List<String> keys, PoisonEvent event) {
    return keys.stream().map(key -> producer.submit(keyType, key, event)).toList();
  }

  /** Submits {@code event} to {@code keys} in rotation, {@code eventCount} times in all. */
  List<CompletableFuture<Outcome>> submitAtRate(
      List<String> keys, PoisonEvent event, int eventCount, int eventsPerSecond) {
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    long startUs = RunClock.getTimeUs();
    for (int index = 0; index < eventCount; index++) {
      RunClock.sleepUntil(startUs + index * 1_000_000L / eventsPerSecond);
      outcomes.add(submitEvent(keys.get(index % keys.size()), event));
    }
    return outcomes;
  }

  void processEvent(String key, PoisonEvent event) {
    awaitProcessed(List.of(submitEvent(key, event)));
  }

  static void awaitProcessed(List<CompletableFuture<Outcome>> outcomes) {
    awaitOutcomes(outcomes, Outcome.Status.PROCESSED);
  }

  static void awaitOutcomes(List<CompletableFuture<Outcome>> outcomes, Outcome.Status... statuses) {
    List<Outcome.Status> expected = List.of(statuses);
    for (CompletableFuture<Outcome> outcome : outcomes) {
      waitUntil("a poison input has an outcome", outcome::isDone);
      if (!expected.contains(outcome.join().status())) {
        throw new IllegalStateException(
            "a poison input ended as " + outcome.join() + "; expected one of " + expected);
      }
    }
  }

  void requireEventCount(List<String> keys, long expectedCount) {
    Progress.awaitCompletion(
        () -> Math.abs(expectedCount - countEvents(keys)),
        () ->
            "expected %d events on %d keys from %s on, found %d"
                .formatted(expectedCount, keys.size(), keys.getFirst(), countEvents(keys)));
  }

  void pauseKey(String key) {
    admin.pauseKey(KEY_TYPE.name(), key).join();
  }

  void resumeKey(String key) {
    admin.retryKey(KEY_TYPE.name(), key).join();
  }

  void purgeInbox(String key) {
    var _ = admin.purgeInbox(KEY_TYPE.name(), key).join();
  }

  /**
   * Waits until {@code key} is paused with {@code expectedError}.
   *
   * @param mayLoseLeaders whether the handler's collections can outlast the election timeout, which
   *     quarantines its input too
   */
  void awaitPaused(String key, String expectedError, boolean mayLoseLeaders) {
    // Each event of a message loop adds a message, until its inbox is full.
    Progress.awaitCompletion(
        () -> readKey(key).paused(),
        () -> Math.max(0, MAX_LOOP_EVENT_COUNT - countEvents(List.of(key))),
        () -> "expected that key " + key + " is paused");
    String error = readKey(key).error();
    if (!error.contains(expectedError) && !(mayLoseLeaders && error.contains(LOST_LEADERS_ERROR))) {
      throw new IllegalStateException(
          "key %s paused with '%s'; expected '%s'".formatted(key, error, expectedError));
    }
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    if (!RunClock.waitUntil(condition, Workload.PROGRESS_TIMEOUT)) {
      throw new IllegalStateException(
          "timeout after " + Workload.PROGRESS_TIMEOUT + " while waiting until " + description);
    }
  }

  private Response.KeyState readKey(String key) {
    return client.getStateReader().readKey(KEY_TYPE.name(), key).join();
  }

  private long countEvents(List<String> keys) {
    var reads =
        keys.stream()
            .map(key -> client.getStateReader().readValue(KEY_TYPE, key, PoisonHandler.EVENT_COUNT))
            .toList();
    return reads.stream().mapToLong(read -> read.join().orElse(0L)).sum();
  }
}
