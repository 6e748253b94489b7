package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Timers fire once, never early, and in order with the inputs of their key. */
class TimerTest extends SimulatedScenario {
  private static final Duration CHECK_IN_DELAY = Duration.ofSeconds(10);

  private final Map<String, Duration> latenessByKey = new HashMap<>();
  private final Set<String> incompleteKeys = new HashSet<>();

  TimerTest() {
    eventHandler =
        (context, event) -> {
          switch (event) {
            case "ping" -> context.timers().set("check-in", CHECK_IN_DELAY);
            case "cancel" -> context.timers().cancel("check-in");
            default -> context.emit(LOG, event);
          }
        };
    timerHandler =
        (context, timer) -> {
          latenessByKey.put(context.key(), Duration.between(timer.dueTime(), getTrueTime()));
          if (!timer.hasCompleteInputs()) {
            incompleteKeys.add(context.key());
          }
          context.emit(LOG, "fired");
        };
  }

  @AfterEach
  void assertNoTimerWasEarly() {
    assertThat(latenessByKey.values()).noneMatch(Duration::isNegative);
  }

  /** Report 1: after a full restart, overdue timers crowd out everything else. */
  @Test
  void overdueTimersAfterAFullRestartDelayNeitherInputsNorTimersThatAreDueNow() {
    startCluster();
    List<String> keys = createNames("key", 30_000);
    processEvents(keys, "ping");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    runFor(Duration.ofMinutes(10));
    for (SimulatedNode node : cluster.getNodes()) {
      runFor(Duration.ofMillis(500));
      node.start();
    }
    eventHandler = (context, _) -> context.timers().set("prompt", Duration.ofMillis(5));

    waitUntil("the backlog starts to drain", () -> latenessByKey.size() > 100);
    Response.PartitionStatus status = readPartitionStatus();
    processEvent("live", "event");
    waitUntil("the live key's timer fires", () -> latenessByKey.containsKey("live"));

    assertThat(latenessByKey).hasSizeLessThan(keys.size() / 2);
    assertThat(Duration.ofMillis(status.timerLagMillis())).isGreaterThan(Duration.ofMinutes(9));
    assertEmitsOfEach(keys, "fired");
    assertThat(readPartitionStatus().timerLagMillis()).isZero();
  }

  /** Report 2: the timer of a silent key stays overdue without firing. */
  @ParameterizedTest
  @ValueSource(ints = {-5_000, -200, 0, 5, 12, 1_000})
  void timersOfSilentKeysFireOnceWhenTheirOwnerDiesAroundTheDueTime(int crashOffsetMillis) {
    startCluster();
    List<String> keys = createNames("key", 300);
    processEvents(keys, "ping");

    runUntilDueTime(keys.getFirst(), Duration.ofMillis(crashOffsetMillis));
    failOver();

    assertEmitsOfEach(keys, "fired");
    assertThat(latenessByKey.values()).allMatch(lateness -> lateness.toSeconds() < 5);
  }

  /** Report 3: setting one name three times creates three timers. */
  @Test
  void onlyTheLatestDueTimeFiresAndACancelLeavesNothing() {
    startCluster();
    for (int count = 0; count < 4; count++) {
      processEvents(List.of("moved", "cancelled"), "ping");
      failOver();
      runFor(Duration.ofSeconds(4));
    }
    assertThat(readKey("moved").timers()).hasSize(1);
    assertThat(latenessByKey).isEmpty();

    processEvent("cancelled", "cancel");
    runFor(CHECK_IN_DELAY.multipliedBy(3));

    assertEmits("moved", "fired");
    assertEmits("cancelled");
    assertThat(readKey("cancelled").timers()).isEmpty();
  }

