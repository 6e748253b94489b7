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
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A timeline's streams start from old checkpoints, and are no backup until they have caught up. */
class FirstBackupTest extends ArchiveScenario {
  private static final Duration UPLOAD_DURATION = Duration.ofSeconds(5);

  private int replicaCount = 3;
  private @Nullable SimulatedObjectStore newStore;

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
  void receiverWhoseStreamIsBehindGetsItsMessagesFromTheSendersEarlierTimeline()
      throws IOException {
    partitionCount = 2;
    startCluster();
    int receiverId = cluster.getPlacement().findPartition("key").id();
    String sender =
        createNames("sender", 100).stream()
            .filter(key -> cluster.getPlacement().findPartition(key).id() != receiverId)
            .findFirst()
            .orElseThrow();
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          if (context.key().equals(sender)) {
            context.send(ITEMS, "key", event);
          }
        };
    processEvent(sender, "message");
    runFor(UPLOAD_DURATION);
    emptyDisks(cluster.getNodes().subList(0, 2));
    recoverCluster();
    runFor(UPLOAD_DURATION);
    long timelineId = getArchive().findLastTimelineId();
    destroyCluster(3);
    keepOnlyFirstSegment(getArchive().findLastStream(timelineId, receiverId));

    restoreCluster(new RestoreTarget(null, timelineId, null), 3);
    enableCalls();
    runFor(UPLOAD_DURATION);

    assertThat(readCount(sender)).isEqualTo(1);
    assertThat(readCount("key")).as("messages after the restore").isEqualTo(1);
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
  void callsStaySuspendedIfALeaderWithoutFollowersHasUploadedToAnotherArchive() throws IOException {
    changeArchiveOfOneUnreplicatedNode(/* formatVersion= */ 5);
    processEvent("key", "second hold");

    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .as("calls resume")
        .isFalse();
  }

  @Test
  @ExpectedFailure(bugs = "ARCHIVE2-F1", message = "calls resume.*to be false but was true")
  void callsStaySuspendedIfALeaderOfFormat4HasUploadedToAnotherArchive() throws IOException {
    changeArchiveOfOneUnreplicatedNode(/* formatVersion= */ 4);
    processEvent("key", "second hold");

    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .as("calls resume")
        .isFalse();
  }

  @Test
  void callWaitsUntilTheOtherArchiveKnowsWhatItLacks() throws IOException {
    changeArchiveOfOneUnreplicatedNode(/* formatVersion= */ 5);
    store.setUnavailablePrefix(getForeignIndexPrefix());
    var _ = submitEvent("key", "second hold");
    runFor(UPLOAD_DURATION.multipliedBy(2));
    assertThat(services.getCallIds()).hasSize(1);

    store.setUnavailablePrefix(null);

    waitUntil("the second hold is sent", () -> services.getCallIds().size() == 2);
    assertThat(RestorePlanner.previewPlan(getArchive(), RestoreTarget.LATEST).isComplete())
        .isFalse();
  }

  @Test
  void callStopsWaitingForAnArchiveThatNoLeaderUses() {
    SimulatedNode changedNode = changeArchiveOfOneUnreplicatedNode(/* formatVersion= */ 5);
    store.setUnavailablePrefix(getForeignIndexPrefix());
    var _ = submitEvent("key", "second hold");
    runFor(UPLOAD_DURATION.multipliedBy(2));

    cluster.getNodes().stream()
        .filter(node -> !node.equals(changedNode))
        .forEach(this::restartWithNewArchive);

    waitUntil("the second hold is sent", () -> services.getCallIds().size() == 2);
    assertThat(store.getObjects().keySet()).noneMatch(name -> name.contains("foreign-indexes"));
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

  /** Returns the node that leads the key's partition, and that has the new archive. */
  private SimulatedNode changeArchiveOfOneUnreplicatedNode(int formatVersion) {
    foundingNodeCount = 2;
    partitionCount = 2;
    replicaCount = 1;
    startClusterAtFormat(formatVersion);
    waitUntil("the format is final", () -> client.getPlacement().formatVersion() == formatVersion);
    processEvent("key", "first hold");
    int ownerId = cluster.getPlacement().findPartition("key").replicas().getFirst();
    SimulatedNode owner = cluster.getNodes().get(ownerId - 1);
    restartWithNewArchive(owner);
    return owner;
  }

  private String getForeignIndexPrefix() {
    String name =
        store.getObjects().keySet().stream()
            .filter(candidate -> candidate.contains("/receipts/"))
            .findFirst()
            .orElseThrow();
    return name.substring(0, name.indexOf("/receipts/")) + "/foreign-indexes/";
  }

  private void restartWithNewArchive(SimulatedNode node) {
    node.kill();
    if (newStore == null) {
      newStore = new SimulatedObjectStore(simulator, "the new store");
    }
    node.setArchive(new SimulatedArchive(newStore, archive.settings()));
    node.start();
    waitUntilReady();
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
