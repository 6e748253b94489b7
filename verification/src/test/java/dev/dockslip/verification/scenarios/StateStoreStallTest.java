package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.CallOutcomeUnknownException;
import dev.dockslip.api.ServicePolicy;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Outcome;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checkpoints and snapshots that complete late, on nodes whose logs keep working. */
class StateStoreStallTest extends SimulatedScenario {
  private static final ValueState<String> TEXT = ValueState.of("text", String.class);
  private static final List<String> KEYS = createNames("key-", 40);

  @BeforeEach
  void startClusterWithFrequentCheckpoints() {
    textPolicy = ServicePolicy.DEFAULT.withAtMostOnceDelivery();
    nodeSettings =
        new NodeSettings(
            /* maxDirtyBytes= */ 128 << 10,
            nodeSettings.maxQueuedInputBytes(),
            nodeSettings.maxBufferBytes(),
            nodeSettings.maxBacklogBytes(),
            nodeSettings.timerGracePeriod(),
            nodeSettings.handlerTimeout(),
            nodeSettings.limits());
    eventHandler =
        (context, event) -> {
          context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          context.state(TEXT).set(event);
        };
    startCluster();
  }

  @Test
  void leaderWithStalledCheckpointHandsOver() {
    SimulatedNode stalled = findLeader();
    stalled.stallStateStore(TimeUnit.MINUTES.toNanos(1));
    Instant startTime = getTrueTime();

    processEvents(KEYS, createRandomText(10_000));

    assertThat(Duration.between(startTime, getTrueTime())).isLessThan(Duration.ofSeconds(5));
    long term = findLeader().getLeadingTerm(0);
    runFor(Duration.ofSeconds(30));
    assertThat(findLeader()).isNotEqualTo(stalled);
    assertThat(findLeader().getLeadingTerm(0)).isEqualTo(term);
    waitUntil("the preferred leader returns", () -> findLeader().equals(stalled));
    assertThat(KEYS).allSatisfy(key -> assertThat(readCount(key)).isEqualTo(1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void handoverDuringAStalledCheckpointLeavesNoCallUnknown(boolean isShutdown) {
    services.latency = Duration.ofSeconds(6);
    eventHandler =
        (context, event) -> {
          if (!context.key().equals("caller")) {
            context.state(TEXT).set(event);
            return;
          }
          try {
            context.call("text", TEXTS, context.key());
            context.emit(LOG, "sent");
          } catch (CallOutcomeUnknownException _) {
            context.emit(LOG, "unknown");
          }
        };
    var _ = submitEvent("caller", "event");
    waitUntil("the call is in flight", () -> !services.getAttempts().isEmpty());
    SimulatedNode stalled = findLeader();
    stalled.stallStateStore(TimeUnit.MINUTES.toNanos(1));
    if (isShutdown) {
      stalled.startHandover();
    }
    Instant startTime = getTrueTime();

    processEvents(KEYS, createRandomText(10_000));

    assertThat(Duration.between(startTime, getTrueTime()))
        .isLessThan(services.latency.plusSeconds(1));
    assertThat(findLeader()).isNotEqualTo(stalled);
    assertEmits("caller", "sent");
  }

  @ParameterizedTest
  @ValueSource(ints = {500, 4_000})
  void inputThatWaitsForCheckpointsDoesNotPassThroughInboxes(int stateBytes) {
    assertThat(measureMaxInboxBytes(stateBytes)).as("bytes in inboxes").isLessThan(10_000);
  }

  private long measureMaxInboxBytes(int stateBytes) {
    eventHandler = (context, _) -> context.timers().set("check-in", Duration.ofSeconds(1));
    processEvent("timely", "arm");
    eventHandler = (context, _) -> context.state(TEXT).set(createRandomText(stateBytes));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (String key : createNames("other", 5_000)) {
      outcomes.add(submitEvent(key, createRandomText(100)));
    }
    outcomes.add(submitEvent("timely", "last"));

    long maxBacklogBytes = 0;
    for (int step = 0; step < 50; step++) {
      findLeader().stallStateStore(TimeUnit.MILLISECONDS.toNanos(100));
      runFor(Duration.ofMillis(100));
      maxBacklogBytes = Math.max(maxBacklogBytes, readPartitionStatus().backlogBytes());
    }

    awaitProcessed(outcomes);
    assertEmits("timely", "timer check-in");
    return maxBacklogBytes;
  }

  @Test
  void completionsDelayedAcrossElectionsLoseNothing() {
    int roundCount = 30;
    for (int round = 0; round < roundCount; round++) {
      SimulatedNode follower = findFollowers().get(simulator.getRandom().nextInt(2));
      follower.kill();
      processEvents(KEYS, createRandomText(10_000));
      follower.start();
      runFor(Duration.ofNanos(simulator.drawNanos(1, 500)));
      for (SimulatedNode node : cluster.getNodes()) {
        node.stallStateStore(simulator.drawNanos(1, 6_000));
      }
      failOver();
      findLeader().transferLeadership(0, follower);
      processEvents(KEYS, "small");
    }

    restartAllNodes(Duration.ofSeconds(1));

    assertThat(KEYS).allSatisfy(key -> assertThat(readCount(key)).isEqualTo(2 * roundCount));
  }
}
