package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.Archive;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts of nodes whose disks may be older than the archive. */
class ArchiveCheckTest extends RecoveryScenario {
  private static final String MISMATCH_REASON = "which this node's log lacks";

  private SimulatedObjectStore store;

  /** These have one event. */
  private List<NodeStorage> snapshots;

  @BeforeEach
  void takeSnapshots() {
    archive = SimulatedArchive.createEmpty(simulator);
    store = archive.store();
    startsConsumer = false;
    eventHandler =
        (context, event) -> {
          countAndEmit(context, event);
          context.callAsync("text", TEXTS, event);
        };
    startCluster();
    processAndWait("first");
    snapshots = copyStorages(NodeStorage::takeSnapshot);
  }

  @Test
  void powerLossNeedsNoOperator() {
    restartAllNodes(Duration.ofSeconds(5));

    processAndWait("second");

    assertThat(services.getRequests()).containsExactly("first", "second");
  }

  @Test
  void failoversAndRollingRestartsNeedNoStore() {
    store.setAvailable(false);

    for (int count = 0; count < 6; count++) {
      failOver();
      processEvent("key", "event");
    }
    for (SimulatedNode node : cluster.getNodes()) {
      node.startHandover();
      waitUntil("the node has shut down", node::isShutdownComplete);
      node.kill();
      processEvent("key", "event");
      node.start();
      waitUntilReady();
    }

    assertThat(readCount("key")).isEqualTo(10);
  }

  @Test
  void rollbackOfAllDisksNeitherServesNorUploads() {
    processAndWait("second");

    rollBackAllNodes();
    var objects = new TreeMap<>(store.getObjects());
    runFor(Duration.ofMinutes(1));

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(store.getObjects()).isEqualTo(objects);
    assertThat(describeWaits(1)).contains(MISMATCH_REASON, "dockslip restore");
  }

  @Test
  void rollbackWithinTheLagIsDetectedByACallRecord() {
    store.setUnavailablePrefix(getArchiveDirectory());
    processAndWait("second");
    stopAllNodes();
    store.setAvailable(true);

    rollBackAllNodes();

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(describeWaits(1)).contains("the record of a call", MISMATCH_REASON);
  }

  @Test
  @ExpectedFailure(bugs = "RECORD2-F9", message = "leader without the acknowledged event")
  void rollbackWithinTheLagIsDetectedWithoutACall() {
    eventHandler = SimulatedScenario::countAndEmit;
    store.setUnavailablePrefix(getArchiveDirectory());
    processAndWait("second");
    stopAllNodes();
    store.setAvailable(true);

    rollBackAllNodes();

    assertThat(cluster.findLeader(0)).as("leader without the acknowledged event").isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoveryPausesTheKeysOfLostCalls(boolean isStoreDown) {
    processAndWait("second");
    String lostCallId = List.copyOf(services.getCallIds()).getLast();
    rollBackAllNodes();
    store.setAvailable(!isStoreDown);
    applyRecovery(createOperator().ignoreArchive());
    assertThat(readKey("key").paused()).isEqualTo(!isStoreDown);
    store.setAvailable(true);
    runFor(Duration.ofSeconds(5));
    enableCalls();

    var result = client.submitEvent(Submission.of(ITEMS, "key", "second"), "resent", Duration.ZERO);
    runFor(Duration.ofSeconds(5));

    awaitResult(result);
    assertThat(services.getRequests()).containsExactly("first", "second");
    assertThat(readKey("key").error())
        .contains(lostCallId)
        .doesNotContain(List.copyOf(services.getCallIds()).getFirst());
  }

  @Test
  void keyThatAnOperatorHasResumedIsNotPausedByTheNextLeader() {
    processAndWait("second");
    rollBackAllNodes();
    applyRecovery(createOperator().ignoreArchive());
    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));

    failOver();
    runFor(Duration.ofSeconds(5));

