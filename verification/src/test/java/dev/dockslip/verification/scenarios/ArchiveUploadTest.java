package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.Application;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.Segment;
import dev.dockslip.archive.SegmentHeader;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.restore.ActiveVersions;
import dev.dockslip.archive.upload.UploadSettings;
import dev.dockslip.client.Outcome;
import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.raft.Entry;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchiveUploadTest extends ArchiveScenario {
  /** More than twice the log's retention. */
  private static final int LARGE_EVENT_COUNT = 150;

  @Test
  void archiveFollowsTheLogAcrossLeaders() throws IOException {
    startCluster();
    for (int round = 0; round < 3; round++) {
      processLargeEvents("key", 20);
      failOver();
    }
    assertWholeLogIsArchived();
    assertThat(readArchiveStatus().lagMillis()).isLessThan(2_000);
    assertThat(getStream().findCheckpoint(Long.MAX_VALUE).checkpoint().index()).isPositive();
  }

  @Test
  void failedAndAmbiguousRequestsLeaveNoGap() throws IOException {
    store.setFailureProbability(0.2);
    startCluster();
    for (int round = 0; round < 10; round++) {
      processLargeEvents("key", 5);
      runFor(Duration.ofSeconds(1));
    }
    store.setFailureProbability(0);
    assertWholeLogIsArchived();
  }

  @Test
  void replicaThatLeadsRightAfterItsSnapshotLeavesNoGap() throws IOException {
    UploadSettings uploads = requireNonNull(archive).settings();
    archive =
        new SimulatedArchive(
            store,
            new UploadSettings(
                /* uploadInterval= */ Duration.ofSeconds(10),
                uploads.maxBacklogBytes(),
                uploads.objectBytes()));
    startCluster();
    SimulatedNode follower = findFollowers().getFirst();
    follower.kill();
    processLargeEvents("key", LARGE_EVENT_COUNT);
    pollUntil("the log is archived", () -> readArchiveStatus().backlogBytes() == 0);
    processLargeEvents("key", LARGE_EVENT_COUNT);

    follower.start();
    waitUntil(
        "the follower has installed a snapshot",
        () -> simulator.getCounters().containsKey("storage.snapshots_installed"));
    transferLeadership(follower);

    pollUntil("the log is archived", () -> readArchiveStatus().backlogBytes() == 0);
    assertWholeLogIsArchived();
  }

  @Test
  void everyReplicaKeepsTheLogDuringAnOutage() throws IOException {
    startCluster();
    runFor(Duration.ofSeconds(2));
    store.setAvailable(false);
    processLargeEvents("key", LARGE_EVENT_COUNT);
    SimulatedNode follower = findFollowers().getFirst();
    follower.losePower();
    follower.start();
    processLargeEvents("key", LARGE_EVENT_COUNT);
    runFor(Duration.ofSeconds(20));
    assertThat(readArchiveStatus().lagMillis()).isGreaterThan(20_000);
    assertThat(readArchiveStatus().problem()).contains("the store is unavailable");

    SimulatedNode leader = findLeader();
    leader.transferLeadership(0, follower);
    waitUntil("the restarted follower leads", () -> follower.getLeadingTerm(0) > 0);
    leader.losePower();
    store.setAvailable(true);

    assertWholeLogIsArchived();
    assertThat(readArchiveStatus().problem()).isEmpty();
  }

  @Test
  void everyReplicaFreesTheArchivedLog() {
    startsConsumer = true;
    startCluster();
    for (int round = 0; round < 40; round++) {
      processLargeEvents("key", 20);
      runFor(Duration.ofSeconds(2));
    }
    long retentionBytes = cluster.getConfiguration().logSettings().retentionBytes();
    assertThat(cluster.getNodes())
        .allSatisfy(
            node -> assertThat(node.getStorage().getLogBytes()).isLessThan(3 * retentionBytes));
  }

  @Test
  void quotaRefusesInputWithItsCauseUntilTheStoreReturns() throws IOException {
    archive = new SimulatedArchive(store, new UploadSettings(Duration.ofSeconds(1), 200_000, 2048));
    startCluster();
    runFor(Duration.ofSeconds(2));
    store.setAvailable(false);
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      outcomes.add(submitEvent("key", createRandomText(10_000)));
      runFor(Duration.ofMillis(200));
    }
    assertThat(outcomes.getLast()).isNotDone();
    assertThat(readPartitionStatus().inputRefusal())
        .contains("archive.max-backlog is 200000", "the store is unavailable");

    store.setAvailable(true);

    awaitProcessed(outcomes);
    assertThat(readCount("key")).isEqualTo(40);
    assertWholeLogIsArchived();
  }

  @Test
  void existingClusterTurnsTheArchiveOnNodeByNode() throws IOException {
    SimulatedArchive laterArchive = archive;
    archive = null;
    startCluster();
    processLargeEvents("key", LARGE_EVENT_COUNT);
    assertThat(readArchiveStatus().enabled()).isFalse();

    for (SimulatedNode node : cluster.getNodes()) {
      node.setArchive(laterArchive);
      node.kill();
      node.start();
      waitUntilReady();
    }
    processEvent("key", "last");

    assertThat(readArchiveStatus().enabled()).isTrue();
    runFor(Duration.ofSeconds(10));
    assertThat(getArchive().findLastEntry(0, 0).index()).isEqualTo(getCommitIndex());
    assertThat(getStream().findCheckpoint(getCommitIndex()).checkpoint().index()).isPositive();
  }

  @Test
  void idlePartitionShowsThatItsArchiveIsComplete() throws IOException {
    startCluster();
    runFor(Duration.ofMinutes(5));
    assertThat(Instant.ofEpochMilli(getStream().readLastSegment().header().completeTimeMillis()))
        .isBetween(getTrueTime().minusSeconds(11), getTrueTime());
  }

  @Test
  void gracefulStopUploadsTheLastEntries() throws IOException {
    startCluster();
    runFor(Duration.ofSeconds(2));
    processEvent("key", "first");
    runFor(Duration.ofMillis(100));
    processEvent("key", "last");
    long commitIndex = getCommitIndex();

    cluster.getNodes().forEach(SimulatedNode::startHandover);
    waitUntil(
        "all nodes can exit",
        () -> cluster.getNodes().stream().allMatch(SimulatedNode::isShutdownComplete));

    assertThat(getArchive().findLastEntry(0, 0).index()).isGreaterThanOrEqualTo(commitIndex);
  }

  @Test
  void leaderUploadsNothingAfterAnEntryThatItsLogLacks() throws IOException {
    startCluster();
    runFor(Duration.ofSeconds(2));
    Segment last = getStream().readLastSegment();
    LogPoint end = last.computeEndPoint();
    Entry other =
        new Entry(end.entry().index() + 1, end.entry().term(), Entry.Type.NO_OP, new byte[0]);
    store.setAvailable(false);
    processEvent("key", "event");
    store.setAvailable(true);
    getStream()
        .writeSegment(
            new Segment(new SegmentHeader(end, 0, 0), List.of(other)), FormatVersions.MAX);

    findLeader().losePower();
    processEvent("key", "event");
    runFor(Duration.ofSeconds(5));

    assertThat(readArchiveStatus().problem()).contains("is not in the leader's log");
    assertThat(getArchive().findLastEntry(0, 0).matches(other)).isTrue();
  }

  /** As while a volume is unmounted, and its mount point is an empty directory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyStoreIsAnOutageAndNotANewArchive(boolean changesLeader) throws IOException {
    startCluster();
    runFor(Duration.ofSeconds(3));
    Map<String, byte[]> objects = Map.copyOf(store.getObjects());
    store.getObjects().clear();
    if (changesLeader) {
      failOver();
    }
    processLargeEvents("key", 5);
    runFor(Duration.ofSeconds(5));
    assertThat(readArchiveStatus().problem()).contains("is empty, but it had a backup");
    assertThat(store.getObjects()).isEmpty();

    store.getObjects().putAll(objects);

    assertWholeLogIsArchived();
  }

  @Test
  void deploymentDuringAnAbsenceOfTheVolumeIsRecordedAfterIt() throws IOException {
    startCluster();
    runFor(Duration.ofSeconds(3));
    Map<String, byte[]> objects = Map.copyOf(store.getObjects());
    store.getObjects().clear();
    String version = Application.DEFAULT_VERSION;
    awaitResult(
        client
            .getClusterAdmin()
            .getDeploymentAdmin()
            .setDeployment(new Deployment(1, version, "", List.of(), List.of())));
    runFor(Duration.ofSeconds(5));

    store.getObjects().clear();
    store.getObjects().putAll(objects);
    runFor(Duration.ofSeconds(5));

    assertThat(ActiveVersions.findVersion(getArchive(), 0)).isEqualTo(version);
  }

  @Test
  void requestWithoutAnAnswerIsReported() {
    startCluster();
    runFor(Duration.ofSeconds(3));
    store.setMaxLatencyMillis((double) Duration.ofDays(1).toMillis());

    pollUntil(
        "the stall is reported",
        () -> {
          processEvent("key", "event");
          runFor(Duration.ofSeconds(1));
          return readArchiveStatus().problem().contains("the store has not answered for");
        });
  }

  @Test
  void restartedNodesDoNotTakeAnEmptyStoreForAConfirmation() {
    startCluster();
    runFor(Duration.ofSeconds(3));
    cluster.getNodes().forEach(SimulatedNode::losePower);
    store.getObjects().clear();

    cluster.getNodes().forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(20));

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(cluster.getNodes().getFirst().listWaitReasons())
        .anyMatch(reason -> reason.contains("is empty, but it had a backup"));
  }

  @Test
  void emptiedNodeThatCoordinatesARecoveryDoesNotTrustAnEmptyStore() {
    startCluster();
    runFor(Duration.ofSeconds(3));
    SimulatedNode survivor = cluster.getNodes().getLast();
    survivor.kill();
    processEvent("key", "archived");
    runFor(Duration.ofSeconds(3));
    cluster.getNodes().subList(0, 2).forEach(SimulatedNode::kill);
    store.getObjects().clear();
    survivor.start();
    emptyDisks(cluster.getNodes().subList(0, 2));

    assertThat(createOperator().createPlan().refusals())
        .anyMatch(refusal -> refusal.contains("its volume may not be mounted"));
    applyRecovery(createOperator().ignoreArchive());
  }

  @Test
  void storeThatWasRolledBackGetsTheEntriesAgain() throws IOException {
    startCluster();
    runFor(Duration.ofSeconds(3));
    Map<String, byte[]> objects = Map.copyOf(store.getObjects());
    processEvent("key", "first");
    runFor(Duration.ofSeconds(3));

    store.getObjects().keySet().retainAll(objects.keySet());
    processEvent("key", "second");

    assertWholeLogIsArchived();
  }

  private void assertWholeLogIsArchived() throws IOException {
    runFor(Duration.ofSeconds(30));
    ArchiveStream stream = getStream();
    SegmentRange last = stream.findSegment(Long.MAX_VALUE);
    assertThat(last.lastIndex()).isEqualTo(getCommitIndex());
    assertThat(stream.listChain(0, last).getFirst().previousIndex()).isZero();
  }

  private ArchiveStream getStream() {
    return getArchive().getStream(0, 0, 0);
  }

  private long getCommitIndex() {
    return findLeader().getStatus().stream().mapToLong(PartitionStatus::commitIndex).sum();
  }
}
