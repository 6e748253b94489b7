package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.archive.upload.UploadSettings;
import dev.dockslip.client.LossReport;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The archive's call records, and the pauses that a restore derives from them. */
class LostCallTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(3);
  private static final Duration TIMEOUT = UploadSettings.DEFAULT.callRecordTimeout();

  LostCallTest() {
    eventHandler =
        (context, event) -> {
          if (event.equals("hold")) {
            var _ = context.call("hold", PAYMENTS, event);
          } else if (event.equals("text")) {
            context.callAsync("text", TEXTS, event);
          }
          countAndEmit(context, event);
        };
  }

  @Test
  void restorePausesOnlyTheKeysOfLostCallsAndNamesThem() throws IOException {
    startArchivedCluster();
    processEvent("kept", "hold");
    processEvent("existing", "event");
    RestoreTarget target = markRestorePoint();
    processEvent("existing", "hold");
    processEvent("new", "text");
    processEvent("quiet", "event");
    runFor(UPLOAD_DURATION);
    List<String> callIds = List.copyOf(services.getCallIds());

    restoreCluster(target, 3);

    assertThat(listPausedKeys()).containsExactlyInAnyOrder("existing", "new");
    assertThat(readKey("existing").error())
        .contains("call 'hold' to service 'payments' with id " + callIds.get(1));
    assertThat(readKey("new").error()).contains(callIds.get(2));
    assertThat(awaitResult(client.getAdmin().listFailedKeys(10))).isEmpty();
    LossReport report = awaitResult(client.getAdmin().getLossReport());
    assertThat(awaitResult(client.getAdmin().listUnsearchedPartitions(report))).isEmpty();
  }

  @Test
  void resentEventWaitsForTheOperatorAlsoAfterASecondRestore() throws IOException {
    loseHoldOf("key");
    restoreCluster(RestoreTarget.LATEST, 3);
    runFor(UPLOAD_DURATION);
    restoreCluster(RestoreTarget.LATEST, 3);
    enableCalls();
    producer = openProducer(ProducerSettings.anonymous());
    var result = submitEvent("key", "hold");
    runFor(Duration.ofSeconds(10));
    assertThat(services.getCallIds()).hasSize(1);

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    awaitResult(result);
    assertThat(readCount("key")).isEqualTo(1);
    assertThat(listPausedKeys()).isEmpty();
  }

  @Test
  @ExpectedFailure(bugs = "N4", message = "ids of the hold.*Expected size: 1 but was: 2")
  void holdDuringAnOutageOfTheStoreIsNotRepeated() throws IOException {
    startArchivedCluster();
    store.setAvailable(false);
    processEvent("key", "hold");
    restoreCluster(RestoreTarget.LATEST, 3);
    enableCalls();
    producer = openProducer(ProducerSettings.anonymous());

    var _ = submitEvent("key", "hold");
    runFor(Duration.ofSeconds(10));

    assertThat(services.getCallIds()).as("ids of the hold").hasSize(1);
  }

  @Test
  void overdueTimerDoesNotRepeatItsCall() throws IOException {
    eventHandler = (context, _) -> context.timers().set("due", Duration.ofSeconds(10));
    timerHandler = (context, _) -> context.callAsync("text", TEXTS, "reminder");
    startArchivedCluster();
    processEvent("key", "event");
    RestoreTarget target = markRestorePoint();
    waitUntil("the text is sent", () -> !services.getAttempts().isEmpty());

    restoreCluster(target, 3);
    enableCalls();
    runFor(Duration.ofSeconds(10));

    assertThat(services.getCallIds()).hasSize(1);
    assertThat(readKey("key").timers()).hasSize(1);
  }

  @Test
  void keysOfManyPagesArePausedBeforeAnyRuns() throws IOException {
    startArchivedCluster();
    RestoreTarget target = markRestorePoint();
    List<String> keys = createNames("key", 3 * nodeSettings.limits().pageRowCount());
    processEvents(keys, "text");
    for (int count = 0; count < 10; count++) {
      processEvent(keys.getFirst(), "text");
    }
    waitUntil("the texts are sent", () -> services.getCallIds().size() == keys.size() + 10);

    restoreCluster(target, 3);

    assertThat(listPausedKeys()).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(readKey(keys.getFirst()).error()).contains("and later ones");
  }

  @Test
  void callThatIsOpenAtTheCutPausesNoKeyAlthoughANewLeaderRecordsIt() throws IOException {
    startArchivedCluster();
    restoreCluster(RestoreTarget.LATEST, 3);
    producer = openProducer(ProducerSettings.anonymous());
    var _ = submitEvent("key", "hold");
    runFor(UPLOAD_DURATION);
    processEvent("other", "event");
    RestoreTarget target = markRestorePoint();
    findLeader().losePower();
    runFor(Duration.ofSeconds(10));

    restoreCluster(target, 3);

    assertThat(readKey("key").openCallIds()).hasSize(1);
    assertThat(listPausedKeys()).isEmpty();
  }

  @Test
  void callsOfALaterTimelineAreLostToo() throws IOException {
    startArchivedCluster();
    RestoreTarget target = markRestorePoint();
    restoreCluster(RestoreTarget.LATEST, 3);
    enableCalls();
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("key", "hold");

    restoreCluster(target, 3);

    assertThat(listPausedKeys()).containsExactly("key");
  }

  @Test
  void callsOfThePredecessorAreLostIfARecoveredTimelineHasNotCaughtUp() throws IOException {
    startArchivedCluster();
    processEvent("key", "hold");
    runFor(UPLOAD_DURATION);
    emptyDisks(findFollowers());
    recoverCluster();
    destroyCluster(3);
    long timelineId = getArchive().findLastTimelineId();
    ArchiveStream stream = getArchive().findLastStream(timelineId, 0);
    stream.listAllSegments().stream()
        .filter(range -> range.lastIndex() > 0)
        .forEach(range -> store.getObjects().remove(stream.getSegmentName(range)));

    restoreCluster(new RestoreTarget(null, timelineId, null), 3);

    assertThat(readCount("key")).isZero();
    assertThat(listPausedKeys()).containsExactly("key");
  }

  @Test
  void restoreToAnEarlierTimePausesTheKeyOfAnArchivedIntent() throws IOException {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    startArchivedCluster();
    RestoreTarget target = markRestorePoint();
    processEvent("key", "hold");

    restoreCluster(target, 3);

    assertThat(listPausedKeys()).containsExactly("key");
  }

  @Test
  void errorOutlastsTheResolutionOfAnotherCall() throws IOException {
    services.responder = _ -> RecordingServices.UNAVAILABLE;
    startArchivedCluster();
    processEvent("key", "text");
    runFor(Duration.ofSeconds(1));
    processEvent("other", "event");
    RestoreTarget target = markRestorePoint();
    processEvent("key", "text");
    runFor(UPLOAD_DURATION);
    List<String> callIds = List.copyOf(services.getCallIds());
    restoreCluster(target, 3);

    awaitResult(client.getAdmin().stopCall(ITEMS.name(), "key", callIds.getFirst()));
    awaitResult(
        client.getAdmin().resolveCall(ITEMS.name(), "key", callIds.getFirst(), new byte[0]));

    assertThat(listPausedKeys()).containsExactly("key");
    assertThat(readKey("key").error()).contains(callIds.getLast());
  }

  @Test
  void everyCallIsStoredBeforeItIsSentAlthoughRequestsFail() {
    services.responder =
        attempt -> {
          assertThat(isStored(attempt.callId())).isTrue();
          return RecordingServices.answerWithIndex(attempt);
        };
    startArchivedCluster();
    for (String key : createNames("key", 10)) {
      store.setUnavailablePrefix(getCallDirectory());
      var result = submitEvent(key, "hold");
      runFor(TIMEOUT.dividedBy(4));
      store.setAvailable(true);
      awaitResult(result);
    }
    assertThat(services.getCallIds()).hasSize(10);
  }

  @Test
  void onlyTheFirstCallOfAnOutageWaitsForTheTimeout() {
    startArchivedCluster();
    store.setAvailable(false);
    assertThat(measureHold()).isBetween(TIMEOUT, TIMEOUT.multipliedBy(2));
    assertThat(measureHold()).isLessThan(TIMEOUT);

    store.setAvailable(true);
    processEvent("key", "hold");
    runFor(UPLOAD_DURATION);
    assertThat(services.getCallIds()).allMatch(this::isStored);
    store.setAvailable(false);
    assertThat(measureHold()).isGreaterThanOrEqualTo(TIMEOUT);
  }

  @Test
  void callsShareRequestsAndObjects() {
    startArchivedCluster();
    long startCount = countWrites();
    processEvents(createNames("key", 200), "hold");
    assertThat(countWrites() - startCount).isLessThan(50);

    int objectCount = listCallObjects().size();
    for (int count = 0; count < 20; count++) {
      processEvent("key", "hold");
    }
    assertThat(listCallObjects()).hasSizeLessThanOrEqualTo(objectCount + 1);
  }

  @Test
  void timeoutOfZeroWritesNoRecord() {
    UploadSettings defaults = UploadSettings.DEFAULT;
    archive =
        new SimulatedArchive(
            store,
            new UploadSettings(
                defaults.uploadInterval(),
                defaults.maxBacklogBytes(),
                defaults.objectBytes(),
                /* erasureDeadline= */ null,
                Duration.ZERO));
    startArchivedCluster();
    processEvent("key", "hold");
    assertThat(listCallObjects()).isEmpty();
  }

  @Test
  void nodesFollowThePlanAlthoughTheRecordsAreGone() throws IOException {
    loseHoldOf("key");
    destroyCluster(3);
    RestorePlan plan = savePlan(RestoreTarget.LATEST);
    listCallObjects().forEach(store.getObjects()::remove);

    for (SimulatedNode node : cluster.getNodes()) {
      node.restoreStorage(plan.timelineId());
    }
    startRestoredNodes();

    assertThat(listPausedKeys()).containsExactly("key");
  }

  @Test
  void damagedObjectIsNamed() throws IOException {
    loseHoldOf("key");
    destroyCluster(3);
    RestorePlan plan = savePlan(RestoreTarget.LATEST);
    String recordName = listCallObjects().getFirst();
    String chunkName = getArchive().getCallRecords().listChunks().getFirst().name();
    store.getObjects().put(recordName, new byte[1]);
    store.getObjects().put(chunkName, new byte[1]);

    assertThat(String.join("\n", verifyArchive().problems())).contains(recordName, chunkName);
    assertThatThrownBy(() -> cluster.getNodes().getFirst().restoreStorage(plan.timelineId()))
        .hasMessageContaining(chunkName);
  }

  @Test
  void expiryDeletesOnlyTheRecordsThatNoKeptPointLoses() throws IOException {
    loseHoldOf("expired");
    restoreCluster(RestoreTarget.LATEST, 3);
    enableCalls();
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "expired"));
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("expired", "hold");
    runFor(Duration.ofMinutes(1));
    // Their checkpoint ends the points before the hold.
    processLargeEvents("filler", 20);
    RestoreTarget target = markRestorePoint();
    Instant keptTime = getTrueTime().minus(UPLOAD_DURATION);
    processEvent("key", "hold");

    getArchive().deleteObjects(listExpiredObjects(keptTime));

    assertThat(listCallObjects()).hasSize(1);
    assertThat(getArchive().getCallRecords().listChunks()).isEmpty();
    restoreCluster(target, 3);
    assertThat(listPausedKeys()).containsExactly("key");
  }

  @Test
  void expiryKeepsTheRecordsOfAnEarlierPointThatStaysRestorable() throws IOException {
    startArchivedCluster();
    processEvent("other", "event");
    RestoreTarget target = markRestorePoint();
    processEvent("key", "hold");
    runFor(Duration.ofMinutes(1));

    getArchive().deleteObjects(listExpiredObjects(getTrueTime()));

    restoreCluster(target, 3);
    assertThat(listPausedKeys()).containsExactly("key");
  }

  private void startArchivedCluster() {
    startCluster();
    runFor(UPLOAD_DURATION);
  }

  /** Sends a hold while the partition's uploads fail. */
  private void loseHoldOf(String key) {
    startArchivedCluster();
    store.setUnavailablePrefix(getArchive().getPartitionDirectory(0, 0));
    processEvent(key, "hold");
  }

  private RestoreTarget markRestorePoint() {
    runFor(UPLOAD_DURATION);
    RestoreTarget target = new RestoreTarget(null, null, getTrueTime());
    runFor(UPLOAD_DURATION);
    return target;
  }

  private Duration measureHold() {
    Instant startTime = getTrueTime();
    processEvent("key", "hold");
    return Duration.between(startTime, getTrueTime());
  }

  private long countWrites() {
    return simulator.getCounters().getOrDefault("archive.writes", 0L);
  }

  private List<String> listPausedKeys() {
    return awaitResult(client.getAdmin().listPausedKeys(10_000)).stream()
        .map(Response.FailedInvocation::key)
        .toList();
  }

  private String getCallDirectory() {
    return getArchive().getPartitionDirectory(0, 0).replaceFirst("0/$", "calls/");
  }

  private List<String> listCallObjects() {
    return store.getObjects().keySet().stream().filter(name -> name.contains("/calls/")).toList();
  }

  private boolean isStored(String callId) {
    return listCallObjects().stream()
        .anyMatch(name -> new String(store.getObjects().get(name), ISO_8859_1).contains(callId));
  }
}
