package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** Timers and calls of a partition whose producer has over 10 s of input in its buffer. */
class BufferedInputTest extends SimulatedScenario {
  private static final Duration MAX_LATENESS = Duration.ofSeconds(5);
  private static final int EMIT_BYTES = 256 << 10;
  private static final int MAX_BACKLOG_BYTES = 32 << 20;

  private final Map<String, Duration> latenessByKey = new HashMap<>();
  private Instant dueTime = Instant.EPOCH;
  private int workCount;

  BufferedInputTest() {
    EngineLimits limits = EngineLimits.DEFAULT;
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                limits.fullEntryBytes(),
                limits.maxEntryBytes(),
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                /* maxDetachedRunCount= */ 20,
                limits.pageRowCount(),
                limits.maxBlockBytes(),
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("check-in", dueTime);
            case "cancel" -> context.timers().cancel("check-in");
            case "call" -> context.call("text", TEXTS, event);
            case "call async" -> context.callAsync("text", TEXTS, event);
            case "emit" -> context.emit(LOG, createRandomText(EMIT_BYTES));
            case "fail" -> throw new IllegalStateException("scripted failure");
            default -> workCount++;
          }
        };
    timerHandler =
        (context, _) -> latenessByKey.put(context.key(), Duration.between(dueTime, getTrueTime()));
  }

  /** Every run is detached, so that about 1,000 end per second. */
  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration defaults = super.createConfiguration();
    return new ClusterConfiguration(
        defaults.nodeCount(),
        defaults.joiningNodeCount(),
        defaults.clusterSettings(),
        defaults.replicaCount(),
        defaults.partitionIds(),
        defaults.nodeSettings(),
        defaults.logSettings(),
        defaults.networkSettings(),
        new SimulatedWorkerScheduler.Settings(0.1, 1, 200),
        defaults.maxDiskLatencyMillis(),
        defaults.snapshotChunkBytes());
  }

  @Test
  void bufferedInputCancelsATimerOnlyIfItWasSubmittedBeforeTheDueTime() {
    armTimersAndSubmitBacklog("timely", "late", "busy", "idle");
    var _ = submitEvent("busy", "work");
    var _ = submitEvent("timely", "cancel");
    runFor(Duration.between(getTrueTime(), dueTime).plusMillis(100));

    processEvent("late", "cancel");
    runFor(MAX_LATENESS);

    assertTimelyFirings("late", "busy", "idle");
  }

  @Test
  void inputThatIsOnlyAnnouncedAtTheDueTimeCancelsItsTimer() {
    assertAnnouncedInputCancelsItsTimer("unrelated");
  }

  @Test
  @ExpectedFailure(bugs = "K8", message = "timers that fired")
  void laterInputOfAnotherProducerDoesNotLetATimerOvertakeAnAnnouncedInput() {
    assertAnnouncedInputCancelsItsTimer("timely");
  }

  private void assertAnnouncedInputCancelsItsTimer(String keyOfLaterInput) {
    armTimers("timely", "idle");
    Producer otherProducer = openProducer(ProducerSettings.anonymous());
    runFor(Duration.between(getTrueTime(), dueTime).minusMillis(450));
    submitWork(50_000);
    var _ = submitEvent("timely", "cancel");
    runFor(Duration.between(getTrueTime(), dueTime).plusMillis(30));

    var _ = otherProducer.submit(ITEMS, keyOfLaterInput, "work");
    runFor(MAX_LATENESS);

    assertTimelyFirings("idle");
  }

  @Test
  void newLeaderLearnsOfBufferedInput() {
    armTimersAndSubmitBacklog("timely", "idle");
    CompletableFuture<Outcome> outcome = submitEvent("timely", "cancel");
    runFor(Duration.ofMillis(500));

    failOver();
    awaitProcessed(List.of(outcome));
    runFor(MAX_LATENESS);

    assertTimelyFirings("idle");
  }

  @Test
  void newLeaderKeepsATimerWaitingForAnAnnouncedInput() {
    armTimers("timely");
    submitWork(60_000);
    CompletableFuture<Outcome> outcome = submitEvent("timely", "cancel");
    // By then, every batch that was queued before the due time has been spilled.
    while (readPartitionStatus().backlogBytes() < 1 << 20) {
      assertThat(outcome).isNotDone();
    }

    failOver();
    awaitProcessed(List.of(outcome));

    assertThat(latenessByKey).as("timers that fired").isEmpty();
  }

  @Test
  void newLeaderRunsTheKeysOfBlockedTimersAheadOfTheBacklog() {
    // A scan of the runnable keys reaches long names last.
    List<String> keys = createNames("with-blocked-timer", 300);
    armTimers(keys.toArray(String[]::new));
    submitBacklog();
    for (int index = 0; index < 3; index++) {
      for (String key : keys) {
        var _ = submitEvent(key, "work");
      }
    }
    waitUntil("a timer fires", () -> !latenessByKey.isEmpty());

    failOver();
    latenessByKey.clear();
    dueTime = getTrueTime();
    runFor(Duration.ofSeconds(40));

    assertThat(latenessByKey).hasSizeGreaterThan(keys.size() / 2);
    assertThat(Collections.max(latenessByKey.values()))
        .as("lateness of the latest timer, counted from the election")
        .isLessThan(MAX_LATENESS);
  }

  @Test
  @ExpectedFailure(bugs = "K8", message = "timers that fired")
  void refusedPingCancelsItsTimerOnAPartitionWithAFullBacklog() {
    limitBacklog(1 << 20);
    startsConsumer = false;
    startCluster();
    dueTime = getTrueTime().plusSeconds(5);
    processEvent("timely", "arm");
    for (int index = 0; readPartitionStatus().backlogBytes() < 1 << 20; index++) {
      processEvent("emitter" + index, "emit");
    }
    assertThat(getTrueTime()).isBefore(dueTime.minusSeconds(2));

    var _ = submitEvent("timely", "cancel");
    runFor(Duration.ofSeconds(10));

    assertThat(latenessByKey).as("timers that fired").isEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "CHAOS-F1", message = "timers that fired")
  void plannedHandoverDoesNotLetALateInputCancelItsTimer() {
    armTimers("late");
    submitWork(60_000);
    var _ = submitEvent("late", "work");
    runFor(Duration.between(getTrueTime(), dueTime).plusMillis(300));
    CompletableFuture<Outcome> outcome = submitEvent("late", "cancel");
    runFor(Duration.ofMillis(100));

    findLeader().transferLeadership(0, findFollowers().getFirst());
    awaitProcessed(List.of(outcome));

    assertThat(latenessByKey).as("timers that fired").containsOnlyKeys("late");
  }

  @Test
  void callResultDoesNotLetATimerOvertakeBufferedInput() {
    services.latency = Duration.ofMillis(2_100);
    armTimers("timely", "idle");
    processEvent("timely", "call async");
    submitBacklog();

    processEvent("timely", "cancel");
    runFor(MAX_LATENESS);

    assertTimelyFirings("idle");
  }

  @Test
  void timerIsTimelyIfTheBufferDoesNotFitIntoTheBacklog() {
    limitBacklog(1 << 20);
    armTimersAndSubmitBacklog("busy");

    var _ = submitEvent("busy", "work");
    waitUntil("the timer fires", () -> !latenessByKey.isEmpty());

    assertTimelyFirings("busy");
  }

  @Test
  @ExpectedFailure(bugs = "K8", message = "timers that fired")
  void bufferedInputCancelsItsTimerIfTheBufferDoesNotFitIntoTheBacklog() {
    limitBacklog(1 << 20);
    armTimersAndSubmitBacklog("timely");

    processEvent("timely", "cancel");

    assertThat(latenessByKey).as("timers that fired").isEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "K1", message = "lateness of the timer")
  void timerBehindAQueuedInputIsTimelyIfTheQueueDoesNotFitIntoTheBacklog() {
    limitBacklog(1 << 18);
    armTimersAndSubmitBacklog("busy");
    runFor(Duration.ofMillis(100));

    connectToLeader()
        .sendRequest(new Request.SubmitEvent(0, "item", "busy", "id", "work".getBytes(UTF_8), 0));
    waitUntil("the timer fires", () -> !latenessByKey.isEmpty());

    assertThat(latenessByKey.get("busy")).as("lateness of the timer").isLessThan(MAX_LATENESS);
  }

  @Test
  void bufferedInputCancelsItsTimerBesideUnacknowledgedEmits() {
    startClusterWithUnacknowledgedEmits();
    setTimers("timely", "busy");
    submitBacklog();
    var _ = submitEvent("busy", "work");

    processEvent("timely", "cancel");
    runFor(MAX_LATENESS);

    assertTimelyFirings("busy");
  }

  @Test
  void bufferedInputCancelsItsTimerBesideTheInboxOfAPausedKey() {
    limitBacklog(MAX_BACKLOG_BYTES);
    startCluster();
    var _ = submitEvent("paused", "fail");
    waitUntilPaused("paused");
    fillThirdOfBacklog(_ -> submitEvent("paused", createRandomText(EMIT_BYTES)));
    setTimers("timely", "busy");
    submitBacklog();
    var _ = submitEvent("busy", "work");

    processEvent("timely", "cancel");
    runFor(MAX_LATENESS);

    assertTimelyFirings("busy");
  }

  @Test
  void timerBehindAQueuedInputIsTimelyBesideUnacknowledgedEmits() {
    startClusterWithUnacknowledgedEmits();
    setTimers("busy");
    submitBacklog();
    runFor(Duration.ofMillis(100));

    connectToLeader()
        .sendRequest(new Request.SubmitEvent(0, "item", "busy", "id", "work".getBytes(UTF_8), 0));
    waitUntil("the timer fires", () -> !latenessByKey.isEmpty());

    assertThat(latenessByKey.get("busy")).as("lateness of the timer").isLessThan(MAX_LATENESS);
  }

  @Test
  void announcedInputThatIsQueuedAtTheDeadlineCancelsItsTimer() {
    limitBacklog(1 << 18);
    armTimers("timely");
    submitWork(14_000);

    processEvent("timely", "cancel");

    assertThat(latenessByKey).as("timers that fired").isEmpty();
  }

  @Test
  void timerIsTimelyIfTheProducerIsCutOffAfterItsAnnouncement() {
    armTimersAndSubmitBacklog("busy");
    var _ = submitEvent("busy", "work");
    runFor(Duration.ofSeconds(1));

    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(CLIENT_HOST, node.getHost()));
    waitUntil("the timer fires", () -> !latenessByKey.isEmpty());

    assertTimelyFirings("busy");
  }

  @Test
  void callOfAnotherProducerDoesNotWaitForSpilledInputs() {
    services.latency = Duration.ofSeconds(3);
    armTimers("timely");
    Producer otherProducer = openProducer(ProducerSettings.anonymous());
    CompletableFuture<Outcome> outcome = otherProducer.submit(ITEMS, "caller", "call");
    runFor(Duration.ofMillis(200));
    submitBacklog();
    runFor(Duration.ofMillis(200));
    var _ = otherProducer.submit(ITEMS, "timely", "cancel");

    runFor(services.latency.plusSeconds(1));

    assertThat(outcome).as("outcome of the input with a call").isDone();
    assertThat(workCount).isLessThan(5_000);
  }

  private void armTimersAndSubmitBacklog(String... keys) {
    armTimers(keys);
    submitBacklog();
  }

  private void armTimers(String... keys) {
    startCluster();
    setTimers(keys);
  }

  private void startClusterWithUnacknowledgedEmits() {
    limitBacklog(MAX_BACKLOG_BYTES);
    startsConsumer = false;
    startCluster();
    fillThirdOfBacklog(index -> submitEvent("emitter" + index, "emit"));
  }

  private void fillThirdOfBacklog(IntFunction<CompletableFuture<Outcome>> inputSubmitter) {
    for (int index = 0; readPartitionStatus().backlogBytes() < MAX_BACKLOG_BYTES / 3; index++) {
      var _ = inputSubmitter.apply(index);
      runFor(Duration.ofMillis(100));
    }
  }

  private void setTimers(String... keys) {
    dueTime = getTrueTime().plusSeconds(2);
    processEvents(List.of(keys), "arm");
  }

  private void submitBacklog() {
    submitWork(20_000);
  }

  private void submitWork(int inputCount) {
    for (String key : createNames("other", inputCount)) {
      var _ = submitEvent(key, "work");
    }
  }

  private void assertTimelyFirings(String... expectedKeys) {
    assertThat(latenessByKey).as("timers that fired").containsOnlyKeys(expectedKeys);
    assertThat(latenessByKey.values()).allMatch(lateness -> lateness.compareTo(MAX_LATENESS) < 0);
  }
}
