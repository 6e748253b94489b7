package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.LossReport;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All nodes are destroyed, and the cluster is restored from its archive. */
class ArchiveRestoreTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(3);

  private String senderKey;
  private String receiverKey;

  @Test
  void stateTimersAndEmitsContinueOnAnotherNumberOfNodes() throws IOException {
    partitionCount = 4;
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.timers().set("due", Duration.ofMinutes(1));
        };
    startCluster();
    List<String> keys = createNames("key", 20);
    processLargeEvents("large", 50);
    processEvents(keys, "event");
    runFor(UPLOAD_DURATION);

    RestorePlan plan = restoreCluster(RestoreTarget.LATEST, 5);

    assertThat(plan.partitions()).anyMatch(partition -> partition.checkpointIndex() > 0);
    assertThat(readCount("large")).isEqualTo(50);
    startConsumer();
    assertEmitsOfEach(keys, "event", "timer due");
  }

  @Test
  void restoredClusterIsArchivedAndRestoredAgain() throws IOException {
    startCluster();
    for (int nodeCount : List.of(1, 4, 3)) {
      producer = openProducer(ProducerSettings.anonymous());
      processEvent("key", "event");
      runFor(UPLOAD_DURATION);
      restoreCluster(RestoreTarget.LATEST, nodeCount);
    }
    assertThat(readCount("key")).isEqualTo(3);
    assertThat(getArchive().listTimelineIds()).hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void givenTimeSelectsTheStateAndItsTimeline() throws IOException {
    startCluster();
    List<Instant> times = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      processLargeEvents("key", 1);
      runFor(Duration.ofMillis(200));
      times.add(getTrueTime());
      runFor(Duration.ofMillis(200));
    }
    runFor(UPLOAD_DURATION);

    for (int expectedCount : List.of(29, 1, 17)) {
      RestorePlan plan =
          restoreCluster(new RestoreTarget(null, null, times.get(expectedCount - 1)), 3);
      assertThat(plan.isComplete()).isFalse();
      assertThat(readCount("key")).isEqualTo(expectedCount);
    }
  }

  @Test
  void timeBeforeTheArchiveIsRefused() {
    Instant time = getTrueTime().minusSeconds(60);
    startCluster();
    runFor(UPLOAD_DURATION);
    assertThatThrownBy(() -> restoreCluster(new RestoreTarget(null, null, time), 3))
        .hasMessageContaining("the archive starts at");
  }

  @Test
  void lostIntervalStartsShortlyBeforeTheLastUpload() throws IOException {
    startCluster();
    runFor(UPLOAD_DURATION);
    for (int index = 0; index < 55; index++) {
      processEvent("key", "event");
      runFor(Duration.ofMillis(100));
    }
    Instant disasterTime = getTrueTime();

    RestorePlan plan = restoreCluster(RestoreTarget.LATEST, 3);

    assertThat(plan.getCompleteTime()).isBetween(disasterTime.minusMillis(1_500), disasterTime);
    assertThat(readCount("key")).isBetween(40, 55);
  }

  @Test
  void operatorAcceptsTheIntervalThatTheRestoreReported() throws IOException {
    startCluster();
    processEvent("key", "event");
    runFor(Duration.ofMinutes(5));
    RestorePlan plan = restoreCluster(RestoreTarget.LATEST, 3);
    runFor(UPLOAD_DURATION);
    restoreCluster(RestoreTarget.LATEST, 3);

    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .singleElement()
        .extracting(LossReport.PartitionLoss::lostAfter)
        .isEqualTo(plan.getCompleteTime());
  }

  /** The recovery leaves the two partitions' message positions different, until a resend. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clusterIsRestoredAfterARecoveryThatLostAMessage(boolean losesSender) throws IOException {
    foundingNodeCount = 6;
    startSenderAndReceiver(/* partitionCount= */ 4, /* receiverPartition= */ 3);
    String lostKey = losesSender ? senderKey : receiverKey;
    List<SimulatedNode> lostNodes =
        cluster.getPlacement().findPartition(lostKey).replicas().stream()
            .map(id -> cluster.getNodes().get(id - 1))
            .toList();
    List<NodeStorage> copies =
        lostNodes.stream().map(node -> node.getStorage().copyFiles()).toList();
    store.setAvailable(false);
    processEvent(senderKey, "send");
    runFor(UPLOAD_DURATION);
    for (int index = 0; index < lostNodes.size(); index++) {
      lostNodes.get(index).replaceStorage(copies.get(index));
      lostNodes.get(index).start();
    }
    store.setAvailable(true);
    runFor(Duration.ofSeconds(10));
    recoverCluster();
    enableCalls();
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(receiverKey, "after the recovery");
    runFor(UPLOAD_DURATION);
    List<Integer> expectedCounts = List.of(readCount(senderKey), readCount(receiverKey));
    assertThat(expectedCounts).isEqualTo(losesSender ? List.of(0, 2) : List.of(1, 2));

    restoreCluster(RestoreTarget.LATEST, 3);

    assertThat(List.of(readCount(senderKey), readCount(receiverKey))).isEqualTo(expectedCounts);
  }

  /** K15: the sender's archive has the delivery, and the receiver's lacks the message. */
  @Test
  void messageThatTheReceiverLostIsSentAgain() throws IOException {
    startSenderAndReceiver();
    store.setUnavailablePrefix(getDirectory(receiverKey));
    processEvent(senderKey, "send");
    runFor(UPLOAD_DURATION);
    assertThat(readCount(receiverKey)).isEqualTo(1);

    restoreCluster(RestoreTarget.LATEST, 3);
    runFor(UPLOAD_DURATION);

    assertThat(readCount(senderKey)).isEqualTo(1);
    assertThat(readCount(receiverKey)).isEqualTo(1);
  }

  /** N5: the receiver's archive has the message, and the sender's lacks the firing that sent it. */
  @Test
  void timerThatFiresAgainReachesItsReceiverOnce() throws IOException {
    startSenderAndReceiver();
    processEvent(senderKey, "set timer");
    runFor(UPLOAD_DURATION);
    store.setUnavailablePrefix(getDirectory(senderKey));
    runFor(Duration.ofSeconds(10));
    assertThat(readCount(receiverKey)).isEqualTo(1);

    restoreCluster(RestoreTarget.LATEST, 3);
    runFor(Duration.ofSeconds(10));

    assertThat(readKey(senderKey).timers()).isEmpty();
    assertThat(readCount(receiverKey)).isEqualTo(1);
  }

  /**
   * N4. Only the receiver's partition has uploaded, so its own upload of the intent is not enough.
   */
  @Test
  void resentEventPlacesOneHoldWithArchivedIntents() throws IOException {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    store.setUnavailablePrefix(getDirectory(senderKey));
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));

    restoreCluster(RestoreTarget.LATEST, 3);
    producer = openProducer(ProducerSettings.named("main"));
    assertThat(producer.getResumePosition()).isZero();
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));

    assertThat(readCount(receiverKey)).isEqualTo(1);
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  @ExpectedFailure(bugs = "J2", message = "ids of the hold.*Expected size: 1 but was: 2")
  void resentEventPlacesOneHoldAfterARollbackOfTheStore() throws IOException {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    var earlierObjects = new TreeMap<>(store.getObjects());
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getCallIds()).hasSize(1);
    store.getObjects().clear();
    store.getObjects().putAll(earlierObjects);

    restoreCluster(RestoreTarget.LATEST, 3);
    producer = openProducer(ProducerSettings.named("main"));
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));

    assertThat(services.getCallIds()).as("ids of the hold").hasSize(1);
  }

  @Test
  void resentEventPlacesOneHoldWithoutArchivedIntents() throws IOException {
    startSenderAndReceiver();
    store.setUnavailablePrefix(getDirectory(senderKey));
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));

    restoreCluster(RestoreTarget.LATEST, 3);
    enableCalls();
    producer = openProducer(ProducerSettings.named("main"));
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));

    assertThat(services.getCallIds()).as("ids of the hold").hasSize(1);
    assertThat(readKey(receiverKey).error()).contains(services.getCallIds());
  }

  @Test
  void holdWhoseResultIsLostIsRepeatedWithItsId() throws IOException {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    processEvent(senderKey, "hold");
    waitUntil("the hold is sent", () -> !services.getAttempts().isEmpty());

    restoreCluster(RestoreTarget.LATEST, 3);
    runFor(Duration.ofSeconds(10));

    assertThat(readCount(receiverKey)).isEqualTo(1);
    assertThat(services.getAttempts()).hasSize(2);
    assertThat(services.getCallIds()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, true"})
  void otherCallsWaitForTheOperator(boolean hasArchivedIntents, boolean hasTime)
      throws IOException {
    paymentPolicy = hasArchivedIntents ? paymentPolicy.withArchivedIntents() : paymentPolicy;
    startSenderAndReceiver();
    restoreCluster(new RestoreTarget(null, null, hasTime ? getTrueTime() : null), 3);
    runFor(UPLOAD_DURATION);
    // A second restore at the latest point lifts no suspension.
    assertThat(restoreCluster(RestoreTarget.LATEST, 3).isComplete()).isEqualTo(!hasTime);
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getAttempts()).isEmpty();

    enableCalls();

    waitUntil("the hold is sent", () -> !services.getAttempts().isEmpty());
  }

  @Test
  void oldClusterThatWasOnlyCutOffSendsNoArchivedCallAfterAPlan() throws IOException {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    RestorePlan plan = savePlan(RestoreTarget.LATEST);
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getAttempts()).isEmpty();

    getArchive().deletePlan(plan.timelineId());

    waitUntil("the hold is sent", () -> !services.getAttempts().isEmpty());
  }

  @Test
  void heldCallCanBeStoppedWhileTheStoreIsDown() {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    store.setAvailable(false);
    processEvent(senderKey, "hold");
    runFor(UPLOAD_DURATION);
    String callId = readKey(receiverKey).openCallIds().getFirst();

    awaitResult(client.getAdmin().stopCall(ITEMS.name(), receiverKey, callId));

    store.setAvailable(true);
    runFor(Duration.ofSeconds(10));
    assertThat(services.getAttempts()).isEmpty();
  }

  @Test
  void clusterThatStillUploadsIsNotSuperseded() throws IOException {
    startCluster();
    runFor(UPLOAD_DURATION);
    RestorePlanner planner = new RestorePlanner(getArchive(), getArchive(), RestoreTarget.LATEST);
    RestorePlan plan = planner.createPlan(getTrueTime(), simulator.getRandom());

    assertThatThrownBy(
            () ->
                planner.savePlan(
                    plan, () -> runFor(archive.settings().getMaxSilence()), Runnable::run))
        .hasMessageContaining("is still uploading");
    assertThat(getArchive().listPlanIds()).isEmpty();
  }

  @Test
  void planIsNotAppliedToANodeWhosePartitionsHaveRun() throws IOException {
    startCluster();
    runFor(UPLOAD_DURATION);
    RestorePlan plan = restoreCluster(RestoreTarget.LATEST, 3);
    runFor(UPLOAD_DURATION);

    assertThatThrownBy(() -> findLeader().restoreStorage(plan.timelineId()))
        .hasMessageContaining("has already run");
  }

  @Test
  void twoRestoresOfOnePointReuseNoInvocationId() throws IOException {
    Set<Long> invocationIds = new HashSet<>();
    eventHandler = (context, _) -> invocationIds.add(context.invocationId());
    startCluster();
    runFor(UPLOAD_DURATION);
    RestoreTarget target = new RestoreTarget(null, null, getTrueTime());
    for (int count = 0; count < 3; count++) {
      producer = openProducer(ProducerSettings.anonymous());
      processEvent("key", "event");
      restoreCluster(target, 3);
    }
    assertThat(invocationIds).hasSize(3);
  }

  /** Every partition has a recovery id now, and one has never had an input of the producer. */
  @Test
  void idlePartitionDoesNotRewindAProducerToItsStart() throws IOException {
    partitionCount = 3;
    startCluster();
    for (int position = 1; position <= 300; position++) {
      awaitResult(
          producer
              .trySubmit(Submission.of(ITEMS, "key", "event").withPosition(position))
              .orElseThrow());
      runFor(Duration.ofMillis(100));
    }

    restoreCluster(RestoreTarget.LATEST, 3);

    producer = openProducer(ProducerSettings.named("main"));
    assertThat(producer.getResumePosition()).isBetween(200L, (long) readCount("key"));
  }

  @Test
  void consumerPastTheCutIsToldWhereToResume() throws IOException {
    startsConsumer = true;
    startCluster();
    processEvent("key", "kept");
    runFor(UPLOAD_DURATION);
    store.setAvailable(false);
    processEvent("key", "lost");
    assertEmits("key", "kept", "lost");

    restoreCluster(RestoreTarget.LATEST, 3);

    SimulatedClient process = new SimulatedClient(cluster, CONSUMER_HOST);
    CompletableFuture<?> termination =
        consumer
            .subscribe(
                connectClient(process),
                LOG,
                ConsumerSettings.named(SUBSCRIPTION).withExecutor(process.getProcess()))
            .getTermination();
    assertThatThrownBy(() -> awaitResult(termination)).hasMessageContaining("ends at sequence 1");
  }

  @Test
  void leaderWithoutTheUnarchivedLogContinuesAfterAGap() throws IOException {
    startsConsumer = true;
    startCluster();
    processEvent("key", "before");
    runFor(UPLOAD_DURATION);
    Instant timeInGap = getTrueTime().plusMillis(500);
    store.setUnavailablePrefix(getDirectory("key"));
    processLargeEvents("key", 300);
    for (SimulatedNode node : cluster.getNodes()) {
      node.replaceStorage(NodeStorage.createEmpty(simulator));
      node.start();
      waitUntilReady();
    }
    store.setUnavailablePrefix(null);
    runFor(Duration.ofSeconds(30));

    restoreCluster(RestoreTarget.LATEST, 3);
    assertThat(readCount("key")).isEqualTo(301);
    assertThat(restoreCluster(new RestoreTarget(null, null, timeInGap), 3).getCompleteTime())
        .isBefore(timeInGap.plusSeconds(1));
  }

  /** Each object is damaged in turn. A restore names it, unless it does not need the object. */
  @ParameterizedTest
  @ValueSource(strings = {"is truncated", "is foreign", "is missing"})
  void damagedObjectIsNamed(String problem) throws IOException {
    startCluster();
    processLargeEvents("key", 20);
    for (int index = 0; index < 5; index++) {
      runFor(UPLOAD_DURATION);
      processEvent("key", "event");
    }
    runFor(UPLOAD_DURATION);
    destroyCluster(1);
    long planId = savePlan(RestoreTarget.LATEST).timelineId();
    NavigableMap<String, byte[]> objects = store.getObjects();
    Set<String> namedKinds = new TreeSet<>();

    for (String name : List.copyOf(objects.keySet())) {
      byte[] intact = objects.get(name);
      switch (problem) {
        case "is truncated" -> objects.put(name, Arrays.copyOf(intact, intact.length - 1));
        case "is foreign" ->
            objects.put(
                name,
                objects.get(
                    Objects.requireNonNullElse(objects.higherKey(name), objects.firstKey())));
        default -> objects.remove(name);
      }
      Throwable dryRunFailure =
          catchThrowable(
              () ->
                  RestorePlan.load(getArchive(), planId)
                      .verifyObjects(getArchive(), Runnable::run, Runnable::run));
      try {
        cluster.getNodes().getFirst().restoreStorage(planId);
        assertThat(dryRunFailure).isNull();
      } catch (ArchiveException exception) {
        assertThat(exception)
            .hasMessageContainingAll(name.replaceFirst("-\\p{XDigit}{16}$", ""), problem);
        assertThat(dryRunFailure).hasMessage(exception.getMessage());
        namedKinds.add(name.replaceFirst(".*/(log|checkpoints|rows|plans)/.*", "$1"));
      }
      objects.put(name, intact);
    }

    assertThat(namedKinds).containsExactly("checkpoints", "log", "plans", "rows");
  }

  @Test
  void missingSegmentOrPartitionIsNamedByThePlanner() {
    partitionCount = 2;
    startCluster();
    for (int index = 0; index < 5; index++) {
      processEvent("key", "event");
      runFor(UPLOAD_DURATION);
    }
    destroyCluster(3);
    String directory = getDirectory("key");
    String segment =
        store.getObjects().keySet().stream()
            .filter(name -> name.startsWith(directory) && name.contains("/log/"))
            .toList()
            .get(2);

    store.getObjects().remove(segment);
    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContaining(segment.substring(0, segment.lastIndexOf('-')) + "-* is missing");

    store.getObjects().keySet().removeIf(name -> name.startsWith(directory));
    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContaining(directory + "* is missing");
  }

  /** The sender's loss would move the cut before the hold, which a resend would place again. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lossOfTheNewestSegmentsIsNamedAndRepeatsNoHold(boolean losesSender) throws IOException {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    Set<String> earlierNames = Set.copyOf(store.getObjects().keySet());
    processEvent(senderKey, "hold");
    waitUntil("the hold is sent", () -> !services.getAttempts().isEmpty());
    destroyCluster(3);
    String directory = getDirectory(losesSender ? senderKey : receiverKey);
    store
        .getObjects()
        .keySet()
        .removeIf(name -> name.startsWith(directory) && !earlierNames.contains(name));

    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContainingAll(directory + "* is missing", "/receipts/", "--time");

    restoreCluster(new RestoreTarget(null, null, getTrueTime()), 3);
    producer = openProducer(ProducerSettings.named("main"));
    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void holdWaitsForItsReceipt() {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startSenderAndReceiver();
    store.setUnavailablePrefix(getDirectory(senderKey).replaceFirst("0/$", "receipts/"));

    processEvent(senderKey, "hold");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getAttempts()).isEmpty();

    store.setAvailable(true);
    waitUntil("the hold is sent", () -> !services.getAttempts().isEmpty());
  }

  @Test
  void lossOfTheLastTimelinesObjectIsNamed() throws IOException {
    startCluster();
    runFor(UPLOAD_DURATION);
    String name =
        getArchive().getTimelineName(restoreCluster(RestoreTarget.LATEST, 3).timelineId());
    runFor(UPLOAD_DURATION);
    destroyCluster(3);
    store.getObjects().remove(name);

    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContaining(name + " is missing");
  }

  private void startSenderAndReceiver() {
    startSenderAndReceiver(/* partitionCount= */ 2, /* receiverPartition= */ 1);
  }

  /** The sender, in partition 0, forwards its events to a key that counts them. */
  private void startSenderAndReceiver(int partitionCount, int receiverPartition) {
    this.partitionCount = partitionCount;
    eventHandler =
        (context, event) -> {
          if (event.equals("set timer")) {
            context.timers().set("due", Duration.ofSeconds(5));
          } else if (context.key().equals(senderKey)) {
            context.send(ITEMS, receiverKey, event);
          } else if (event.equals("hold")) {
            var _ = context.call("hold", PAYMENTS, event);
          }
          countAndEmit(context, event);
        };
    timerHandler = (context, _) -> context.send(ITEMS, receiverKey, "from timer");
    startCluster();
    senderKey = findKeyOfPartition(0);
    receiverKey = findKeyOfPartition(receiverPartition);
    runFor(UPLOAD_DURATION);
  }

  private String findKeyOfPartition(int partition) {
    return createNames("key", 100).stream()
        .filter(key -> cluster.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }

  private String getDirectory(String key) {
    return getArchive().getPartitionDirectory(0, cluster.getPlacement().findPartition(key).id());
  }
}
