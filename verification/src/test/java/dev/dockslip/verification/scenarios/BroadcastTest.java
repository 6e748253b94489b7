package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A broadcast reaches each key that exists throughout it exactly once. */
final class BroadcastTest extends KeySetScenario {
  private static final List<String> KEYS = createNames("key", 200);
  private static final String EVENT = "backfill";

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void concurrentAndInterruptedRunsSurviveFaultsSplitsAndARestore(long seed) {
    random = new SplittableRandom(seed);
    startCluster();
    processEvents(KEYS, "create");
    runFor(Duration.ofSeconds(5));
    List<String> laterKeys = createNames("later", 8);

    for (String laterKey : laterKeys) {
      scheduleRandomFault();
      runBriefly();
      processEvent(laterKey, "create");
      if (laterKey.equals(laterKeys.get(4))) {
        // The restore also undoes the run that follows this time.
        Instant time = getTrueTime();
        runBriefly();
        runFor(Duration.ofSeconds(10));
        restoreState(time);
      }
    }
    scheduleRandomFault();
    List<CompletableFuture<Long>> runs = List.of(startBroadcast(), startBroadcast());

    assertThat(runs.stream().mapToLong(this::awaitResult).sum()).isBetween(1L, KEYS.size() - 1L);
    assertThat(awaitResult(startBroadcast())).isZero();
    runFor(Duration.ofSeconds(5));
    KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(2));
    laterKeys.forEach(key -> assertThat(readCount(key)).as(key).isLessThanOrEqualTo(2));
  }

  @Test
  void splitDuringTheRunRepeatsAndSkipsNoKey() {
    startCluster();
    List<String> keys = createNames("key", 1000);
    processEvents(keys, "create");
    startSplit(1L << 61);
    int broadcastCount = 0;

    while (client.getPlacement().partitions().size() == partitionCount) {
      awaitResult(client.getAdmin().broadcastEvent(ITEMS, "name" + broadcastCount++, EVENT));
    }

    runFor(Duration.ofSeconds(2));
    assertThat(broadcastCount).isPositive();
    assertThat(readListing(ALL_ITEMS.withState(), 1000, () -> {}))
        .hasSameSizeAs(keys)
        .map(key -> key.getValue(COUNT).orElseThrow())
        .containsOnly(1 + broadcastCount);
  }

  @Test
  void pausedKeyGetsTheEventLaterAndADeletedOneNever() {
    startCluster();
    processEvents(List.of("paused", "deleted", "deleted first"), "create");
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "deleted first"));
    awaitResult(
        client.submitEvent(Submission.of(ITEMS, "deleted first", DELETE), "id", Duration.ZERO));
    processEvent("deleted", DELETE);
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "paused"));

    assertThat(awaitResult(startBroadcast())).isEqualTo(2);

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "deleted first"));

    assertThat(readCount("paused")).isEqualTo(1);
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "paused"));
    pollUntil("the key has run", () -> readCount("paused") == 2);
    assertThat(listKeys(ALL_ITEMS)).containsExactly("paused");
    assertThat(
            awaitResult(client.getJournalReader().readJournal(ITEMS.name(), "paused", 1))
                .records()
                .getFirst()
                .trigger()
                .toString())
        .contains("broadcast/name");
    assertThatThrownBy(() -> awaitResult(client.getAdmin().broadcastEvent(ITEMS, "name", "other")))
        .hasMessageContaining("was used for another event");
  }

  @Test
  void leavesHalfOfTheBacklogQuotaToProducers() {
    partitionCount = 1;
    limitBacklog(200_000);
    startCluster();
    List<String> keys = KEYS.subList(0, 30);
    processEvents(keys, "create");
    keys.forEach(key -> awaitResult(client.getAdmin().pauseKey(ITEMS.name(), key)));
    String event = "x".repeat(10_000);

    assertThatThrownBy(() -> awaitResult(client.getAdmin().broadcastEvent(ITEMS, "name", event)))
        .hasMessageContaining("a broadcast may use half");

    assertThat(processEvent("live", DELETE).status()).isEqualTo(Outcome.Status.PROCESSED);
    keys.forEach(key -> awaitResult(client.getAdmin().retryKey(ITEMS.name(), key)));
    awaitResult(client.getAdmin().broadcastEvent(ITEMS, "name", event));
    runFor(Duration.ofSeconds(1));
    keys.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(2));
  }

  private CompletableFuture<Long> startBroadcast() {
    return client.getAdmin().broadcastEvent(ITEMS, "name", EVENT);
  }

  /** Ends a client in the middle of the broadcast, with requests in flight. */
  private void runBriefly() {
    DockslipClient operator = connectClient(new SimulatedClient(cluster, "operator"));
    AtomicLong count = new AtomicLong();
    var _ =
        operator
            .getAdmin()
            .broadcastPayload(ITEMS.name(), "name", EVENT.getBytes(UTF_8), count::set);
    waitUntil("some keys have the event", () -> count.get() >= 8);
    operator.close();
  }
}
