package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.MapState;
import dev.dockslip.client.Preview;
import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Crashes, pauses, stalls and lost quorums cost time, and never a committed or an extra effect. */
class FailoverTest extends SimulatedScenario {
  private static final Duration PACING_INTERVAL = Duration.ofMillis(10);

  @Test
  void onlyPreviewsLeaveBeforeTheCommit() {
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.preview(LOG, event);
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    List<Preview<String>> previews = new ArrayList<>();
    client.watchPreviews(LOG, previews::add);
    runFor(Duration.ofSeconds(1));
    findFollowers().forEach(follower -> follower.stallDisk(TimeUnit.MILLISECONDS.toNanos(500)));

    var outcome = submitEvent("key", "event");
    waitUntil("the preview arrives", () -> !previews.isEmpty());
    var count = client.getStateReader().readValue(ITEMS, "key", COUNT);
    runFor(Duration.ofMillis(400));

    assertThat(outcome).isNotDone();
    assertThat(count).isNotDone();
    assertThat(consumer.getEmitCount()).isZero();
    assertThat(services.getAttempts()).isEmpty();
    assertEmits("key", "event", "result answer 0");
  }

  /** Report 5: one shard runs on two nodes. */
  @Test
  void zombieThatWakesAfter30SecondsCommitsAcknowledgesAndEmitsNothing() {
    startCluster();
    List<String> keys = createNames("key", 5_000);
    processEvents(keys, "first");
    SimulatedNode zombie = findLeader();
    RawConnection staleConnection = connectToLeader();
    List<SimulatedNode> peers = findFollowers();
    AtomicInteger staleRunCount = new AtomicInteger();
    eventHandler =
        (context, event) -> {
          staleRunCount.addAndGet(event.equals("stale") ? 1 : 0);
          countAndEmit(context, event);
        };
    peers.forEach(peer -> cluster.getNetwork().blockLink(zombie.getHost(), peer.getHost()));
    for (String key : keys.subList(0, 100)) {
      staleConnection.sendRequest(
          new Request.SubmitEvent(0, "item", key, "id", "stale".getBytes(UTF_8), 0));
    }
    staleConnection.sendRequest(new Request.ReadKey(0, "item", keys.getFirst(), ""));
    waitUntil("the zombie has run the events", () -> staleRunCount.get() == 100);

    zombie.pause();
    processEvents(keys, "second");
    runFor(Duration.ofSeconds(30));
    peers.forEach(peer -> cluster.getNetwork().unblockLink(zombie.getHost(), peer.getHost()));
    zombie.resume();
    waitUntil("the zombie leads again", () -> findLeader().equals(zombie));
    processEvents(keys, "third");

    assertEmitsOfEach(keys, "first", "second", "third");
    assertThat(readCount(keys.getFirst())).isEqualTo(3);
    assertThat(staleConnection.getUnreadResponses()).allMatch(Response.Failure.class::isInstance);
  }

  @Test
  void inputsWaitWithoutAQuorumAndAreThenAppliedOnce() {
    startCluster();
    List<SimulatedNode> followers = findFollowers();
    followers.forEach(SimulatedNode::losePower);

    List<String> events = createNames("event", 100);
    var outcomes = events.stream().map(event -> submitEvent("key", event)).toList();
    runFor(Duration.ofSeconds(20));

    assertThat(outcomes).noneMatch(CompletableFuture::isDone);
    assertThat(consumer.getEmitCount()).isZero();
    followers.getFirst().start();
    awaitProcessed(outcomes);
    assertEmits("key", events);
  }

  /** Report 8: an unclean stop leaves local state that cannot be trusted. */
  @Test
  void powerLossOfAllNodesInTheMiddleOfBatchesLosesNothingAndReplaysOnlyTheTail() {
    startCluster();
    List<String> events = new ArrayList<>();
    for (int round = 0; round < 10; round++) {
      for (int batch = 0; batch < 50; batch++) {
        submitLargeEvents(events, 20);
        runFor(PACING_INTERVAL);
      }
      submitLargeEvents(events, 200);
      runFor(Duration.ofMillis(2L * round));
      restartAllNodes(Duration.ofSeconds(1));
    }

    assertEmits("hub", events);
    assertThat(readCount("hub")).isEqualTo(events.size());
    assertLogsWereCompacted();
  }

