package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.maintenance.ArchiveExpiry;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.archive.restore.LaterErasures;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erased key leaves no row, no emit and no archived byte, and no other key loses anything. */
final class ErasureTest extends ErasureScenario {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void archiveHasNoMarkerAfterFaultsAndSplits(long seed) throws IOException {
    random = new SplittableRandom(seed);
    startCluster();
    fillKey();
    startSplit(1L << 61);
    runFor(Duration.ofMillis(seed % 2 == 0 ? 3000 : random.nextInt(1500)));
    assertThat(findMarkedObjects()).isNotEmpty();

    scheduleRandomFault();
    scheduleRandomFault();
    eraseKey();

    assertErased();
    assertThat(awaitResult(resendEvent()).status()).isEqualTo(Outcome.Status.PROCESSED);
    assertThat(awaitResult(resendEvent()).reply()).isNull();
    assertThat(listKeys(ALL_ITEMS)).containsExactlyInAnyOrderElementsOf(OTHER_KEYS);
    runFor(DEADLINE.dividedBy(2));
    assertThat(
            ArchiveVerifier.verifyArchive(getArchive(), getTrueTime(), Runnable::run, Runnable::run)
                .problems())
        .isNotEmpty()
        .allMatch(problem -> problem.contains("misses erasure.deadline"));
    runFor(DEADLINE.dividedBy(4));
    expireArchive();
    assertThat(findMarkedObjects()).isEmpty();
    assertThat(
            ArchiveVerifier.verifyArchive(getArchive(), getTrueTime(), Runnable::run, Runnable::run)
                .problems())
        .isEmpty();
    startConsumer();
    assertEmitsOfEach(OTHER_KEYS, "before", "after");
    assertThat(consumer.getEmits(KEY)).isEmpty();
    assertBacklogDrains();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoreToAnEarlierTimeErasesTheKeyAgain(boolean isBeforeSplit) {
    startCluster();
    fillKey();
    runFor(Duration.ofSeconds(2));
    Instant beforeSplit = getTrueTime();
    startSplit(1L << 61);
    runFor(Duration.ofSeconds(5));
    Instant afterSplit = getTrueTime();
    runFor(Duration.ofSeconds(1));
    eraseKey();
    runFor(Duration.ofSeconds(12));

    restoreState(isBeforeSplit ? beforeSplit : afterSplit);

    assertErasedAgain();
  }

  @Test
  void restoreRepeatsTheErasureOfALaterTimelineThatLacksASplit() throws IOException {
    startCluster();
    fillKey();
    runFor(Duration.ofSeconds(2));
    Instant beforeSplit = getTrueTime();
    startSplit(1L << 61);
    runFor(Duration.ofSeconds(10));
    long firstTimelineId = getArchive().findLastTimelineId();
    restoreState(beforeSplit);
    eraseKey();
    runFor(Duration.ofSeconds(12));

    restoreCluster(new RestoreTarget(null, firstTimelineId, null), /* nodeCount= */ 3);

    assertThat(client.getPlacement().findPartition(KEY).origin()).isNotNull();
    assertErasedAgain();
  }

  /** With a split, the cut lacks the child whose log has the later inputs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inputsThatAreResentAfterARestoreDoNotCreateTheKeyAgain(boolean hasSplit) {
    startCluster();
    processEvents(OTHER_KEYS, "before");
    Instant cutTime = waitForCutTime();
    ProducerSettings source = ProducerSettings.named("source");
    producer = openProducer(source);
    processEvent(KEY, MARKER + " processed");
    if (hasSplit) {
      startSplit(1L << 61);
      runFor(Duration.ofSeconds(5));
    }
    processEvents(OTHER_KEYS, "after");
    awaitResult(resendEvent());
    List<String> waitingEvents = List.of(MARKER + " call", MARKER + " waiting", MARKER + " lost");
    for (String event : waitingEvents) {
      var _ = submitEvent(KEY, event);
    }
    runFor(Duration.ofSeconds(1));
    eraseKey();
    processEvent(KEY, "second life");
    runFor(Duration.ofSeconds(12));

    restoreState(cutTime);
    producer = openProducer(source);
    assertDropped(processEvent(KEY, MARKER + " processed"));
    startSplit(Placement.hashKey(KEY));
    runFor(Duration.ofSeconds(5));
    processEvents(OTHER_KEYS, "after");
    assertDropped(awaitResult(resendEvent()));
    assertDropped(awaitResult(resendEvent()));
    waitingEvents.subList(0, 2).forEach(event -> assertDropped(processEvent(KEY, event)));

    assertErased();
    assertThat(listKeys(ALL_ITEMS)).containsExactlyInAnyOrderElementsOf(OTHER_KEYS);
    processEvents(List.of(KEY), "another event at a used position");
    processEvents(List.of(KEY), "second life");
    assertThat(readCount(KEY)).isEqualTo(2);
  }

  @Test
  void restoreFindsAnErasureInAStreamThatIsNotItsTimelinesLast() throws IOException {
    partitionCount = 1;
    startCluster();
    processEvent(KEY, MARKER);
    Instant cutTime = waitForCutTime();
    eraseKey();
    runFor(Duration.ofSeconds(12));
    destroyCluster(/* nodeCount= */ 3);
    RestorePlan plan = savePlan(new RestoreTarget(null, null, cutTime));
    long timelineId = plan.source().id();
    getArchive()
        .getStream(timelineId, 0, /* recoveryId= */ 1)
        .writeSegment(
            getArchive().getStream(timelineId, 0, /* recoveryId= */ 0).readLastSegment(),
            FormatVersions.MAX);