  @Test
  void waitingInputCancelsATimerOnlyIfItArrivedBeforeTheDueTime() {
    startCluster();
    processEvents(List.of("timely", "late"), "ping");
    awaitResult(client.getAdmin().pauseKey("item", "timely"));
    awaitResult(client.getAdmin().pauseKey("item", "late"));

    runUntilDueTime("timely", Duration.ofMillis(-100));
    var _ = submitEvent("timely", "cancel");
    runFor(Duration.ofMillis(200));
    var _ = submitEvent("late", "cancel");
    var _ = submitEvent("late", "after");
    runFor(Duration.ofMillis(100));
    failOver();
    awaitResult(client.getAdmin().retryKey("item", "timely"));
    awaitResult(client.getAdmin().retryKey("item", "late"));

    assertEmits("late", "fired", "after");
    assertEmits("timely");
  }

  @Test
  void callResultDoesNotLetATimerOvertakeAQueuedInput() {
    services.latency = Duration.ofMillis(1_050);
    eventHandler =
        (context, event) -> {
          if (event.equals("arm")) {
            context.timers().set("check-in", Duration.ofSeconds(1));
            context.callAsync("text", TEXTS, event);
          } else if (event.equals("cancel")) {
            context.timers().cancel("check-in");
            context.emit(LOG, "cancelled");
          }
        };
    startCluster();
    processEvent("driver", "arm");

    runUntilDueTime("driver", Duration.ofMillis(-100));
    createNames("other", 8_000)
        .forEach(
            key -> {
              var _ = submitEvent(key, "work");
            });
    var _ = submitEvent("driver", "cancel");

    assertEmits("driver", "result answer 0", "cancelled");
  }

  @Test
  void largeBatchesLeaveRoomInTheQueueForAPing() {
    startCluster();
    processEvent("driver", "ping");
    RawConnection connection = connectToLeader();
    connection.exchangeRequest(new Request.OpenProducer(0, "bulk", 0, 1));
    runUntilDueTime("driver", Duration.ofMillis(-100));

    long lastBatchId = 0;
    for (long position = 0; position < 48_000; position += 4_000) {
      List<Input> inputs =
          LongStream.rangeClosed(position + 1, position + 4_000)
              .mapToObj(next -> new Input(next, "item", "other", "cancel".getBytes(UTF_8), null))
              .toList();
      lastBatchId = connection.sendRequest(new Request.Produce(0, "bulk", 1, position, 0, inputs));
    }
    Response answer =
        connection.exchangeRequest(
            new Request.SubmitEvent(0, "item", "driver", "id", "cancel".getBytes(UTF_8), 0));

    assertThat(connection.awaitResponse(lastBatchId)).isInstanceOf(Response.Failure.class);
    assertThat(answer).as("answer to the ping").isNotInstanceOf(Response.Failure.class);
    assertEmits("driver");
  }

  @Test
  void inputThatIsResentAfterAnOutageCountsAsTimely() {
    startCluster();
    processEvents(List.of("resent", "silent"), "ping");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    var _ = submitEvent("resent", "cancel");

    restartAllNodes(Duration.ofSeconds(30));

    assertEmits("silent", "fired");
    assertEmits("resent");
  }

  @Test
  void inputThatIsSubmittedInAnOutageAfterTheDueTimeFollowsItsTimer() {
    startCluster();
    processEvents(List.of("timely", "late", "timely single", "late single"), "ping");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    runFor(CHECK_IN_DELAY.minusSeconds(1));
    var _ = submitEvent("timely", "cancel");
    var _ = submitSingleCancel("timely single");
    runFor(Duration.ofSeconds(2));
    var _ = submitEvent("late", "cancel");
    var _ = submitSingleCancel("late single");

    restartAllNodes(Duration.ofSeconds(5));

    assertEmitsOfEach(List.of("late", "late single"), "fired");
    assertEmitsOfEach(List.of("timely", "timely single"));
  }

  @Test
  void inputThatIsSubmittedDuringAPauseOfAllNodesIsTimely() {
    startCluster();
    processEvents(List.of("resent", "silent"), "ping");
    runUntilDueTime("resent", Duration.ofSeconds(-1));
    cluster.getNodes().forEach(SimulatedNode::pause);
    var _ = submitEvent("resent", "cancel");
    runFor(Duration.ofSeconds(2));

    cluster.getNodes().forEach(SimulatedNode::resume);

    assertEmits("silent", "fired");
    assertEmits("resent");
  }