  /** Report 4: a hot key's history grows until it is terminated. */
  @Test
  void hotKeyKeepsItsOrderAndNeighboursAndTimersStayPunctual() {
    MapState<String> trailers = new MapState<>("trailers", Codec.utf8());
    List<Duration> delays = new ArrayList<>();
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.state(trailers).put("trailer" + context.invocationId() % 1_000, event);
          if (context.timers().getDueTime("report").isEmpty()) {
            context.timers().set("report", Duration.ofMillis(200));
          }
        };
    timerHandler = (_, timer) -> delays.add(Duration.between(timer.dueTime(), getTrueTime()));
    startCluster();
    List<String> events = new ArrayList<>();

    for (int batch = 0; batch < 400; batch++) {
      submitLargeEvents(events, 50);
      Instant startTime = getTrueTime();
      var _ =
          submitEvent("neighbour", "event")
              .thenRun(() -> delays.add(Duration.between(startTime, getTrueTime())));
      runFor(PACING_INTERVAL);
    }

    assertEmits("hub", events);
    assertThat(delays).hasSizeGreaterThan(420).allMatch(delay -> delay.toMillis() < 100);
    assertThat(findLeader().getStatus().getFirst().commitIndex()).isLessThan(events.size() / 5);
    assertThat(readPartitionStatus().backlogBytes()).isZero();
    assertLogsWereCompacted();
  }

  /** Report 10: a reader skips events during network trouble. */
  @Test
  void consumerThatStallsDisconnectsAndRestartsGetsEachEmitOnceInOrder() {
    partitionCount = 3;
    startsConsumer = false;
    startCluster();
    List<String> keys = createNames("key", 30);
    List<String> events = createNames("event", 24);
    SimulatedClient instance = startConsumer();

    for (int round = 0; round < events.size(); round++) {
      for (String key : keys) {
        var _ = submitEvent(key, events.get(round));
      }
      runFor(Duration.ofMillis(round));
      switch (round % 3) {
        case 0 -> {
          SimulatedClient stalled = instance;
          stalled.getProcess().pause();
          instance = startConsumer();
          runFor(Duration.ofSeconds(8));
          stalled.getProcess().resume();
          simulator.schedule(TimeUnit.SECONDS.toNanos(1), stalled::kill);
        }
        case 1 ->
            cluster.getNetwork().getOpenConnections().forEach(connection -> connection.abort(true));
        default -> {
          instance.kill();
          instance = startConsumer();
        }
      }
      failOver();
    }

    assertEmitsOfEach(keys, events.toArray(String[]::new));
  }

  @Test
  void leaderWithAStalledDiskIsReplaced() {
    startCluster();
    SimulatedNode stalled = findLeader();
    stalled.stallDisk(TimeUnit.MINUTES.toNanos(1));
    Instant startTime = getTrueTime();

    processEvent("key", "first");
    waitUntil("another node leads", () -> !findLeader().equals(stalled));
    processEvent("key", "second");

    assertThat(Duration.between(startTime, getTrueTime())).isLessThan(Duration.ofSeconds(3));
    assertEmits("key", "first", "second");
  }

  @Test
  void emptyDiskDoesNotHelpAStaleReplicaToLoseAnAcknowledgedInput() {
    startCluster();
    SimulatedNode leader = findLeader();
    SimulatedNode stale = findFollowers().getFirst();
    SimulatedNode wiped = findFollowers().getLast();
    stale.losePower();
    processEvent("key", "acknowledged");

    leader.losePower();
    wiped.replaceStorage(NodeStorage.createEmpty(simulator));
    wiped.start();
    stale.start();
    var outcome = submitEvent("key", "later");
    runFor(Duration.ofSeconds(30));

    assertThat(outcome).isNotDone();
    leader.start();
    assertEmits("key", "acknowledged", "later");
    assertThat(readCount("key")).isEqualTo(2);
  }

  /** Submits incompressible events to one key, and adds them to {@code events}. */
  private void submitLargeEvents(List<String> events, int count) {
    for (int index = 0; index < count; index++) {
      events.add(createRandomText(200));
      var _ = submitEvent("hub", events.getLast());
    }
  }

  private void assertLogsWereCompacted() {
    for (SimulatedNode node : cluster.getNodes()) {
      PartitionStatus status = node.getStatus().getFirst();
      assertThat(status.checkpointIndex()).isGreaterThan(status.lastIndex() / 2);
    }
  }
}
