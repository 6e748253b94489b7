package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.MapState;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.maintenance.ArchiveExpiry;
import dev.dockslip.archive.maintenance.ArchiveVerifier;
import dev.dockslip.archive.restore.LaterErasures;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.archive.upload.UploadSettings;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Entry;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An erased key leaves no row, no emit and no archived byte, and no other key loses anything. */
final class ErasureTest extends KeySetScenario {
  private static final Duration DEADLINE = Duration.ofSeconds(40);
  private static final String MARKER = "marker";
  private static final String KEY = SplitScenario.findKey(MARKER, 1L << 61, (1L << 62) - 1);
  private static final List<String> OTHER_KEYS = createNames("other", 30);
  private static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  private static final ValueState<String> DOCUMENT = ValueState.of("document", String.class);

  ErasureTest() {
    nodeSettings = nodeSettings.withErasureDeadline(DEADLINE).withMaxBacklogBytes(1 << 20);
    UploadSettings uploads = requireNonNull(archive).settings();
    archive =
        new SimulatedArchive(
            store,
            new UploadSettings(
                uploads.uploadInterval(),
                uploads.maxBacklogBytes(),
                uploads.objectBytes(),
                DEADLINE));
    eventHandler = ErasureTest::storeEverywhere;
    services.responder =
        attempt ->
            attempt.request().contains(MARKER)
                ? RecordingServices.UNAVAILABLE
                : RecordingServices.answerWithIndex(attempt);
  }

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
    getArchive()
        .deleteObjects(
            ArchiveExpiry.listExpiredObjects(
                getArchive(), getTrueTime().minusSeconds(2), Runnable::run, Runnable::run));
    assertThat(findMarkedObjects()).isEmpty();
    assertThat(
            ArchiveVerifier.verifyArchive(getArchive(), getTrueTime(), Runnable::run, Runnable::run)
                .problems())
        .isEmpty();
    startConsumer();
    assertEmitsOfEach(OTHER_KEYS, "before", "after");
    assertThat(consumer.getEmits(KEY)).isEmpty();
    pollUntil(
        "the backlog is empty",
        () ->
            client.getPlacement().partitions().stream()
                .allMatch(
                    partition ->
                        awaitResult(client.getAdmin().getPartitionStatus(partition.id()))
                                .backlogBytes()
                            == 0));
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
    waitForRepeatedErasure();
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
        .writeSegment(getArchive().getStream(timelineId, 0, /* recoveryId= */ 0).readLastSegment());

