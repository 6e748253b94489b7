package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Codec;
import dev.dockslip.api.Context;
import dev.dockslip.api.MapState;
import dev.dockslip.api.TerminalException;
import dev.dockslip.api.ValueState;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.journal.EntryCursor;
import dev.dockslip.engine.journal.EntryFormat;
import dev.dockslip.raft.Entry;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** A cluster with an archive and a key that has data in every kind of row. */
abstract class ErasureScenario extends KeySetScenario {
  static final Duration DEADLINE = Duration.ofSeconds(40);
  static final String MARKER = "marker";
  static final String KEY = SplitScenario.findKey(MARKER, 1L << 61, (1L << 62) - 1);
  static final List<String> OTHER_KEYS = createNames("other", 30);
  private static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  private static final ValueState<String> DOCUMENT = ValueState.of("document", String.class);

  ErasureScenario() {
    nodeSettings = nodeSettings.withMaxBacklogBytes(1 << 20);
    setDeadline(DEADLINE);
    eventHandler = ErasureScenario::storeEverywhere;
    services.responder =
        attempt ->
            attempt.request().contains(MARKER)
                ? RecordingServices.UNAVAILABLE
                : RecordingServices.answerWithIndex(attempt);
  }

  final void setDeadline(Duration deadline) {
    nodeSettings = nodeSettings.withErasureDeadline(deadline);
    archive = requireNonNull(archive).withErasureDeadline(deadline);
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

  void fillKey() {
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

  CompletableFuture<Outcome> resendEvent() {
    return client.submitEvent(Submission.of(ITEMS, KEY, MARKER), MARKER, Duration.ofSeconds(10));
  }

  void eraseKey() {
    awaitResult(client.getAdmin().eraseKey(ITEMS.name(), KEY));
  }

  void eraseKeys(List<String> keys) {
    keys.stream()
        .map(key -> client.getAdmin().eraseKey(ITEMS.name(), key))
        .toList()
        .forEach(this::awaitResult);
  }

  /** Starts a timeline by a recovery from copies of all disks. */
  void recoverFromCopies() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.losePower();
      node.replaceStorage(node.getStorage().copyFiles());
    }
    cluster.getNodes().forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(10));
    recoverCluster();
  }

  void assertErasedAgain() {
    assertErased();
    startConsumer();
    assertEmitsOfEach(OTHER_KEYS, "before", "after");
    assertThat(consumer.getEmits(KEY)).isEmpty();
  }

  Instant waitForCutTime() {
    runFor(Duration.ofSeconds(2));
    Instant time = getTrueTime();
    runFor(Duration.ofSeconds(1));
    return time;
  }

  static void assertDropped(Outcome outcome) {
    assertThat(outcome.status()).isEqualTo(Outcome.Status.FAILED);
    assertThat(outcome.error()).contains("erased");
  }

  void assertErased() {
    assertThat(readKey(KEY)).isEqualTo(readKey("never used"));
    assertThat(awaitResult(client.getJournalReader().readJournal(ITEMS.name(), KEY, 10)).records())
        .isEmpty();
    assertThat(awaitResult(client.getAdmin().listDeadLetters(10))).isEmpty();
    OTHER_KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(2));
  }

  void assertBacklogDrains() {
    pollUntil(
        "the backlog is empty",
        () ->
            client.getPlacement().partitions().stream()
                .map(partition -> awaitResult(client.getAdmin().getPartitionStatus(partition.id())))
                .allMatch(status -> status.backlogBytes() == 0 && status.pausedKeyCount() == 0));
  }

  /** Searches every object of the archive, and those of its last timeline also decompressed. */
  List<String> findMarkedObjects() throws IOException {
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