    assertThat(
            new LaterErasures(plan, plan.partitions().getFirst(), getArchive(), Runnable::run)
                .getKeys())
        .containsExactly(new KeyId(ITEMS.name(), KEY));
  }

  @Test
  void restoreRepeatsTheErasureOfATimelineThatARecoveryHasEnded() {
    startCluster();
    processEvent(KEY, MARKER);
    Instant cutTime = waitForCutTime();
    eraseKey();
    runFor(Duration.ofSeconds(12));
    recoverFromCopies();

    restoreState(cutTime);

    assertThat(readKey(KEY)).isEqualTo(readKey("never used"));
  }

  @Test
  void keyThatIsCreatedAgainSurvivesADelayedAttemptAndARestore() {
    partitionCount = 1;
    startCluster();
    processEvent(KEY, "first life");
    Request.EraseKey request = new Request.EraseKey(0, ITEMS.name(), KEY, /* commandId= */ 7);
    RawConnection connection = connectToLeader();
    pollUntil(
        "the key is erased",
        () -> connection.exchangeRequest(request).equals(new Response.Erasure(true)));
    processEvent(KEY, "second life");

    assertThat(connection.exchangeRequest(request)).isEqualTo(new Response.Erasure(true));
    restoreLatestState();

    assertThat(readCount(KEY)).isEqualTo(1);
    startConsumer();
    assertEmits(KEY, "second life");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void keysOwnMessageDoesNotCreateItAgain(long seed) {
    random = new SplittableRandom(seed);
    eventHandler =
        (context, event) -> {
          countOrDelete(context, event);
          context.send(ITEMS, context.key(), event);
        };
    startCluster();
    for (String key : createNames("loop", 8)) {
      processEvent(key, MARKER);
      scheduleRandomFault();
      awaitResult(client.getAdmin().eraseKey(ITEMS.name(), key));
    }
    runFor(Duration.ofSeconds(5));

    assertThat(listKeys(ALL_ITEMS)).isEmpty();
  }

  @Test
  void callInFlightDelaysNoOtherKeysErasure() {
    partitionCount = 1;
    services.responder = _ -> null;
    startCluster();
    processEvent(KEY, MARKER + " async");
    processEvents(OTHER_KEYS, "before");
    waitUntil("the call is in flight", () -> !services.getAttempts().isEmpty());
    CompletableFuture<Void> delayed = client.getAdmin().eraseKey(ITEMS.name(), KEY);
    runFor(Duration.ofMillis(200));

    eraseKeys(OTHER_KEYS);

    assertThat(delayed).isNotDone();
    awaitResult(delayed);
    assertThat(listKeys(ALL_ITEMS)).isEmpty();
  }

  @Test
  void verificationNamesTheErasureWhileACallRecordHasTheKey() throws IOException {
    setDeadline(Duration.ofSeconds(4));
    partitionCount = 1;
    services.responder = RecordingServices::answerWithIndex;
    startCluster();
    processEvent(KEY, "call");
    eraseKey();
    boolean hasOnlyCallRecords = false;

    for (int count = 0; count < 40; count++) {
      processEvent("other", "event");
      runFor(Duration.ofSeconds(3));
      expireArchive();
      List<String> names = findMarkedObjects();
      hasOnlyCallRecords |=
          names.stream().anyMatch(name -> name.contains("/calls/"))
              && names.stream().noneMatch(name -> name.contains("/log/"));
      assertThat(
              ArchiveVerifier.verifyArchive(
                      getArchive(), getTrueTime(), Runnable::run, Runnable::run)
                  .problems()
                  .isEmpty())
          .as("whether the verification passes with %s", names)
          .isEqualTo(names.isEmpty());
    }

    assertThat(hasOnlyCallRecords).isTrue();
    assertThat(findMarkedObjects()).isEmpty();
  }

  @Test
  void timerNameThatManyErasedKeysHaveSharedLeavesTheArchive() throws IOException {
    partitionCount = 1;
    startCluster();
    processEvents(OTHER_KEYS, MARKER);

    eraseKeys(OTHER_KEYS);

    runFor(DEADLINE);
    expireArchive();
    assertThat(findMarkedObjects()).isEmpty();
  }

  @Test
  void delayedPurgeDeletesNoInputOfTheKeysLaterLife() {
    partitionCount = 1;
    eventHandler =
        (_, event) -> {
          throw new IllegalStateException(event);
        };
    startCluster();
    pauseKeyWithWaitingInput();
    Request.PurgeInbox start =
        new Request.PurgeInbox(0, ITEMS.name(), KEY, /* commandId= */ 7, new byte[0]);
    byte[] token = connectToLeader().exchangeRequest(start, Response.Purged.class).nextPageToken();
    eraseKey();
    pauseKeyWithWaitingInput();

    connectToLeader()
        .assertRefused(
            new Request.PurgeInbox(0, ITEMS.name(), KEY, start.commandId(), token),
            ErrorCode.CONFLICT,
            "has interrupted the purge");

    assertThat(readKey(KEY).inboxSize()).isEqualTo(1);
  }

  @Test
  void isRefusedWithoutADeadline() {
    nodeSettings = nodeSettings.withErasureDeadline(null);
    startCluster();
    processEvent(KEY, "kept");

    assertThatThrownBy(this::eraseKey).hasMessageContaining("erasure.deadline is missing");

    assertThat(readCount(KEY)).isEqualTo(1);
  }

  private void expireArchive() throws IOException {
    getArchive()
        .deleteObjects(
            ArchiveExpiry.listExpiredObjects(
                getArchive(), getTrueTime().minusSeconds(2), Runnable::run, Runnable::run));
  }

  private void pauseKeyWithWaitingInput() {
    var _ = submitEvent(KEY, "fails");
    waitUntilPaused(KEY);
    var _ = submitEvent(KEY, "waits");
    pollUntil("the event is accepted", () -> readKey(KEY).inboxSize() == 1);
  }
}