    assertThat(readKey("key").paused()).isFalse();
  }

  @Test
  void recoveryPausesNoKeyForACallThatIsOpenInItsCopy() {
    services.responder = _ -> null;
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("key", "open");
    waitUntil("the call is sent", () -> services.getRequests().contains("open"));

    restoreNodes(copyStorages(NodeStorage::copyFiles), 1, 2, 3);

    assertThat(readKey("key").paused()).isFalse();
  }

  @Test
  void recoveryDiscardsArchivedEventsOnlyOnRequest() {
    Instant secondEventTime = getTrueTime();
    processAndWait("second");
    rollBackAllNodes();

    Response.RecoveryPlan refused = createOperator().recover();
    assertThat(refused.applied()).isFalse();
    assertThat(refused.refusals())
        .singleElement()
        .asString()
        .contains("archive is newer than the copies of partitions [0]");
    assertThat(Instant.ofEpochMilli(refused.partitions().getFirst().newerArchiveTime()))
        .isAfter(secondEventTime.minusSeconds(1));
    applyRecovery(createOperator().ignoreArchive());

    awaitResult(client.getAdmin().retryKey(ITEMS.name(), "key"));
    processAndWait("third");
    assertThat(readCount("key")).isEqualTo(2);
    assertThat(services.getRequests())
        .as("calls before enable-calls")
        .containsExactly("first", "second");
    restartAllNodes(Duration.ofSeconds(1));
    assertThat(readCount("key")).isEqualTo(2);
  }

  @Test
  void rollbackOfOneDiskWaitsForTheOtherHolder() {
    getNode(2).losePower();
    processAndWait("second");
    getNode(1).losePower();
    getNode(3).replaceStorage(snapshots.get(2));

    startNodes(2, 3);
    assertThat(cluster.findLeader(0)).as("leader without the acknowledged event").isEmpty();
    assertThat(describeWaits(2)).contains(MISMATCH_REASON);
    startNodes(1);

    waitUntilReady();
    assertThat(readCount("key")).isEqualTo(2);
    assertThat(areCallsSuspended()).isFalse();
  }

  @Test
  void replicaThatHasRunWhileCutOffProvesNothing() {
    for (int nodeId : List.of(1, 3)) {
      cluster.getNetwork().blockLink(getNode(nodeId).getHost(), getNode(2).getHost());
      cluster.getNetwork().blockLink(getNode(2).getHost(), getNode(nodeId).getHost());
    }
    processAndWait("second");
    getNode(1).losePower();
    getNode(3).replaceStorage(snapshots.get(2));
    cluster.getNetwork().unblockLink(getNode(3).getHost(), getNode(2).getHost());
    cluster.getNetwork().unblockLink(getNode(2).getHost(), getNode(3).getHost());

    startNodes(3);
    runFor(Duration.ofMinutes(1));

    assertThat(cluster.findLeader(0)).as("leader without the acknowledged event").isEmpty();
  }

  @Test
  void rollbackToBeforeARecoveryIsDetected() {
    restoreNodes(snapshots, 1, 2, 3);
    processAndWait("second");
    long timelineId = cluster.findNewestPlacement().timelineId();

    rollBackAllNodes();

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(describeWaits(1)).contains("later recovery or restore");
    assertThat(createOperator().recover().applied()).isFalse();
    applyRecovery(createOperator().ignoreArchive().setClockOffset(Duration.ofHours(-1)));
    assertThat(cluster.findNewestPlacement().timelineId()).isGreaterThan(timelineId);
    assertThat(readCountWithNewClient()).isOne();
  }

  @Test
  void copiesFromBeforeTheArchivesLastEntryAreRefused() {
    processAndWait("second");
    startCopies(snapshots, 1, 2, 3);

    assertThat(createOperator().recover().refusals())
        .singleElement()
        .asString()
        .contains("archive is newer");
    store.setAvailable(false);
    assertThat(createOperator().recover().refusals())
        .singleElement()
        .asString()
        .contains("archive cannot be read");
  }

  @Test
  void logOfEqualLengthWithOtherEntriesIsDetected() {
    stopAllNodes();
    List<NodeStorage> stopped = copyStorages(NodeStorage::takeSnapshot);
    store.setAvailable(false);
    startNodes(1, 2, 3);
    skipArchiveCheck();
    List.of("other", "other", "other").forEach(this::processAndWait);
    stopAllNodes();
    snapshots = copyStorages(NodeStorage::takeSnapshot);
    cluster.getNodes().forEach(node -> node.replaceStorage(stopped.get(node.getId() - 1)));
    store.setAvailable(true);
    startNodes(1, 2, 3);
    processAndWait("second");

    rollBackAllNodes();

    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(createOperator().recover().refusals())
        .singleElement()
        .asString()
        .contains("archive is newer");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unreachableStoreIsWaitedFor(boolean isOverridden) {
    store.setAvailable(false);
    stopAllNodes();
    startNodes(1, 2, 3);
    assertThat(cluster.findLeader(0)).isEmpty();
    assertThat(describeWaits(1)).contains("cannot be read", "dockslip skip-archive-check");

    if (isOverridden) {
      skipArchiveCheck();
    } else {
      store.setAvailable(true);
    }

    processAndWait("second");
    assertThat(services.getRequests()).containsExactly("first", "second");
  }

  @Test
  void overrideDoesNotSkipAKnownMismatch() {
    processAndWait("second");
    rollBackAllNodes();
    store.setAvailable(false);
    runFor(Duration.ofSeconds(10));

    skipArchiveCheck();

    runFor(Duration.ofSeconds(10));
    assertThat(cluster.findLeader(0)).isEmpty();
  }

  private void skipArchiveCheck() {
    Set<Integer> nodeIds =
        createOperator().runCommand(operator -> operator.getClusterAdmin().skipArchiveCheck());
    assertThat(nodeIds).containsExactly(1, 2, 3);
  }

  private String getArchiveDirectory() {
    return new Archive(store, cluster.getPlacement().clusterId()).getPartitionDirectory(0, 0);
  }

  private void rollBackAllNodes() {
    cluster
        .getNodes()
        .forEach(node -> node.replaceStorage(snapshots.get(node.getId() - 1).takeSnapshot()));
    startNodes(1, 2, 3);
  }
}