  @Test
  void pauseOfTheFollowersDoesNotShortenTheWaitForAProducer() {
    startCluster();
    processEvents(List.of("resent", "silent"), "ping");
    runFor(Duration.ofSeconds(1));
    SimulatedNode leader = findLeader();
    List<SimulatedNode> followers = findFollowers();
    followers.forEach(SimulatedNode::pause);
    leader.losePower();
    CompletableFuture<Outcome> outcome = submitCancelWithoutLinks("resent");
    runFor(CHECK_IN_DELAY);

    followers.forEach(SimulatedNode::resume);
    waitUntil("a follower leads", () -> cluster.findLeader(0).isPresent());
    runFor(Duration.ofSeconds(2));
    restoreLinksAndAwait(outcome);

    assertEmits("silent", "fired");
    assertEmits("resent");
  }

  @Test
  void timerOfAProducerThatReconnectsAfterTheGracePeriodReportsIncompleteInputs() {
    startCluster();
    processEvent("resent", "ping");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    CompletableFuture<Outcome> outcome = submitEvent("resent", "cancel");
    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(CLIENT_HOST, node.getHost()));
    restartAllNodes(Duration.ofSeconds(30));
    runFor(nodeSettings.timerGracePeriod().plusSeconds(1));

    cluster
        .getNodes()
        .forEach(node -> cluster.getNetwork().unblockLink(CLIENT_HOST, node.getHost()));
    awaitProcessed(List.of(outcome));

