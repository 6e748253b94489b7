package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.FiredTimer;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers and calls of a partition whose producer has over 10 s of input in its buffer. */
class BufferedInputTest extends SimulatedScenario {
  private static final Duration MAX_LATENESS = Duration.ofSeconds(5);

  /** Without a producer to wait for. The simulated worker delays a run by up to 200 ms. */
  private static final Duration MAX_IDLE_LATENESS = Duration.ofMillis(300);

  /** A submit time may be too late by the delay from the client to the leader. */
  private static final Duration NETWORK_DELAY = Duration.ofMillis(5);

  private static final int EMIT_BYTES = 256 << 10;

  private final Map<String, Duration> latenessByKey = new HashMap<>();
  private final Map<String, FiredTimer> firingsByKey = new HashMap<>();
  private Instant dueTime = Instant.EPOCH;
  private int workCount;

  BufferedInputTest() {
    setLimits(EngineLimits.DEFAULT.pageRowCount());
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "arm" -> context.timers().set("check-in", dueTime);
            case "arm earlier" -> context.timers().set("earlier", Duration.ofMillis(300));
            case "cancel" -> context.timers().cancel("check-in");
            case "call" -> context.call("text", TEXTS, event);
            case "call async" -> context.callAsync("text", TEXTS, event);
            case "emit" -> context.emit(LOG, createRandomText(EMIT_BYTES));
            default -> workCount++;
          }
        };
    timerHandler =
        (context, timer) -> {
          latenessByKey.put(context.key(), Duration.between(dueTime, getTrueTime()));
          firingsByKey.put(context.key(), timer);
        };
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
  void clientIsStillQueriedAfterADelayedRegistrationOfItsAbandonedConnection() {
    armTimers("idle");
    RawConnection abandoned = connectToLeader();
    RawConnection current = connectToLeader();
    Request registration = new Request.RegisterClient(0, 42, /* isRegistered= */ true);
    current.exchangeRequest(registration, Response.Done.class);
    abandoned.exchangeRequest(registration, Response.Done.class);
    runFor(Duration.ofMillis(100));
    current.getNotifications().clear();

    abandoned.close();
    runFor(Duration.ofSeconds(1));

    assertThat(current.getNotifications()).hasAtLeastOneElementOfType(Response.InputQuery.class);
  }

  @Test
  void clientIsStillQueriedWhileItsAbandonedConnectionStaysOpen() {
    armTimers("idle");
    RawConnection abandoned = connectToLeader();
    RawConnection current = connectToLeader();
    Request registration = new Request.RegisterClient(0, 42, /* isRegistered= */ true);
    current.exchangeRequest(registration, Response.Done.class);
    runFor(Duration.ofMillis(100));
    current.getNotifications().clear();

    abandoned.exchangeRequest(registration, Response.Done.class);
    runFor(Duration.ofSeconds(1));

    assertThat(current.getNotifications()).hasAtLeastOneElementOfType(Response.InputQuery.class);
  }

  @Test
  void idleClientIsKnownToAllPartitionsAgainAfterAPauseOfOverAMinute() {
    partitionCount = 12;
    startCluster();
    SimulatedClient process = new SimulatedClient(cluster, "other");
    awaitResult(connectClient(process).openProducerAsync(ProducerSettings.anonymous()));
    runFor(Duration.ofSeconds(3));
    process.getProcess().pause();
    runFor(Duration.ofSeconds(70));
    process.getProcess().resume();
    runFor(Duration.ofSeconds(5));
    List<String> keys = createNames("key", 60);
    setTimers(keys.toArray(String[]::new));

    process.getProcess().pause();
    runUntilDueTime(MAX_LATENESS);

    assertThat(firingsByKey).hasSameSizeAs(keys);
    assertThat(firingsByKey.values()).noneMatch(FiredTimer::hasCompleteInputs);
  }

  @Test
  void broadcastFromAfterTheDueTimeRunsAfterTheTimer() {
    armTimers("idle");
    SimulatedClient process = new SimulatedClient(cluster, "other");
    awaitResult(connectClient(process).openProducerAsync(ProducerSettings.anonymous()));
    runUntilDueTime(Duration.ofMillis(-500));
    process.getProcess().pause();
    runUntilDueTime(Duration.ofSeconds(1));

    awaitResult(client.getAdmin().broadcastEvent(ITEMS, "late", "cancel"));
    runUntilDueTime(MAX_LATENESS);

    assertThat(firingsByKey).containsOnlyKeys("idle");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void broadcastDoesNotFireATimerAheadOfABufferedCancellation(boolean hasEarlierTimer) {
    armTimers("cancelled");
    if (hasEarlierTimer) {
      processEvent("cancelled", "arm earlier");
      awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "cancelled"));
      runFor(Duration.ofMillis(500));
    }
    submitWork(6_000);
    var cancellation = submitEvent("cancelled", "cancel");
    runUntilDueTime(Duration.ofMillis(500));
    assertThat(cancellation).isNotDone();

    awaitResult(client.getAdmin().broadcastEvent(ITEMS, "late", "work"));
    if (hasEarlierTimer) {
      awaitResult(client.getAdmin().retryKey(ITEMS.name(), "cancelled"));
    }
    awaitResult(cancellation);
    runFor(MAX_LATENESS);

    assertThat(firingsByKey.values()).noneMatch(timer -> timer.name().equals("check-in"));
  }

  @Test
  void timerDoesNotWaitForQueuedDuplicates() {
    armTimers("batched", "single");
    RawConnection connection = connectToLeader();
    connection.exchangeRequest(
        new Request.OpenProducer(0, "raw", 0, 1), Response.ProducerOpened.class);
    byte[] work = "work".getBytes(UTF_8);
    Request batch =
        new Request.Produce(
            0, "raw", 1, 0, 0, List.of(new Input(1, ITEMS.name(), "batched", work)));
    Request event = new Request.SubmitEvent(0, ITEMS.name(), "single", "id", work, 0);
    List<Input> backlog =
        IntStream.range(2, 10_000)
            .mapToObj(position -> new Input(position, ITEMS.name(), "other" + position, work))
            .toList();
    Stream.of(batch, event, new Request.Produce(0, "raw", 1, 1, 0, backlog), batch, event)
        .forEach(connection::sendRequest);

    runUntilDueTime(Duration.ofSeconds(2));

    assertThat(connection.getUnreadResponses()).as("the duplicates are still queued").hasSize(2);
    assertTimelyFirings("batched", "single");
  }

  @Test
  void bufferedInputCancelsATimerOnlyIfItWasSubmittedBeforeTheDueTime() {
    armTimersAndSubmitBacklog("timely", "late", "busy", "idle");
    CompletableFuture<Outcome> work = submitEvent("busy", "work");
    var _ = submitEvent("timely", "cancel");
    runUntilDueTime(Duration.ofMillis(100));
    submitBacklog();
    CompletableFuture<Outcome> lateCancel = submitEvent("late", "cancel");

    runFor(Duration.ofSeconds(1));
    assertCompleteFirings("late", "idle");
    awaitProcessed(List.of(work));
    runFor(Duration.ofSeconds(1));
    assertCompleteFirings("late", "idle", "busy");
    assertThat(lateCancel).isNotDone();
  }

  @Test
  void inputThatIsSubmittedJustBeforeTheDueTimeCancelsItsTimer() {
    armTimers("timely", "idle");
    runUntilDueTime(Duration.ofMillis(-20));
    submitBacklog();

    processEvent("timely", "cancel");

    assertTimelyFirings("idle");
  }

  @Test
  void laterInputOfAnotherProducerFiresATimerWithIncompleteInputs() {
    armTimers("timely");
    Producer otherProducer = openProducer(ProducerSettings.anonymous());
    submitWork(60_000);
    CompletableFuture<Outcome> outcome = submitEvent("timely", "cancel");
    runUntilDueTime(Duration.ofMillis(30));

    awaitResult(otherProducer.submit(ITEMS, "timely", "work"));

    assertThat(outcome).isNotDone();
    assertThat(firingsByKey.get("timely").inputWatermark()).isBefore(dueTime.minusSeconds(1));
  }

  @Test
  void firingAheadOfAnInboxItemReportsTheEarlierInputBehindIt() {
    armTimers("timely");
    Producer otherProducer = openProducer(ProducerSettings.anonymous());
    awaitResult(client.getAdmin().pauseKey("item", "timely"));
    submitWork(60_000);
    Instant submitTime = getTrueTime();
    CompletableFuture<Outcome> outcome = submitEvent("timely", "cancel");
    runUntilDueTime(Duration.ofMillis(30));
    var _ = otherProducer.submit(ITEMS, "timely", "work");
    processEvent("last", "work");
    runFor(MAX_LATENESS);

    awaitResult(client.getAdmin().retryKey("item", "timely"));
    awaitProcessed(List.of(outcome));

    assertThat(firingsByKey.get("timely").inputWatermark())
        .isBefore(submitTime.plus(NETWORK_DELAY));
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
  void newLeaderKeepsATimerWaitingForBufferedInput() {
    armTimersAndSubmitBacklog("timely", "busy");
    var _ = submitEvent("busy", "work");
    CompletableFuture<Outcome> outcome = submitEvent("timely", "cancel");
    runUntilDueTime(MAX_LATENESS);

    failOver();
    assertThat(outcome).isNotDone();
    assertThat(latenessByKey).as("timers that fired").isEmpty();
    awaitProcessed(List.of(outcome));
    runFor(Duration.ofSeconds(1));

    assertCompleteFirings("busy");
  }

  @Test
  void newLeaderRunsTheKeysOfBlockedTimersAheadOfTheBacklog() {
    // A scan of the runnable keys reaches long names last.
    List<String> keys = createNames("with-blocked-timer", 300);
    List<String> otherKeys = createNames("other", 2_000);
    List<String> allKeys = Stream.concat(otherKeys.stream(), keys.stream()).toList();
    startCluster();
    dueTime = getTrueTime().plusSeconds(10);
    processEvents(keys, "arm");
    allKeys.stream()
        .map(key -> client.getAdmin().pauseKey("item", key))
        .toList()
        .forEach(this::awaitResult);
    for (int index = 0; index < 10; index++) {
      for (String key : index < 3 ? allKeys : otherKeys) {
        var _ = submitEvent(key, "work");
      }
    }
    runUntilDueTime(Duration.ofSeconds(1));
    allKeys.stream()
        .map(key -> client.getAdmin().retryKey("item", key))
        .toList()
        .forEach(this::awaitResult);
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
  void slowResendAfterAnOutageCancelsItsTimer() {
    armTimers("timely", "idle");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    submitBacklog();
    CompletableFuture<Outcome> outcome = submitEvent("timely", "cancel");

    restartAllNodes(Duration.ofSeconds(30));
    awaitProcessed(List.of(outcome));

    assertThat(latenessByKey).as("timers that fired").containsOnlyKeys("idle");
  }

  @Test
  void plannedHandoverDoesNotLetALateInputCancelItsTimer() {
    armTimers("late", "timely");
    submitWork(60_000);
    var _ = submitEvent("late", "work");
    var _ = submitEvent("timely", "cancel");
    runUntilDueTime(Duration.ofMillis(300));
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
  void bufferedInputCancelsItsTimerIfTheBufferDoesNotFitIntoTheBacklog() {
    limitBacklog(1 << 18);
    armTimersAndSubmitBacklog("timely", "idle");

    processEvent("timely", "cancel");

    assertTimelyFirings("idle");
  }

  @Test
  void stalledProducerLetsItsTimerFireWithIncompleteInputs() {
    limitBacklog(1 << 20);
    startsConsumer = false;
    startCluster();
    dueTime = getTrueTime().plusSeconds(5);
    processEvent("timely", "arm");
    for (int index = 0; readPartitionStatus().backlogBytes() < 1 << 20; index++) {
      processEvent("emitter" + index, "emit");
    }
    runUntilDueTime(Duration.ofSeconds(-1));
    Instant submitTime = getTrueTime();

    var _ = submitEvent("timely", "cancel");
    runFor(Duration.ofSeconds(10));

    assertThat(latenessByKey.get("timely")).isBetween(Duration.ofSeconds(2), Duration.ofSeconds(3));
    assertThat(firingsByKey.get("timely").inputWatermark())
        .isBefore(submitTime.plus(NETWORK_DELAY));
  }

  @Test
  void timerIsTimelyAndIncompleteIfItsProducerIsCutOff() {
    armTimersAndSubmitBacklog("busy");
    Instant submitTime = getTrueTime();
    var _ = submitEvent("busy", "work");
    runUntilDueTime(Duration.ofMillis(500));

    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(CLIENT_HOST, node.getHost()));
    waitUntil("the timer fires", () -> !latenessByKey.isEmpty());

    assertTimelyFirings("busy");
    assertThat(firingsByKey.get("busy").inputWatermark()).isBefore(submitTime.plus(NETWORK_DELAY));
  }

  @Test
  void producerThatHasClosedDelaysNoTimer() {
    armTimers();
    Producer closedProducer = openProducer(ProducerSettings.anonymous());
    for (String key : createNames("other", 5_000)) {
      var _ = closedProducer.submit(ITEMS, key, "work");
    }
    awaitResult(closedProducer.closeAsync());

    setTimers("other4999");
    runUntilDueTime(MAX_IDLE_LATENESS);

    assertCompleteFirings("other4999");
  }

  @Test
  void clientThatHasClosedDelaysNoTimer() {
    armTimers();
    DockslipClient otherClient = connectClient(new SimulatedClient(cluster, "other"));
    awaitResult(otherClient.submitEvent(Submission.of(ITEMS, "key", "work"), "id", Duration.ZERO));

    otherClient.close();
    setTimers("idle");
    runUntilDueTime(MAX_IDLE_LATENESS);

    assertCompleteFirings("idle");
  }

  @Test
  void closedClientOfASourceLeavesFiringsIncomplete() {
    armTimers();
    DockslipClient otherClient = connectClient(new SimulatedClient(cluster, "other"));
    awaitResult(otherClient.openProducerAsync(ProducerSettings.named("source"))).clearSourceTime();

    otherClient.close();
    runFor(nodeSettings.timerGracePeriod());
    setTimers("idle");
    runUntilDueTime(MAX_IDLE_LATENESS);

    assertThat(firingsByKey.get("idle").hasCompleteInputs()).isFalse();
  }

  @Test
  void sourceThatResumesFromAPauseLeavesFiringsIncompleteUntilItCanHaveFetched() {
    armTimers();
    SimulatedClient process = new SimulatedClient(cluster, "other");
    awaitResult(connectClient(process).openProducerAsync(ProducerSettings.named("source")))
        .clearSourceTime();
    setTimers("first");
    Instant pauseTime = getTrueTime();
    process.getProcess().pause();
    runUntilDueTime(Duration.ofMillis(-100));

    process.getProcess().resume();
    runUntilDueTime(MAX_IDLE_LATENESS);
    assertThat(firingsByKey.remove("first").inputWatermark())
        .isBefore(pauseTime.plus(NETWORK_DELAY));

    runFor(MAX_LATENESS);
    setTimers("second");
    runUntilDueTime(MAX_IDLE_LATENESS);
    assertCompleteFirings("second");
  }

  /** The cursor reads the last early timer only after the first wait, when the late one is due. */
  @Test
  void clientThatCrashesAfterADueTimeDoesNotDelayThatTimer() {
    setLimits(/* pageRowCount= */ 2);
    armTimers();
    List<SimulatedClient> processes =
        List.of(new SimulatedClient(cluster, "first"), new SimulatedClient(cluster, "second"));
    processes.forEach(
        process ->
            awaitResult(connectClient(process).openProducerAsync(ProducerSettings.anonymous())));
    dueTime = getTrueTime().plusMillis(6_000);
    processEvent("late", "arm");
    dueTime = dueTime.minusMillis(2_500);
    String[] earlyKeys = createNames("early", 65).toArray(String[]::new);
    processEvents(List.of(earlyKeys), "arm");

    runUntilDueTime(Duration.ofMillis(-100));
    processes.getFirst().kill();
    runUntilDueTime(Duration.ofMillis(2_400));
    processes.getLast().kill();
    runUntilDueTime(MAX_LATENESS);

    assertTimelyFirings(earlyKeys);
  }

  @Test
  void clientThatHasCrashedDelaysTimersOnceAndIsThenForgotten() {
    armTimers();
    SimulatedClient process = new SimulatedClient(cluster, "other");
    awaitResult(connectClient(process).openProducerAsync(ProducerSettings.named("other")));
    process.kill();
    runFor(nodeSettings.timerGracePeriod());

    setTimers("first");
    runUntilDueTime(MAX_IDLE_LATENESS);
    assertThat(firingsByKey.remove("first").hasCompleteInputs()).isFalse();

    runFor(Duration.ofMinutes(1));
    failOver();
    runFor(MAX_LATENESS);
    setTimers("second");
    runUntilDueTime(MAX_IDLE_LATENESS);
    assertCompleteFirings("second");
  }

  @Test
  void blockedCallerLowersTheWatermarkUntilItsLaterInputsAreAccepted() {
    armTimers("first");
    Producer small = openProducer(ProducerSettings.anonymous().withMaxBufferedBytes(1 << 20));
    Instant blockTime = getTrueTime();
    for (int index = 0; getTrueTime().isBefore(dueTime.plusSeconds(1)); index++) {
      if (small.trySubmit(Submission.of(ITEMS, "other" + index, "work")).isEmpty()) {
        runFor(Duration.ofMillis(100));
      }
    }
    assertThat(firingsByKey.remove("first").inputWatermark())
        .isBefore(blockTime.plus(NETWORK_DELAY));

    awaitResult(small.flushAsync());
    runFor(MAX_LATENESS);
    setTimers("second");
    runUntilDueTime(MAX_IDLE_LATENESS);
    assertCompleteFirings("second");
  }

  @Test
  void refusedSingleEventLowersTheWatermark() {
    limitBacklog(1 << 20);
    startsConsumer = false;
    startCluster();
    dueTime = getTrueTime().plusSeconds(5);
    processEvent("timely", "arm");
    for (int index = 0; readPartitionStatus().backlogBytes() < 1 << 20; index++) {
      processEvent("emitter" + index, "emit");
    }
    runUntilDueTime(Duration.ofSeconds(-1));
    Instant submitTime = getTrueTime();

    var outcome = client.submitEvent(Submission.of(ITEMS, "timely", "cancel"), "id", Duration.ZERO);
    runUntilDueTime(MAX_IDLE_LATENESS);

    assertThat(outcome).isCompletedExceptionally();
    assertThat(firingsByKey.get("timely").inputWatermark())
        .isBefore(submitTime.plus(NETWORK_DELAY));
  }

  @Test
  void sourceTimeLowersTheWatermarkUntilItsInputsAreAccepted() {
    armTimers("first");
    Instant sourceTime = dueTime.minusSeconds(3600).truncatedTo(ChronoUnit.MILLIS);
    producer.setSourceTime(sourceTime);
    submitBacklog();
    producer.clearSourceTime();

    runUntilDueTime(Duration.ofSeconds(1));
    assertThat(firingsByKey.remove("first").inputWatermark()).isEqualTo(sourceTime);

    setTimers("second");
    runFor(MAX_LATENESS);
    setTimers("third");
    runUntilDueTime(MAX_IDLE_LATENESS);
    assertThat(firingsByKey.get("third").hasCompleteInputs()).isTrue();
  }

  @Test
  void callOfAnotherProducerDoesNotWaitForBufferedInputs() {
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

  private void setLimits(int pageRowCount) {
    EngineLimits limits = EngineLimits.DEFAULT;
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                limits.fullEntryBytes(),
                limits.maxEntryBytes(),
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                /* maxDetachedRunCount= */ 20,
                pageRowCount,
                limits.maxBlockBytes(),
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
  }

  private void runUntilDueTime(Duration offset) {
    runFor(Duration.between(getTrueTime(), dueTime.plus(offset)));
  }

  private void assertCompleteFirings(String... expectedKeys) {
    assertThat(firingsByKey).as("timers that fired").containsOnlyKeys(expectedKeys);
    assertThat(firingsByKey.values()).allMatch(FiredTimer::hasCompleteInputs);
  }

  private void armTimersAndSubmitBacklog(String... keys) {
    armTimers(keys);
    submitBacklog();
  }

  private void armTimers(String... keys) {
    startCluster();
    setTimers(keys);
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