    assertThat(new LaterErasures(plan, plan.partitions().getFirst(), getArchive()).getKeys())
        .containsExactly(new KeyId(ITEMS.name(), KEY));
  }

  @Test
  void restoreRepeatsTheErasureOfATimelineThatARecoveryHasEnded() {
    startCluster();
    processEvent(KEY, MARKER);
    Instant cutTime = waitForCutTime();
    eraseKey();
    runFor(Duration.ofSeconds(12));
    for (SimulatedNode node : cluster.getNodes()) {
      node.losePower();
      node.replaceStorage(node.getStorage().copyFiles());
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(10));
    recoverCluster();

    restoreState(cutTime);
    waitForRepeatedErasure();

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

  @Test
  void isRefusedWithoutADeadline() {
    nodeSettings = nodeSettings.withErasureDeadline(null);
    startCluster();
    processEvent(KEY, "kept");

    assertThatThrownBy(this::eraseKey).hasMessageContaining("erasure.deadline is missing");

    assertThat(readCount(KEY)).isEqualTo(1);
  }

  private static void storeEverywhere(Context context, String event) {
    countAndEmit(context, event);
    context.reply(event);
    context.state(DOCUMENT).set(event.repeat(100));
    context.state(ENTRIES).put(event, event.repeat(500));
    context.timers().set(event, Duration.ofDays(30), Codec.utf8(), event);
    if (event.contains("async")) {
      context.callAsync("call", TEXTS, event);
    } else if (event.contains("call")) {
      context.call("call", PAYMENTS, event);
    } else if (event.contains("fail")) {
      throw new TerminalException(event);
    }
  }

  private void fillKey() {
    processEvents(OTHER_KEYS, "before");
    producer = openProducer(ProducerSettings.named("retaining").withRetainedReplies());
    awaitResult(resendEvent());
    for (int index = 0; index < 12; index++) {
      processEvent(KEY, MARKER + index + " " + "x".repeat(300));
      processEvent(KEY, MARKER + " fail");
      processEvent(KEY, MARKER + " async");
    }
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), KEY));
    processEvents(OTHER_KEYS, "after");
    for (int index = 0; index < 10; index++) {
      awaitResult(
          client.submitEvent(
              Submission.of(ITEMS, KEY, MARKER + " call"), MARKER + index, Duration.ZERO));
    }
    runFor(Duration.ofSeconds(2));
  }

  private CompletableFuture<Outcome> resendEvent() {
    return client.submitEvent(Submission.of(ITEMS, KEY, MARKER), MARKER, Duration.ofSeconds(10));
  }

  private void eraseKey() {
    awaitResult(client.getAdmin().eraseKey(ITEMS.name(), KEY));
  }

  private void assertErasedAgain() {
    waitForRepeatedErasure();
    assertErased();
    startConsumer();
    assertEmitsOfEach(OTHER_KEYS, "before", "after");
    assertThat(consumer.getEmits(KEY)).isEmpty();
  }

  private Instant waitForCutTime() {
    runFor(Duration.ofSeconds(2));
    Instant time = getTrueTime();
    runFor(Duration.ofSeconds(1));
    return time;
  }

  private void waitForRepeatedErasure() {
    pollUntil(
        "the erasure is repeated",
        () ->
            awaitResult(
                client
                    .getStateReader()
                    .readKey(ITEMS.name(), KEY)
                    .handle((_, failure) -> failure == null)));
  }

  private static void assertDropped(Outcome outcome) {
    assertThat(outcome.status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(outcome.error()).contains("erased");
  }

  private void assertErased() {
    assertThat(readKey(KEY)).isEqualTo(readKey("never used"));
    assertThat(awaitResult(client.getJournalReader().readJournal(ITEMS.name(), KEY, 10)).records())
        .isEmpty();
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10))).isEmpty();
    OTHER_KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(2));
  }

  /** Searches every object of the archive, decompressed. */
  private List<String> findMarkedObjects() throws IOException {
    List<String> found = new ArrayList<>();
    BiConsumer<String, byte[]> search =
        (name, bytes) -> {
          String text = new String(bytes, StandardCharsets.ISO_8859_1);
          int index = text.indexOf(MARKER);
          if (index >= 0) {
            found.add(
                name + ": " + HexFormat.of().formatHex(bytes, Math.max(0, index - 24), index));
          }
        };
    store.getObjects().forEach(search);
    for (ArchiveStream stream : getArchive().listStreams(getArchive().findLastTimelineId())) {
      for (long index : stream.listCheckpointIndexes()) {
        CheckpointManifest manifest = stream.readCheckpoint(index);
        for (int number = 0; number < manifest.chunkCount(); number++) {
          search.accept(stream.getCheckpointName(index), stream.readChunk(manifest, number));
        }
      }
      for (SegmentRange range : stream.listAllSegments()) {
        for (Entry entry : stream.readSegment(range).entries()) {
          if (entry.type() == Entry.Type.COMMAND) {
            for (EntryCursor cursor = EntryFormat.openCursor(entry.payload()); cursor.advance(); ) {
              search.accept(stream.getSegmentName(range), cursor.copyKey());
              search.accept(stream.getSegmentName(range), cursor.copyValue());
            }
          }
        }
      }
    }
    return found;
  }
}