    assertThat(incompleteKeys).containsExactly("resent");
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 5})
  void wrongClockDelaysNoTimerWhileAReplicaIsDown(int offsetMinutes) {
    startCluster();
    List<SimulatedNode> followers = findFollowers();
    followers.getFirst().setClockOffset(TimeUnit.MINUTES.toNanos(offsetMinutes));
    runFor(Duration.ofSeconds(1));
    followers.getLast().losePower();
    runFor(Duration.ofSeconds(30));

    processEvent("idle", "ping");
    runFor(CHECK_IN_DELAY.plusSeconds(5));

    assertThat(latenessByKey).containsKey("idle");
  }

  @ParameterizedTest
  @ValueSource(ints = {-5, 5})
  void clockThatJumpsWhileAReplicaIsDownIsOutvotedByAnotherNode(int offsetMinutes) {
    foundingNodeCount = 4;
    startCluster();
    List<SimulatedNode> followers =
        findFollowers().stream()
            .filter(node -> client.getPlacement().getGroup(0).replicas().contains(node.getId()))
            .toList();
    followers.getLast().losePower();
    runFor(Duration.ofSeconds(1));
    followers.getFirst().setClockOffset(TimeUnit.MINUTES.toNanos(offsetMinutes));
    runFor(Duration.ofSeconds(1));

    processEvent("idle", "ping");
    runFor(CHECK_IN_DELAY.plusSeconds(5));

    assertThat(latenessByKey).as("timers that fired").containsKey("idle");
  }

  /** No node can tell which of two clocks is right; see journal/majority-clock.md. */
  @Test
  void twoClocksThatDisagreeAreNamedAndMakeATimerLate() {
    startCluster();
    List<SimulatedNode> followers = findFollowers();
    followers.getLast().losePower();
    runFor(Duration.ofSeconds(1));
    followers.getFirst().setClockOffset(TimeUnit.MINUTES.toNanos(5));
    runFor(Duration.ofSeconds(1));
    processEvent("idle", "ping");

    assertThat(awaitResult(client.getClusterAdmin().getStatus()).nodes().toString())
        .contains(
            "the clocks of nodes %s leave the time uncertain by 300 s"
                .formatted(
                    new TreeSet<>(List.of(findLeader().getId(), followers.getFirst().getId()))));
    followers.getLast().start();
    runFor(CHECK_IN_DELAY.plusMinutes(5).plusSeconds(5));
    assertThat(latenessByKey).as("timers that fired").containsKey("idle");
  }

  @Test
  void leaderThatHasToRebuildItsRowsHandsOver() {
    startCluster();
    SimulatedNode leader = findLeader();
    List<SimulatedNode> followers = findFollowers();
    // The rebuild has to wait for the checkpoint that these events start, like a long replay.
    leader.stallStateStore(TimeUnit.MINUTES.toNanos(1));
    createNames("key", 150).forEach(key -> processEvent(key, createRandomText(10_000)));
    processEvent("idle", "ping");

    // The reads after the leader's step-down make proposals that never reach the log.
    followers.forEach(SimulatedNode::losePower);
    RawConnection connection = connectToLeader();
    while (cluster.findLeader(0).isPresent()) {
      connection.sendRequest(new Request.GetPartitionStatus(0));
      runFor(Duration.ofNanos(200_000));
    }
    followers.getFirst().start();
    assertThat(findLeader()).isEqualTo(leader);
    runFor(CHECK_IN_DELAY.plusSeconds(4));

    assertThat(latenessByKey).containsKey("idle");
  }

  @Test
  void secondLeaderAfterAnOutageWaitsForAProducerToo() {
    startCluster();
    processEvents(List.of("resent", "silent"), "ping");
    CompletableFuture<Outcome> outcome = submitCancelWithoutLinks("resent");
    restartAllNodes(Duration.ofSeconds(30));

    failOver();
    runFor(Duration.ofSeconds(2));
    restoreLinksAndAwait(outcome);

    assertEmits("silent", "fired");
    assertEmits("resent");
  }

  @Test
  void successorOfALeaderThatHasServedNothingWaitsForAProducer() {
    startCluster();
    processEvents(List.of("resent", "silent"), "ping");
    CompletableFuture<Outcome> outcome = submitCancelWithoutLinks("resent");
    cluster.getNodes().forEach(SimulatedNode::losePower);
    runFor(Duration.ofSeconds(30));
    cluster.getNodes().forEach(SimulatedNode::start);
    while (cluster.findLeader(0).isEmpty()) {
      runFor(Duration.ofNanos(50_000));
    }
    cluster.getNodes().forEach(node -> node.stallDisk(TimeUnit.MILLISECONDS.toNanos(200)));
    runFor(Duration.ofMillis(100));

    failOver();
    runFor(Duration.ofSeconds(2));
    restoreLinksAndAwait(outcome);

    assertEmits("silent", "fired");
    assertEmits("resent");
  }

  @Test
  void longResendDoesNotLetInputsOvertakeTimersOfTheRecoveredCluster() {
    startCluster();
    processEvent("silent", "ping");
    restartAllNodes(Duration.ofSeconds(30));
    Instant dueTime = getTrueTime().plusSeconds(6);
    eventHandler =
        (context, event) -> {
          if (event.equals("set")) {
            context.timers().set("deadline", dueTime);
          } else {
            context.timers().cancel("deadline");
          }
        };
    processEvent("late", "set");

    List<String> resentKeys = createNames("key", 300);
    while (getTrueTime().isBefore(dueTime.plusMillis(500))) {
      processEvents(resentKeys, "cancel");
      runFor(Duration.ofMillis(50));
    }
    processEvent("late", "cancel");

    assertThat(latenessByKey).containsOnlyKeys("late", "silent");
  }

  @Test
  void postponedTimerOfTheRecoveredClusterDoesNotWaitForAStorm() {
    startCluster();
    processEvents(createNames("overdue", 33_000), "ping");
    processEvent("postponed", "ping");
    runFor(Duration.ofSeconds(2));
    eventHandler =
        (context, event) -> {
          if (event.equals("postpone")) {
            context.timers().set("check-in", Duration.ofSeconds(34));
          }
        };
    processEvents(List.of("postponed", "new"), "postpone");
    restartAllNodes(Duration.ofSeconds(30));

    List<String> resentKeys = createNames("key", 300);
    while (!latenessByKey.containsKey("postponed")) {
      processEvents(resentKeys, "resent");
      runFor(Duration.ofMillis(50));
    }

    assertThat(latenessByKey.get("new")).isLessThan(Duration.ofSeconds(5));
    assertThat(latenessByKey.get("postponed"))
        .as("new %s", latenessByKey.get("new"))
        .isLessThan(Duration.ofSeconds(5));
  }

  @Test
  void failoverOfAnIdlePartitionDelaysTimersByLessThanTheirDeadline() {
    startCluster();
    processEvent("idle", "ping");
    runFor(CHECK_IN_DELAY.minusSeconds(1));

    failOver();
    runFor(Duration.ofSeconds(3));

    assertThat(latenessByKey).containsKey("idle");
  }

  @ParameterizedTest
  @ValueSource(ints = {-10, 10})
  void wrongClockOfTheLeaderNeitherArmsNorFiresEarly(int offsetMinutes) {
    startCluster();
    Instant startTime = getTrueTime();
    processEvent("before", "ping");
    findLeader().setClockOffset(TimeUnit.MINUTES.toNanos(offsetMinutes));
    runFor(Duration.ofSeconds(1));
    processEvent("after", "ping");
    failOver();

    waitUntil("a timer fires", () -> !latenessByKey.isEmpty());

    assertThat(getTrueTime()).isAfter(startTime.plus(CHECK_IN_DELAY));
    assertEmitsOfEach(List.of("before", "after"), "fired");
  }

  @Test
  void postponedTimersLeaveANewLeaderNoBacklog() {
    startCluster();
    List<String> keys = createNames("key", 2_000);
    for (int count = 0; count < 8; count++) {
      processEvents(keys, "ping");
      runFor(Duration.ofSeconds(4));
    }
    processEvents(keys, "ping");

    failOver();

    assertThat(readPartitionStatus().timerLagMillis()).isLessThan(2_000);
    assertThat(latenessByKey).isEmpty();
    assertEmitsOfEach(keys, "fired");
  }

  @Test
  void thousandsOfTimersOfOneKeyFireInOrderOfDueTimeAcrossFailover() {
    List<String> names = createNames("timer", 3_000);
    eventHandler =
        (context, _) -> {
          for (int index = names.size() - 1; index >= 0; index--) {
            context.timers().set(names.get(index), Duration.ofMillis(100 + index));
          }
        };
    timerHandler = (context, timer) -> context.emit(LOG, timer.name());
    startCluster();
    processEvent("key", "arm");

    waitUntil("some timers have fired", () -> consumer.getEmitCount() > 100);
    restartAllNodes(Duration.ofSeconds(5));

    assertEmits("key", names);
  }

  private CompletableFuture<Outcome> submitSingleCancel(String key) {
    return client.submitEvent(Submission.of(ITEMS, key, "cancel"), "id", Duration.ZERO);
  }

  /** Submits a timely cancellation from a client that reaches no node until the next call. */
  private CompletableFuture<Outcome> submitCancelWithoutLinks(String key) {
    cluster.getNodes().forEach(node -> cluster.getNetwork().blockLink(CLIENT_HOST, node.getHost()));
    return submitEvent(key, "cancel");
  }

  private void restoreLinksAndAwait(CompletableFuture<Outcome> outcome) {
    cluster
        .getNodes()
        .forEach(node -> cluster.getNetwork().unblockLink(CLIENT_HOST, node.getHost()));
    awaitProcessed(List.of(outcome));
  }

  private void runUntilDueTime(String key, Duration offset) {
    Instant dueTime = Instant.ofEpochMilli(readKey(key).timers().getFirst().dueTimeMillis());
    runFor(Duration.between(getTrueTime(), dueTime.plus(offset)));
  }
}
