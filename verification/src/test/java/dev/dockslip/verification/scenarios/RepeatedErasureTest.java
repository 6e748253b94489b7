package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Context;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.archive.restore.PartitionPlan;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore repeats the erasures that its cut lacks and no other, on the data of the cut alone. */
final class RepeatedErasureTest extends ErasureScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(12);

  @Test
  void newInputsOfManyErasedKeysSurviveAndNoEntryExceedsItsLimit() {
    EngineLimits limits = nodeSettings.limits();
    nodeSettings =
        nodeSettings.withLimits(
            new EngineLimits(
                limits.fullEntryBytes(),
                /* maxEntryBytes= */ 16 << 10,
                limits.maxUncommittedEntryCount(),
                limits.maxRoundStepCount(),
                limits.maxDetachedRunCount(),
                limits.pageRowCount(),
                limits.maxBlockBytes(),
                limits.maxDetailBytes(),
                limits.maxCallWindowCount(),
                limits.maxUndeliveredBytesPerKey()));
    eventHandler = KeySetScenario::countOrDelete;
    partitionCount = 1;
    List<String> keys = createNames("key", 300);
    startCluster();
    processEvents(keys, "old");
    Instant cutTime = waitForCutTime();
    for (int index = 0; index < keys.size(); index += 20) {
      eraseKeys(keys.subList(index, index + 20));
    }
    runFor(UPLOAD_DURATION);

    restoreState(cutTime);

    assertThat(countKeys(ALL_ITEMS)).isZero();
    processEvents(keys, "new");
    runFor(Duration.ofSeconds(5));
    keys.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(1));
  }

  @Test
  void messageThatPrecededAnErasureDoesNotCreateTheKeyAgain() throws IOException {
    eventHandler = (context, _) -> context.timers().set("reminder", Duration.ofSeconds(5));
    timerHandler = (context, _) -> context.send(ITEMS, KEY, MARKER);
    startCluster();
    processEvent("sender", "set timer");
    eventHandler = SimulatedScenario::countAndEmit;
    Instant cutTime = waitForCutTime();
    pollUntil("the message arrives", () -> readCount(KEY) == 1);
    eraseKey();
    runFor(UPLOAD_DURATION);

    restoreState(cutTime);
    runFor(Duration.ofSeconds(10));

    assertThat(readKey("sender").timers()).isEmpty();
    assertThat(readCount(KEY)).as("count of the erased key").isZero();
    eventHandler = RepeatedErasureTest::sendOrCount;
    processEvent("sender", MARKER);
    pollUntil("a new message creates the key", () -> readCount(KEY) == 1);
  }

  @Test
  @ExpectedFailure(bugs = "J8", message = "count of the erased key.*expected: 0.*but was: 1")
  void messageWithOtherContentFromTheSameFiringDoesNotCreateTheKeyAgain() {
    eventHandler = (context, _) -> context.timers().set("reminder", Duration.ofSeconds(5));
    timerHandler = (context, _) -> context.send(ITEMS, KEY, context.now().toString());
    startCluster();
    processEvent("sender", "set timer");
    eventHandler = SimulatedScenario::countAndEmit;
    Instant cutTime = waitForCutTime();
    pollUntil("the message arrives", () -> readCount(KEY) == 1);
    eraseKey();
    runFor(UPLOAD_DURATION);

    restoreState(cutTime);
    runFor(Duration.ofSeconds(10));

    assertThat(readCount(KEY)).as("count of the erased key").isZero();
  }

  @Test
  void onlyALostCallAfterTheErasurePausesTheKey() throws IOException {
    String recreatedKey = "created again";
    services.responder = RecordingServices::answerWithIndex;
    startCluster();
    Instant cutTime = waitForCutTime();
    processEvents(List.of(KEY, recreatedKey), "call");
    List<String> erasedCallIds = List.copyOf(services.getCallIds());
    eraseKeys(List.of(KEY, recreatedKey));
    processEvent(recreatedKey, "call");
    runFor(UPLOAD_DURATION);
    long firstTimelineId = getArchive().findLastTimelineId();

    restoreState(cutTime);

    assertThat(awaitResult(client.getAdmin().listPausedKeys(10)))
        .singleElement()
        .matches(pause -> pause.key().equals(recreatedKey))
        .matches(pause -> erasedCallIds.stream().noneMatch(pause.error()::contains));
    runFor(UPLOAD_DURATION);
    getArchive().deleteObjects(getArchive().listObjectsBefore(firstTimelineId + 1));
    assertThat(findMarkedObjects()).isEmpty();
  }

  @Test
  void newTimelineNeverHasShowsOrSendsTheKeysData() throws IOException {
    startCluster();
    fillKey();
    Instant cutTime = waitForCutTime();
    eraseKey();
    runFor(UPLOAD_DURATION);
    int attemptCount = services.getAttempts().size();
    long firstTimelineId = getArchive().findLastTimelineId();

    restoreState(cutTime);

    assertThat(awaitResult(resendEvent()).reply()).isNull();
    assertDropped(
        awaitResult(
            client.submitEvent(
                Submission.of(ITEMS, KEY, MARKER + " call"), MARKER + 9, Duration.ZERO)));
    assertErasedAgain();
    assertBacklogDrains();
    assertThat(services.getAttempts()).hasSize(attemptCount);
    runFor(UPLOAD_DURATION);
    getArchive().deleteObjects(getArchive().listObjectsBefore(firstTimelineId + 1));
    assertThat(findMarkedObjects()).isEmpty();
  }

  @Test
  void childThatIsNotActiveAtTheCutErasesTheKeyBeforeItServes() throws IOException {
    startCluster();
    fillKey();
    Instant cutTime = waitForCutTime();
    startSplit(1L << 61);
    runFor(UPLOAD_DURATION);
    Instant splitEndTime = getTrueTime();
    eraseKey();
    runFor(UPLOAD_DURATION);
    while (!hasInactiveChild(cutTime)) {
      cutTime = cutTime.plusMillis(1);
      assertThat(cutTime).isBefore(splitEndTime);
    }
    long firstTimelineId = getArchive().findLastTimelineId();

    restoreState(cutTime);

    assertErasedAgain();
    assertBacklogDrains();
    runFor(UPLOAD_DURATION);
    getArchive().deleteObjects(getArchive().listObjectsBefore(firstTimelineId + 1));
    assertThat(findMarkedObjects()).isNotEmpty();
    assertThat(
            ArchiveVerifier.verifyArchive(getArchive(), getTrueTime(), Runnable::run, Runnable::run)
                .problems())
        .isNotEmpty()
        .allMatch(problem -> problem.contains("misses erasure.deadline"));
  }

  /**
   * The recovery's timeline archives the erasure's entry again, and the first ledger may expire.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasureBeforeTheCutIsNotRepeatedAfterARecovery(boolean hasItemExpired) throws IOException {
    setDeadline(Duration.ofDays(30));
    partitionCount = 1;
    startCluster();
    processEvent(KEY, "first life");
    eraseKey();
    processEvent(KEY, "second life");
    Instant cutTime = waitForCutTime();
    runFor(UPLOAD_DURATION);
    List<String> firstItemNames = listLastLedger();
    recoverFromCopies();
    runFor(UPLOAD_DURATION);
    assertThat(listLastLedger()).hasSize(1).isNotEqualTo(firstItemNames);
    if (hasItemExpired) {
      getArchive().deleteObjects(firstItemNames);
    }

    restoreState(cutTime);

    assertThat(readCount(KEY)).isEqualTo(1);
  }

  /** Two timelines finish one request, which has waited for a call at their common point. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inheritedRequestIsOneErasure(boolean isRecovery) throws IOException {
    Instant pendingTime = startErasureThatWaitsForACall();
    var copies = cluster.getNodes().stream().map(node -> node.getStorage().copyFiles()).toList();
    eraseKey();
    processEvent(KEY, "second life");
    runFor(UPLOAD_DURATION);
    long firstTimelineId = getArchive().findLastTimelineId();
    if (isRecovery) {
      for (SimulatedNode node : cluster.getNodes()) {
        node.losePower();
        node.replaceStorage(copies.get(cluster.getNodes().indexOf(node)));
      }
      cluster.getNodes().forEach(SimulatedNode::start);
      runFor(Duration.ofSeconds(10));
      applyRecovery(createOperator().ignoreArchive());
    } else {
      restoreState(pendingTime);
      processEvents(List.of(KEY), "new input");
    }
    runFor(Duration.ofMinutes(2));
    assertThat(readCount(KEY)).isEqualTo(isRecovery ? 0 : 1);

    restoreCluster(new RestoreTarget(null, firstTimelineId, null), /* nodeCount= */ 3);

    assertThat(readCount(KEY)).isEqualTo(1);
  }

  @Test
  void requestThatOnlyARestoreFinishesIsArchived() throws IOException {
    Instant beforeTime = startErasureThatWaitsForACall().minusSeconds(3);
    long firstTimelineId = getArchive().findLastTimelineId();
    restoreState(null);
    assertThat(processEvent(KEY, "new input").status()).isEqualTo(Outcome.Status.PROCESSED);
    runFor(UPLOAD_DURATION);
    assertThat(readCount(KEY)).isEqualTo(1);

    restoreCluster(new RestoreTarget(null, firstTimelineId, beforeTime), /* nodeCount= */ 3);

    assertThat(readKey(KEY)).isEqualTo(readKey("never used"));
  }

  @Test
  void erasureThatIsArchivedAfterThePlanReachesNoNode() throws IOException {
    Instant cutTime = eraseKeyAfterACut();
    Map<String, byte[]> lateObjects = new HashMap<>();
    listLastLedger().forEach(name -> lateObjects.put(name, store.getObjects().remove(name)));
    RestorePlan plan = savePlan(new RestoreTarget(null, null, cutTime));

    for (SimulatedNode node : cluster.getNodes()) {
      node.restoreStorage(plan.timelineId());
      store.getObjects().putAll(lateObjects);
    }

    startRestoredNodes();
    for (int count = 0; count < 3; count++) {
      assertThat(readCount(KEY)).isEqualTo(1);
      SimulatedNode leader = cluster.findLeader(0).orElseThrow();
      leader.losePower();
      runFor(Duration.ofSeconds(5));
      leader.start();
      waitUntilReady();
    }
  }

  @Test
  void nodeIsNotRestoredWithoutAPlannedErasure() throws IOException {
    RestorePlan plan = savePlan(new RestoreTarget(null, null, eraseKeyAfterACut()));
    getArchive().deleteObjects(listLastLedger());

    assertThatThrownBy(() -> cluster.getNodes().getFirst().restoreStorage(plan.timelineId()))
        .hasMessageContaining("the erasures of partition 0 differ from those of plan");
  }

  private static void sendOrCount(Context context, String event) {
    if (context.key().equals(KEY)) {
      countAndEmit(context, event);
    } else {
      context.send(ITEMS, KEY, event);
    }
  }

  /** Returns the time of that cut. The cluster is then lost. */
  private Instant eraseKeyAfterACut() {
    partitionCount = 1;
    startCluster();
    processEvent(KEY, MARKER);
    Instant cutTime = waitForCutTime();
    eraseKey();
    runFor(UPLOAD_DURATION);
    destroyCluster(/* nodeCount= */ 3);
    return cutTime;
  }

  /** Returns an archived time at which the request is unfinished. */
  private Instant startErasureThatWaitsForACall() {
    partitionCount = 1;
    services.responder = _ -> null;
    startCluster();
    producer = openProducer(ProducerSettings.named("first"));
    processEvent(KEY, MARKER + " async");
    var _ = waitForCutTime();
    CompletableFuture<Void> erasure = client.getAdmin().eraseKey(ITEMS.name(), KEY);
    Instant pendingTime = waitForCutTime();
    runFor(Duration.ofSeconds(1));
    assertThat(erasure).isNotDone();
    return pendingTime;
  }

  private List<String> listLastLedger() throws IOException {
    ArchiveStream stream = getArchive().listStreams(getArchive().findLastTimelineId()).getFirst();
    return stream.getErasures().listItems().stream().map(ErasureLedger.Item::name).toList();
  }

  private boolean hasInactiveChild(Instant time) throws IOException {
    List<PartitionPlan> partitions =
        RestorePlanner.previewPlan(getArchive(), new RestoreTarget(null, null, time)).partitions();
    return partitions.size() > partitionCount
        && !partitions.getLast().point().summary().getImportProgress().isActive();
  }
}
