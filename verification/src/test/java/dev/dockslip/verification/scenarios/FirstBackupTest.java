package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.ServicePolicy;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A timeline's streams start from old checkpoints, and are no backup until they have caught up. */
class FirstBackupTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(5);

  private int replicaCount = 3;

  FirstBackupTest() {
    paymentPolicy = paymentPolicy.withArchivedIntents();
    eventHandler =
        (context, event) -> {
          var _ = context.call("hold", PAYMENTS, event);
          countAndEmit(context, event);
        };
  }

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration().withFoundingNodes(foundingNodeCount, replicaCount);
  }

  @Test
  void recoveredTimelineIsRefusedUntilItHasCaughtUp() throws IOException {
    placeHoldAndRecover();
    long timelineId = getArchive().findLastTimelineId();
    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .isTrue();
    destroyCluster(3);
    keepOnlyFirstSegment(getArchive().findLastStream(timelineId, 0));

    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContaining("partition 0 has no backup in this timeline");
    assertThatThrownBy(() -> listExpiredObjects(getTrueTime()))
        .hasMessageContaining("has no backup in this timeline");

    RestorePlan plan = restoreCluster(new RestoreTarget(null, timelineId, null), 3);
    assertThat(plan.isComplete()).isFalse();
    producer = openProducer(ProducerSettings.named("main"));
    var _ = submitEvent("key", "hold");
    runFor(UPLOAD_DURATION);
    assertThat(services.getCallIds()).hasSize(1);
  }

  @Test
  void recoveredTimelineNeedsTheChildrenOfEarlierSplits() throws IOException {
    startCluster();
    runFor(UPLOAD_DURATION);
    long firstHash = Placement.hashKey("key");
    awaitResult(client.getClusterAdmin().startSplit(firstHash));
    awaitResult(client.getClusterAdmin().waitForSplit(firstHash, Duration.ofMinutes(1)));
    processEvent("key", "hold");
    loseMajorityAndRecover();
    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .isTrue();
    destroyCluster(3);
    String directory = getArchive().getPartitionDirectory(getArchive().findLastTimelineId(), 1);
    store.getObjects().keySet().removeIf(name -> name.startsWith(directory));

    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContaining("partition 1 has no backup in this timeline");
  }

  @Test
  void newArchiveOfAnExistingClusterIsRefusedUntilItHasCaughtUp() throws IOException {
    turnArchiveOnAfterEvents(3);
    waitUntil(
        "a segment is stored",
        () -> store.getObjects().keySet().stream().anyMatch(name -> name.contains("/log/")));
    destroyCluster(3);

    assertThatThrownBy(() -> savePlan(RestoreTarget.LATEST))
        .hasMessageContaining("has no backup in this timeline, whose log ends at index");
  }

  @Test
  void callsStaySuspendedWhileALeaderHasUploadedToAnotherArchive() throws IOException {
    startCluster();
    processEvent("key", "first hold");
    SimulatedNode changedNode = findFollowers().getFirst();
    restartWithNewArchive(changedNode);
    SimulatedNode unchangedNode = findLeader();
    transferLeadership(changedNode);
    processEvent("key", "second hold");
    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .isFalse();
    assertThat(verifyArchive().problems()).isEmpty();

    transferLeadership(unchangedNode);
    runFor(UPLOAD_DURATION);
    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .isTrue();
  }

  @Test
  @ExpectedFailure(bugs = "ARCHIVE2-F1", message = "calls resume.*to be false but was true")
  void callsStaySuspendedIfALeaderWithoutFollowersHasUploadedToAnotherArchive() throws IOException {
    foundingNodeCount = 2;
    partitionCount = 2;
    replicaCount = 1;
    startCluster();
    processEvent("key", "first hold");
    int ownerId = cluster.getPlacement().findPartition("key").replicas().getFirst();
    restartWithNewArchive(cluster.getNodes().get(ownerId - 1));
    processEvent("key", "second hold");

    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .as("calls resume")
        .isFalse();
  }

  @Test
  void checkpointWhoseChunksWereLostIsUploadedAgain() throws IOException {
    turnArchiveOnAfterEvents(150);
    waitUntil(
        "a chunk is lost",
        () -> store.getObjects().keySet().removeIf(name -> name.contains("/rows/")));
    runFor(Duration.ofMinutes(1));

    assertThat(verifyArchive().problems()).isEmpty();
  }

  private void turnArchiveOnAfterEvents(int eventCount) {
    SimulatedArchive laterArchive = archive;
    archive = null;
    paymentPolicy = ServicePolicy.DEFAULT;
    startCluster();
    processLargeEvents("large", eventCount);
    archive = laterArchive;
    cluster.getNodes().forEach(node -> node.setArchive(laterArchive));
    cluster.getNodes().forEach(SimulatedNode::kill);
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void restartWithNewArchive(SimulatedNode node) {
    node.kill();
    node.setArchive(
        new SimulatedArchive(
            new SimulatedObjectStore(simulator, "the new store"), archive.settings()));
    node.start();
    waitUntilReady();
  }

  private void transferLeadership(SimulatedNode target) {
    findLeader().transferLeadership(0, target);
    waitUntil("node %s leads".formatted(target.getId()), () -> target.getLeadingTerm(0) != 0);
  }

  private void placeHoldAndRecover() {
    startCluster();
    processEvent("key", "hold");
    loseMajorityAndRecover();
  }

  private void loseMajorityAndRecover() {
    runFor(UPLOAD_DURATION);
    emptyDisks(cluster.getNodes().subList(0, 2));
    recoverCluster();
    enableCalls();
    runFor(Duration.ofSeconds(15));
  }

  /** As if all nodes had been lost directly after that upload. */
  private void keepOnlyFirstSegment(ArchiveStream stream) throws IOException {
    for (SegmentRange range : stream.listAllSegments().reversed().stream().skip(1).toList()) {
      store.getObjects().remove(stream.getSegmentName(range));
    }
  }
}
