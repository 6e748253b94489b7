package dev.dockslip.verification.scenarios;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Journals that continue in the archive, and the expiry and verification of its objects. */
class ArchiveRetentionTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(3);

  /** Exceeds the log's retention. */
  private static final int LARGE_EVENT_COUNT = 300;

  @BeforeEach
  void startArchivedCluster() {
    startsConsumer = true;
    startCluster();
    runFor(UPLOAD_DURATION);
  }

  @Test
  void journalContinuesInTheArchiveAndSurvivesItsOutage() {
    processAndUpload("first", "second");
    processLargeEvents("large", LARGE_EVENT_COUNT);
    processAndUpload("third");
    assertThat(listEvents(readJournal())).containsExactly("first", "second", "third");
    assertThat(readJournal().truncated()).isFalse();

    store.setAvailable(false);
    Response.JournalPage localPage = readJournal();
    assertThat(listEvents(localPage)).containsExactly("third");
    assertThat(localPage.truncated()).isFalse();
    CompletableFuture<Response.JournalPage> nextPage =
        client.getJournalReader().readJournal(ITEMS.name(), "key", localPage.nextPageToken(), 100);
    runFor(UPLOAD_DURATION);
    assertThat(nextPage).isNotDone();

    store.setAvailable(true);
    assertThat(listEvents(awaitResult(nextPage))).containsExactly("first", "second");
  }

  @Test
  void journalReachesAcrossRestoresWithoutTheRecordsAfterTheirCuts() throws IOException {
    processAndUpload("first");
    Instant time = getTrueTime();
    runFor(UPLOAD_DURATION);
    processAndUpload("omitted");
    restoreAndReopen(new RestoreTarget(null, null, time));
    processAndUpload("second");
    restoreAndReopen(RestoreTarget.LATEST);
    processAndUpload("third");

    assertThat(listEvents(readJournal())).containsExactly("first", "second", "third");
    assertThat(readJournal().truncated()).isFalse();
  }

  @Test
  void journalReachesAcrossRecoveries() throws IOException {
    for (String event : List.of("first", "second")) {
      processAndUpload(event);
      processLargeEvents("large", LARGE_EVENT_COUNT);
      runFor(UPLOAD_DURATION);
      emptyDisks(cluster.getNodes().subList(0, 2));
      recoverCluster();
      enableCalls();
      producer = openProducer(ProducerSettings.anonymous());
    }
    processAndUpload("third");

    assertThat(listEvents(readJournal())).containsExactly("first", "second", "third");
    assertThat(readJournal().truncated()).isFalse();
    restoreAndReopen(RestoreTarget.LATEST);
    assertThat(listEvents(readJournal())).containsExactly("first", "second", "third");
  }

  @Test
  void expiryKeepsEveryLaterPointAndRecord() throws IOException {
    processAndUpload("expired");
    Instant expiredTime = getTrueTime();
    processLargeEvents("large", LARGE_EVENT_COUNT);
    runFor(UPLOAD_DURATION);
    Instant keptTime = getTrueTime();
    runFor(UPLOAD_DURATION);
    processAndUpload("kept");
    processLargeEvents("large", LARGE_EVENT_COUNT);
    assertThat(listEvents(readJournal())).containsExactly("expired", "kept");

    List<String> names = listExpiredObjects(keptTime);
    assertThat(names)
        .anyMatch(name -> name.contains("/log/"))
        .anyMatch(name -> name.contains("/rows/"))
        .anyMatch(name -> name.contains("/checkpoints/"));
    getArchive().deleteObjects(names);

    assertThat(listExpiredObjects(keptTime)).isEmpty();
    assertThat(verifyArchive().problems()).isEmpty();
    assertThat(listEvents(readJournal())).containsExactly("kept");
    assertThat(readJournal().truncated()).isTrue();
    processAndUpload("latest");
    restoreAndReopen(RestoreTarget.LATEST);
    assertThat(readCount("key")).isEqualTo(3);
    restoreAndReopen(new RestoreTarget(null, null, keptTime));
    assertThat(readCount("key")).isEqualTo(1);
    assertThatThrownBy(() -> savePlan(new RestoreTarget(null, null, expiredTime)))
        .hasMessageContaining("starts at");
  }

  @Test
  void journalOfAMovedKeyContinuesInTheParentsArchiveAlsoAfterARestore() throws IOException {
    processAndUpload("in the parent");
    splitOffKey();
    processAndUpload("in the child");
    processLargeEventsInEachPartition();
    assertThat(listEvents(readJournal())).containsExactly("in the parent", "in the child");

    restoreAndReopen(RestoreTarget.LATEST);
    processAndUpload("restored");
    assertThat(listEvents(readJournal()))
        .containsExactly("in the parent", "in the child", "restored");
    assertThat(readJournal().truncated()).isFalse();
  }

  @Test
  void expiryBeforeASplitKeepsTheChildAndALaterOneIncludesIt() throws IOException {
    processAndUpload("in the parent");
    Instant timeBeforeSplit = getTrueTime();
    runFor(UPLOAD_DURATION);
    splitOffKey();
    processLargeEventsInEachPartition();
    Instant timeAfterSplit = getTrueTime();
    runFor(UPLOAD_DURATION);
    processAndUpload("in the child");
    String childDirectory = getArchive().getPartitionDirectory(Placement.FOUNDING_TIMELINE_ID, 1);

    assertThat(listExpiredObjects(timeBeforeSplit))
        .noneMatch(name -> name.contains(childDirectory));
    List<String> names = listExpiredObjects(timeAfterSplit);
    assertThat(names).anyMatch(name -> name.contains(childDirectory));
    getArchive().deleteObjects(names);

    assertThat(verifyArchive().problems()).isEmpty();
    assertThat(listEvents(readJournal())).containsExactly("in the child");
    assertThat(readJournal().truncated()).isTrue();
    restoreAndReopen(new RestoreTarget(null, null, timeAfterSplit));
    assertThat(readCount("key")).isEqualTo(1);
  }

  @Test
  void timeBetweenACutoverAndTheChildsFirstBackupCanBeRestoredAndExpired() throws IOException {
    processAndUpload("in the parent");
    var _ = client.getClusterAdmin().startSplit(Placement.hashKey("key"));
    // Its first election needs the store.
    waitUntil("the child has a leader", () -> cluster.findLeader(1).isPresent());
    store.setAvailable(false);
    splitOffKey();
    processAndUpload("in the child");
    Instant time = getTrueTime();
    runFor(UPLOAD_DURATION);
    processAndUpload("before the first backup");
    store.setAvailable(true);
    runFor(UPLOAD_DURATION.multipliedBy(3));

    getArchive().deleteObjects(listExpiredObjects(time));
    assertThat(verifyArchive().problems()).isEmpty();
    restoreAndReopen(new RestoreTarget(null, null, time));
    assertThat(readCount("key")).isBetween(1, 2);
  }

  @Test
  void verificationNamesAChildWithoutABackup() throws IOException {
    splitOffKey();
    processAndUpload("in the child");
    destroyCluster(1);
    String childDirectory = getArchive().getPartitionDirectory(Placement.FOUNDING_TIMELINE_ID, 1);
    store.getObjects().keySet().removeIf(name -> name.contains(childDirectory));

    assertThat(verifyArchive().problems()).singleElement().asString().contains(childDirectory);
  }

  @Test
  void earlierTimelineExpiresOnlyOnceItsSuccessorHasABackup() throws IOException {
    processAndUpload("first");
    assertThat(listExpiredObjects(getTrueTime().minus(Duration.ofDays(1)))).isEmpty();
    savePlan(RestoreTarget.LATEST);
    assertThatThrownBy(() -> listExpiredObjects(getTrueTime()))
        .hasMessageContaining("has not started its cluster");

    restoreAndReopen(RestoreTarget.LATEST);
    processAndUpload("second");
    getArchive().deleteObjects(listExpiredObjects(getTrueTime()));

    assertThat(getArchive().listTimelineDirectories())
        .containsExactly(getArchive().findLastTimelineId());
    assertThat(verifyArchive().problems()).isEmpty();
    restoreAndReopen(RestoreTarget.LATEST);
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void expiryKeepsOlderCheckpointsIfTheNewestIsDamaged() throws IOException {
    processLargeEvents("large", 50);
    processAndUpload("event");
    deleteChunksWithoutManifest();
    NavigableMap<String, byte[]> objects = store.getObjects();
    String chunk =
        objects.keySet().stream().filter(name -> name.contains("/rows/")).findFirst().orElseThrow();
    objects.remove(chunk);

    assertThatThrownBy(() -> listExpiredObjects(getTrueTime()))
        .hasMessageContaining(chunk + " is missing");
  }

  @Test
  void verificationNamesEachTruncatedObjectAndEachHoleInTheLog() throws IOException {
    processLargeEvents("large", 20);
    processAndUpload("first");
    restoreAndReopen(RestoreTarget.LATEST);
    processAndUpload("second");
    destroyCluster(1);
    NavigableMap<String, byte[]> objects = store.getObjects();
    assertThat(verifyArchive().problems()).isEmpty();
    deleteChunksWithoutManifest();
    assertThat(verifyArchive().objectCount()).isEqualTo(objects.size());

    for (String name : List.copyOf(objects.keySet())) {
      byte[] intact = objects.get(name);
      objects.put(name, Arrays.copyOf(intact, intact.length - 1));
      assertThat(verifyArchive().problems())
          .anyMatch(text -> text.contains(name + " is truncated"));
      objects.put(name, intact);
    }

    String segment =
        objects.keySet().stream().filter(name -> name.contains("/log/")).toList().get(5);
    objects.remove(segment);
    assertThat(verifyArchive().problems())
        .singleElement()
        .asString()
        .contains(segment.substring(0, segment.lastIndexOf('-')) + "-* is missing");
  }

  /** Nothing reads those. Another upload of the same checkpoint has replaced their manifest. */
  private void deleteChunksWithoutManifest() throws IOException {
    List<String> uploadSuffixes = new ArrayList<>();
    for (long timelineId : getArchive().listTimelineIds()) {
      for (ArchiveStream stream : getArchive().listStreams(timelineId)) {
        for (long index : stream.listCheckpointIndexes()) {
          uploadSuffixes.add("-%016x/".formatted(stream.readCheckpoint(index).uploadId()));
        }
      }
    }
    store
        .getObjects()
        .keySet()
        .removeIf(
            name -> name.contains("/rows/") && uploadSuffixes.stream().noneMatch(name::contains));
  }

  /** Makes "key" the first key of partition 1. */
  private void splitOffKey() {
    long firstHash = Placement.hashKey("key");
    awaitResult(client.getClusterAdmin().startSplit(firstHash));
    awaitResult(client.getClusterAdmin().waitForSplit(firstHash, Duration.ofMinutes(1)));
  }

  private void processLargeEventsInEachPartition() {
    long firstHash = Placement.hashKey("key");
    processLargeEvents(SplitScenario.findKey("large", 0, firstHash - 1), LARGE_EVENT_COUNT);
    processLargeEvents(
        SplitScenario.findKey("large", firstHash, Long.MAX_VALUE), LARGE_EVENT_COUNT);
    runFor(UPLOAD_DURATION);
  }

  private void processAndUpload(String... events) {
    for (String event : events) {
      processEvent("key", event);
      runFor(UPLOAD_DURATION);
    }
  }

  private void restoreAndReopen(RestoreTarget target) throws IOException {
    restoreCluster(target, 3);
    producer = openProducer(ProducerSettings.anonymous());
    runFor(UPLOAD_DURATION);
  }

  private Response.JournalPage readJournal() {
    return awaitResult(client.getJournalReader().readJournal(ITEMS.name(), "key", 100));
  }

  private static List<String> listEvents(Response.JournalPage page) {
    return page.records().reversed().stream()
        .map(record -> new String(record.trigger().payload(), UTF_8))
        .toList();
  }
}
