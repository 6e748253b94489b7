package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FiredTimer;
import dev.dockslip.client.InputArrival;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.StagedInputs;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Input that has reached a gateway or a source, and no producer yet. */
class StagedInputTest extends SimulatedScenario {
  private static final List<String> KEYS = createNames("cancelled", 10);

  /** A submit time may be too late by the delay from the client to the leader. */
  private static final Duration NETWORK_DELAY = Duration.ofMillis(5);

  private final Map<String, FiredTimer> firingsByKey = new HashMap<>();

  @BeforeEach
  void startWithTimers() {
    eventHandler =
        (context, event) -> {
          if (event.equals("arm")) {
            context.timers().set("check-in", Duration.ofSeconds(2));
          } else {
            context.timers().cancel("check-in");
          }
        };
    timerHandler = (context, timer) -> firingsByKey.put(context.key(), timer);
    startCluster();
    runFor(Duration.ofSeconds(3));
    processEvents(KEYS, "arm");
    processEvent("idle", "arm");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stagedInputCancelsItsTimerAcrossASplit(boolean usesProducer) {
    StagedInputs staged = stageCancellations(() -> 0);
    runFor(Duration.ofSeconds(3));
    assertThat(firingsByKey.remove("idle").hasCompleteInputs()).isTrue();
    awaitResult(client.getClusterAdmin().splitPartition(0, Duration.ofMinutes(1)));
    runFor(Duration.ofSeconds(5));

    // The time since the staging does not count toward the delivery timeout.
    var gateway =
        openProducer(ProducerSettings.named("gateway").withDeliveryTimeout(Duration.ofSeconds(2)));
    cluster.getNetwork().setDelay(CLIENT_HOST, Duration.ofMillis(100));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < KEYS.size(); index++) {
      outcomes.add(
          usesProducer
              ? staged.submit(index, gateway)
              : staged.submitEvent(index, "id", List.of(), Duration.ofSeconds(5), () -> {}));
    }
    awaitProcessed(outcomes);
    runFor(Duration.ofSeconds(5));

    assertThat(firingsByKey).isEmpty();
  }

  @Test
  void announcedInputCancelsATimerThatIsDueBeforeItsKeyIsKnown() {
    runFor(Duration.ofMillis(1600));
    InputArrival arrival = client.announceInputs();
    runFor(Duration.ofMillis(700));
    var _ = client.stageInputs(List.of(Submission.of(ITEMS, "later", "cancel")), () -> 0);

    StagedInputs staged =
        arrival.stageInputs(List.of(Submission.of(ITEMS, "idle", "cancel")), () -> 0);
    runFor(Duration.ofSeconds(1));
    awaitResult(staged.submit(0, producer));

    assertThat(firingsByKey).containsOnlyKeys(KEYS);
    assertThat(firingsByKey.values()).allMatch(FiredTimer::hasCompleteInputs);
  }

  @Test
  void inputThatStaysAnnouncedLeavesFiringsIncomplete() {
    var _ = client.announceInputs();

    runFor(Duration.ofSeconds(3));

    assertThat(firingsByKey.values()).isNotEmpty().noneMatch(FiredTimer::hasCompleteInputs);
  }

  @Test
  void announcementThatEndsWithoutEventsLeavesFiringsComplete() {
    client.announceInputs().stageInputs(List.of(), () -> 0).close();

    runFor(Duration.ofSeconds(3));

    assertThat(firingsByKey.values()).isNotEmpty().allMatch(FiredTimer::hasCompleteInputs);
  }

  @Test
  void stalledGatewayLetsItsTimersFireWithIncompleteInputs() {
    Instant stageTime = getTrueTime();
    var _ = stageCancellations(() -> Long.MAX_VALUE);

    runFor(Duration.ofMillis(2900));
    assertThat(firingsByKey).containsOnlyKeys("idle");
    runFor(Duration.ofSeconds(1));

    assertThat(KEYS)
        .allMatch(
            key -> firingsByKey.get(key).inputWatermark().isBefore(stageTime.plus(NETWORK_DELAY)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"staged", "released", "producer"})
  void clientThatClosesWithUnacceptedInputLeavesFiringsIncomplete(String location) {
    var gateway = connectClient(new SimulatedClient(cluster, "gateway"));
    var gatewayProducer = awaitResult(gateway.openProducerAsync(ProducerSettings.anonymous()));
    Instant stageTime = getTrueTime();
    StagedInputs staged =
        gateway.stageInputs(List.of(Submission.of(ITEMS, "idle", "cancel")), () -> 0);
    runFor(Duration.ofSeconds(3));
    assertThat(firingsByKey).doesNotContainKey("idle");
    if (location.equals("released")) {
      staged.close();
    } else if (location.equals("producer")) {
      var _ = staged.submit(0, gatewayProducer);
    }

    awaitResult(gateway.closeAsync());
    runFor(Duration.ofSeconds(1));

    assertThat(firingsByKey.get("idle").inputWatermark()).isBefore(stageTime.plus(NETWORK_DELAY));
    processEvent("later", "arm");
    runFor(Duration.ofMillis(2500));
    assertThat(firingsByKey.get("later").hasCompleteInputs()).isTrue();
  }

  @Test
  void sourceThatAdvancesItsWatermarkLeavesFiringsComplete() {
    var source =
        awaitResult(
            connectClient(new SimulatedClient(cluster, "source"))
                .openProducerAsync(ProducerSettings.anonymous()));

    for (int count = 0; count < 25; count++) {
      source.advanceSourceWatermark(Duration.ofMillis(10));
      runFor(Duration.ofMillis(100));
    }

    assertThat(firingsByKey.values()).hasSize(11).allMatch(FiredTimer::hasCompleteInputs);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 19})
  void sourceThatStallsBeforeADueTimeLeavesItsFiringsIncomplete(int advanceCount) {
    Instant readTime = getTrueTime();
    for (int count = 0; count < advanceCount; count++) {
      runFor(Duration.ofMillis(100));
      readTime = getTrueTime();
      producer.advanceSourceWatermark(Duration.ZERO);
    }

    runFor(Duration.ofSeconds(2));

    assertThat(firingsByKey).hasSize(11);
    assertThat(firingsByKey.get("idle").inputWatermark()).isBefore(readTime.plus(NETWORK_DELAY));
  }

  private StagedInputs stageCancellations(LongSupplier stallNanos) {
    return client.stageInputs(
        KEYS.stream().map(key -> Submission.of(ITEMS, key, "cancel")).toList(), stallNanos);
  }
}
