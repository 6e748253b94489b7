package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.Placement.MemberState;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Shortage;
import dev.dockslip.storage.log.WriteAheadLog;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A node at a disk or memory limit stops growing, and still accepts the remedy. */
class ResourceLimitTest extends SimulatedScenario {
  private static final ValueState<String> TEXT = ValueState.of("text", String.class);
  private static final int VALUE_BYTES = 10_000;
  private static final Request NEW_KEY_EVENT =
      new Request.SubmitEvent(0, "item", "new", "id", new byte[1], 0);

  /** With a long log, only the memory for rows causes checkpoints. */
  private boolean hasLongLog;

  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration configuration = super.createConfiguration();
    return hasLongLog
        ? configuration.withLogSettings(new WriteAheadLog.Settings(1 << 20, 128 << 20, 256 << 10))
        : configuration;
  }

  @Test
  void timersAndMessagesStopAtTheReserveAndResumeWithoutLoss() {
    partitionCount = 3;
    List<String> keys = createNames("key", 12);
    eventHandler =
        (context, event) -> {
          if (event.equals("start")) {
            context.timers().set("0", Duration.ofMillis(500));
          } else {
            context.emit(LOG, event);
          }
        };
    timerHandler =
        (context, timer) -> {
          keys.forEach(key -> context.send(ITEMS, key, timer.name()));
          int number = Integer.parseInt(timer.name());
          if (number < 19) {
            context.timers().set(Integer.toString(number + 1), Duration.ofMillis(500));
          }
        };
    startCluster();

    processEvent("sender", "start");
    runFor(Duration.ofSeconds(2));

    // The leader of partition 0 learns of the shortage only from reports.
    List<SimulatedNode> affectedNodes = findFollowers();
    affectedNodes.forEach(node -> node.setShortage(Shortage.DISK_RESERVE, true));
    runFor(Duration.ofSeconds(2));
    List<List<String>> emits = keys.stream().map(consumer::getEmits).map(List::copyOf).toList();
    runFor(Duration.ofSeconds(20));

    assertThat(keys.stream().map(consumer::getEmits).toList()).isEqualTo(emits);
    connectToLeader().assertRefused(NEW_KEY_EVENT, ErrorCode.OVERLOADED, "runs no handler");
    awaitResult(client.getAdmin().pauseKey("item", "other"));
    assertThat(readKey("other").paused()).isTrue();

    affectedNodes.forEach(node -> node.setShortage(Shortage.DISK_RESERVE, false));
    assertEmitsOfEach(keys, createNames("", 20).toArray(String[]::new));
  }

  @Test
  void learnersWithLowDisksDoNotBlockInput() {
    startCluster();
    List<SimulatedNode> learners = startMoveToNewNodes(cluster.getNodes());
    learners.forEach(node -> node.setDiskSpaceLow(true));
    runFor(Duration.ofSeconds(5));
    assertThat(cluster.findNewestPlacement().getGroup(0).joining()).hasSize(3);

    processEvent("key", "event");
  }

  @Test
  void learnersDoNotOutvoteVotersWithLowDisks() {
    startCluster();
    List<SimulatedNode> followers = findFollowers();
    followers.forEach(node -> node.setDiskSpaceLow(true));
    startMoveToNewNodes(followers).forEach(node -> node.stallDisk(TimeUnit.SECONDS.toNanos(10)));
    runFor(Duration.ofSeconds(5));

    connectToLeader().assertRefused(NEW_KEY_EVENT, ErrorCode.OVERLOADED, "low on disk space");
    // Input resumes once the learners have replaced those voters.
    processEvent("key", "event");
  }

  @Test
  void lowerMemoryForRowsCheckpointsIdleReplicas() {
    hasLongLog = true;
    eventHandler = (context, event) -> context.state(TEXT).set(event);
    startCluster();
    writeValues(100);
    // Followers apply entries after the leader, and are idle only then.
    runFor(Duration.ofSeconds(1));
    assertThat(cluster.getNodes()).allMatch(node -> countStoredValues(node) == 0);

    cluster.getNodes().forEach(node -> node.setMaxRowBytes(20L * VALUE_BYTES));
    runFor(Duration.ofSeconds(1));

    assertThat(cluster.getNodes()).extracting(this::countStoredValues).containsOnly(100L);
  }

  @Test
  void replicasThatANodeGainsShareItsMemoryForRows() {
    hasLongLog = true;
    foundingNodeCount = 12;
    partitionCount = 12;
    limitDirtyBytes(240L * VALUE_BYTES);
    eventHandler = (context, event) -> context.state(TEXT).set(event);
    startCluster();
    for (int nodeId = 4; nodeId <= 12; nodeId++) {
      int drainedId = nodeId;
      awaitResult(client.getClusterAdmin().setMemberState(drainedId, MemberState.DRAINING));
      waitUntil(
          "the node is drained",
          () -> cluster.findNewestPlacement().listGroups(drainedId).isEmpty());
    }

    SimulatedNode founder = cluster.getNodes().getFirst();
    List<String> keys =
        createNames("key", 2000).stream()
            .filter(key -> client.getPlacement().findPartition(key).id() == 0)
            .limit(60)
            .toList();

    // The replica has 1/12 of the memory, and half of that is for rows that are being written.
    for (int index = 0; index < keys.size(); index++) {
      processEvent(keys.get(index), createRandomText(VALUE_BYTES));
      runFor(Duration.ofMillis(200));
      assertThat(index + 1 - countStoredValues(founder)).isLessThanOrEqualTo(10);
    }
    assertThat(countStoredValues(founder)).isPositive();
  }

  @Test
  void callsWaitWhileTheirResultsHaveNoRoomInMemory() {
    hasLongLog = true;
    startsConsumer = false;
    limitDirtyBytes(40L * VALUE_BYTES);
    byte[] response = createRandomText(VALUE_BYTES).getBytes(UTF_8);
    services.responder = _ -> new AttemptResult.Definite(0, response);
    services.latency = Duration.ofMillis(100);
    textPolicy = textPolicy.withMaxConcurrency(4);
    eventHandler =
        (context, event) ->
            createNames("call", 400).forEach(name -> context.callAsync(name, TEXTS, event));
    startCluster();
    cluster.getNodes().forEach(node -> node.stallStateStore(TimeUnit.SECONDS.toNanos(20)));

    var _ = submitEvent("key", "event");
    runFor(Duration.ofSeconds(15));

    assertThat(services.getCallIds().size()).isLessThan(100);
    startConsumer();
    waitUntil("all results are handled", () -> consumer.getEmits("key").size() == 400);
  }

  @Test
  void nodeWithoutDiskReserveInstallsNoSnapshotUntilItHasSpace() {
    eventHandler = (context, event) -> context.state(TEXT).set(event);
    startCluster();
    writeValues(300);
    SimulatedNode follower = findFollowers().getLast();
    follower.replaceStorage(NodeStorage.createEmpty(simulator));
    follower.setShortage(Shortage.DISK_RESERVE, true);
    follower.start();

    runFor(Duration.ofSeconds(20));
    assertThat(countStoredValues(follower)).isZero();
    processEvent("key", "event");

    follower.setShortage(Shortage.DISK_RESERVE, false);
    waitUntilReady();
    assertThat(countStoredValues(follower)).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"emit, false", "emit, true", "call, true", "reject, true"})
  void backlogOfOneKeyDoesNotBlockAnother(String effect, boolean failsOver) {
    var _ = fillBacklogWithOneKey(effect);
    if (failsOver) {
      failOver();
    }

    var outcome = submitEvent("quiet", "event");
    runFor(Duration.ofSeconds(10));

    assertThat(outcome.isDone()).as("the input of another key is processed").isTrue();
    connectToLeader()
        .assertRefused(
            new Request.SubmitEvent(0, ITEMS.name(), "noisy", "id", new byte[1], 0),
            ErrorCode.OVERLOADED,
            "its quota is");
    assertThat(readPartitionStatus().inputRefusal()).contains("item/noisy");
  }

  @Test
  void keysThatFillTheBacklogInTurnStopAtTheQuota() {
    var _ = fillBacklogWithOneKey("emit");
    for (String key : createNames("noisy", 10)) {
      var _ = submitLargeEvents(key);
    }

    // The last event that is admitted can exceed the quota by its own emit.
    assertThat(readPartitionStatus().backlogBytes()).isBetween(64L << 10, (64L << 10) + 1_100);
    connectToLeader().assertRefused(NEW_KEY_EVENT, ErrorCode.OVERLOADED, "its quota is");
    startConsumer();
    pollUntil("the backlog has drained", () -> readPartitionStatus().backlogBytes() == 0);
  }

  @Test
  @ExpectedFailure(bugs = "K7", message = "the input of another key is processed")
  void backlogOfOneKeyDoesNotBlockAnotherKeyOfItsProducer() {
    var outcome =
        fillBacklogWithOneKey("emit")
            .trySubmit(Submission.of(ITEMS, "quiet", "event"))
            .orElseThrow();
    runFor(Duration.ofSeconds(10));

    assertThat(outcome.isDone()).as("the input of another key is processed").isTrue();
  }

  @Test
  @ExpectedFailure(bugs = "K7", message = "the input of another key is processed")
  void timersOfOneKeyDoNotBlockAnother() {
    timerHandler =
        (context, timer) -> {
          context.emit(LOG, "x".repeat(1_000));
          context.timers().set(timer.name(), Duration.ofMillis(50));
        };
    var _ = fillBacklogWithOneKey("emit");
    eventHandler = (context, _) -> context.timers().set("periodic", Duration.ofMillis(50));
    processEvent("periodic", "event");
    runFor(Duration.ofSeconds(10));

    var outcome = submitEvent("quiet", "event");
    runFor(Duration.ofSeconds(10));

    assertThat(outcome.isDone()).as("the input of another key is processed").isTrue();
  }

  private Producer fillBacklogWithOneKey(String effect) {
    limitBacklog(64 << 10);
    startsConsumer = false;
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    eventHandler =
        (context, event) -> {
          switch (context.key().startsWith("noisy") ? effect : "") {
            case "emit" -> context.emit(LOG, event);
            case "call" -> context.callAsync("hold", PAYMENTS, event);
            case "reject" -> throw new TerminalException("rejected");
            default -> {}
          }
        };
    startCluster();

    Producer noisyProducer = submitLargeEvents("noisy");
    assertThat(readPartitionStatus().backlogBytes()).isBetween(48L << 10, 56L << 10);
    return noisyProducer;
  }

  private Producer submitLargeEvents(String key) {
    Producer keyProducer = openProducer(ProducerSettings.anonymous());
    for (int count = 0; count < 100; count++) {
      var _ = keyProducer.trySubmit(Submission.of(ITEMS, key, createRandomText(1_000)));
      runFor(Duration.ofMillis(50));
    }
    return keyProducer;
  }

  /** Drains {@code sources} to as many new nodes, and returns those once all are learners. */
  private List<SimulatedNode> startMoveToNewNodes(List<SimulatedNode> sources) {
    List<SimulatedNode> receivers =
        sources.stream()
            .map(source -> source.getId() + foundingNodeCount)
            .map(id -> cluster.startReplacement(id, "node" + id))
            .toList();
    // A node without space receives no replica, so one move later replaces all sources.
    receivers.forEach(node -> node.setDiskSpaceLow(true));
    runFor(Duration.ofSeconds(5));
    for (SimulatedNode source : sources) {
      awaitResult(client.getClusterAdmin().setMemberState(source.getId(), MemberState.DRAINING));
    }
    receivers.forEach(node -> node.setDiskSpaceLow(false));
    waitUntil(
        "the move starts",
        () -> cluster.findNewestPlacement().getGroup(0).joining().size() == sources.size());
    return receivers;
  }

  private void writeValues(int count) {
    createNames("key", count).forEach(key -> processEvent(key, createRandomText(VALUE_BYTES)));
  }

  /** Counts the checkpointed values that have at least {@link #VALUE_BYTES}. */
  private long countStoredValues(SimulatedNode node) {
    long count = 0;
    for (int partition = 0; partition < partitionCount; partition++) {
      try (var store = node.getStorage().stateStore().openPartition(partition)) {
        count +=
            store.listPointKeys(0, Integer.MAX_VALUE).stream()
                .filter(key -> store.get(key).length >= VALUE_BYTES)
                .count();
      }
    }
    return count;
  }

  private void limitDirtyBytes(long byteCount) {
    nodeSettings =
        new NodeSettings(
            byteCount,
            nodeSettings.maxQueuedInputBytes(),
            nodeSettings.maxBufferBytes(),
            nodeSettings.maxBacklogBytes(),
            nodeSettings.timerGracePeriod(),
            nodeSettings.handlerTimeout(),
            nodeSettings.limits());
  }
}
