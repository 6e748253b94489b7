package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.archive.Timeline;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.archive.upload.UploadSettings;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One wrong clock of three changes nothing in the archive. */
class ArchiveClockTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(3);

  private Instant firstTime;
  private Instant undoneTime;

  /** The restored cluster runs on two nodes at first, one of which has the wrong clock. */
  @ParameterizedTest
  @CsvSource({"1, 0", "1, 1", "-1, 0", "-1, 1"})
  void timelineThatStartsBesideAWrongClockKeepsAllRestorePoints(int offsetHours, int nodeIndex)
      throws IOException {
    processAndDestroyCluster();
    long planId = savePlan(new RestoreTarget(null, null, firstTime)).timelineId();
    List<SimulatedNode> nodes = cluster.getNodes();
    for (SimulatedNode node : nodes) {
      node.restoreStorage(planId);
    }
    nodes.get(nodeIndex).setClockOffset(Duration.ofHours(offsetHours).toNanos());
    nodes.subList(0, 2).forEach(SimulatedNode::start);
    runFor(Duration.ofSeconds(10));
    assertThat(getArchive().listTimelineIds()).contains(planId);
    nodes.getLast().start();
    waitUntilReady();
    client = connectClient(new SimulatedClient(cluster, CLIENT_HOST));
    Instant lastTime = processEventsOfRestoredCluster();

    getArchive().deleteObjects(listExpiredObjects(undoneTime));

    assertThat(restoreAndCount(lastTime)).isEqualTo(4);
    assertThat(restoreAndCount(undoneTime)).isEqualTo(2);
  }

  @Test
  void survivorWithoutAConfirmedClockStopsTheLostMajority() throws IOException {
    startCluster();
    processEvent("key", "first");
    runFor(UPLOAD_DURATION);
    List<SimulatedNode> lostNodes = cluster.getNodes().subList(0, 2);
    SimulatedNode survivor = cluster.getNodes().getLast();
    lostNodes.forEach(SimulatedNode::kill);
    survivor.setClockOffset(Duration.ofHours(1).toNanos());
    assertThat(recoverCluster(1, 2).clockErrors()).isNotEmpty();
    survivor.kill();

    lostNodes.forEach(SimulatedNode::start);
    var outcome = submitEvent("other", "late");
    runFor(Duration.ofSeconds(15));
    assertThat(outcome).isNotDone();

    survivor.start();
    waitUntilReady();
    assertThat(restoreAndCount(processEventsOfRestoredCluster())).isEqualTo(4);
  }

  /** An earlier release took a timeline's start from one clock. */
  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void startThatContradictsTheLogsDeletesNothingAndNeedsAChoice(int offsetHours)
      throws IOException {
    processAndDestroyCluster();
    RestorePlan plan = restoreCluster(new RestoreTarget(null, null, firstTime), 3);
    Instant lastTime = processEventsOfRestoredCluster();
    destroyCluster(3);
    Timeline timeline = getArchive().readTimeline(plan.timelineId());
    store.getObjects().remove(getArchive().getTimelineName(timeline.id()));
    long startMillis = timeline.startTimeMillis() + Duration.ofHours(offsetHours).toMillis();
    getArchive().addTimeline(new Timeline(timeline.id(), startMillis, timeline.partitions()));
    Instant time = offsetHours > 0 ? lastTime : undoneTime;

    getArchive().deleteObjects(listExpiredObjects(time));

    assertThat(getArchive().listTimelineIds()).hasSize(2);
    assertThatThrownBy(() -> savePlan(new RestoreTarget(null, null, time)))
        .hasMessageContaining("choose one with --timeline");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, -1})
  void lagIsReportedByALeaderWithAWrongClock(int offsetHours) {
    startCluster();
    processAndUpload();
    findLeader().setClockOffset(Duration.ofHours(offsetHours).toNanos());
    runFor(UPLOAD_DURATION);
    findLeader().setClockOffset(Duration.ofHours(-1).toNanos());
    store.setAvailable(false);
    processEvent("key", "event");
    runFor(Duration.ofSeconds(20));

    assertThat(readArchiveStatus().lagMillis()).isBetween(19_000L, 25_000L);
  }

  @Test
  void checkpointsForTheErasureDeadlineContinueAfterAFastClock() throws IOException {
    Duration deadline = Duration.ofSeconds(40);
    archive =
        new SimulatedArchive(
            store, new UploadSettings(Duration.ofSeconds(1), 4L << 30, 4 << 20, deadline));
    startCluster();
    runFor(UPLOAD_DURATION);
    findLeader().setClockOffset(Duration.ofHours(1).toNanos());
    countNewCheckpoints(deadline);
    findLeader().setClockOffset(0);

    assertThat(countNewCheckpoints(deadline)).isBetween(2, 5);
  }

  private int countNewCheckpoints(Duration duration) throws IOException {
    int previousCount = getArchive().getStream(0, 0, 0).listCheckpointIndexes().size();
    for (int count = 0; count < duration.dividedBy(UPLOAD_DURATION); count++) {
      processAndUpload();
    }
    return getArchive().getStream(0, 0, 0).listCheckpointIndexes().size() - previousCount;
  }

  private void processAndDestroyCluster() {
    startCluster();
    firstTime = processAndUpload();
    undoneTime = processAndUpload();
    processAndUpload();
    destroyCluster(3);
    runFor(Duration.ofSeconds(10));
  }

  private Instant processEventsOfRestoredCluster() {
    producer = openProducer(ProducerSettings.anonymous());
    processAndUpload();
    processAndUpload();
    return processAndUpload();
  }

  private Instant processAndUpload() {
    processEvent("key", "event");
    runFor(UPLOAD_DURATION);
    Instant time = getTrueTime();
    runFor(Duration.ofMillis(100));
    return time;
  }

  private int restoreAndCount(Instant time) throws IOException {
    restoreCluster(new RestoreTarget(null, null, time), 3);
    return readCount("key");
  }
}
