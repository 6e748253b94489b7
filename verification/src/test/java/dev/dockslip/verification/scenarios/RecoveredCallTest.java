package dev.dockslip.verification.scenarios;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.client.LossReport;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pauses that {@code recover} derives from the archive's call records. */
final class RecoveredCallTest extends RecoveryScenario {
  RecoveredCallTest() {
    archive = SimulatedArchive.createEmpty(simulator);
    startsConsumer = false;
    eventHandler = (context, event) -> context.callAsync("text", TEXTS, event);
  }

  /** A lost node keeps the recovered cluster at format 4. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copyFromBeforeTheUpgradePausesTheKeysOfLostCalls(boolean hasLostNode) {
    startClusterAtFormat(4);
    sendCall("kept");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    for (SimulatedNode node : cluster.getNodes()) {
      node.kill();
      node.setMaxFormatVersion(5);
      node.start();
      waitUntilReady();
    }
    waitUntil("the format is 5", () -> cluster.findNewestPlacement().formatVersion() == 5);
    sendCall("lost");

    stopAllNodes();
    startCopies(copies, hasLostNode ? new int[] {1, 2} : new int[] {1, 2, 3});
    applyRecovery(createOperator(listStoppedNodeIds()).ignoreArchive());

    assertThat(listPausedKeys()).containsExactly("lost");
  }

  @Test
  void intervalFrom1970PausesOnlyTheKeysOfDiscardedCalls() {
    startCluster();
    sendCall("common");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendCall("only in the first history");
    stopAllNodes();
    startCopies(copies, 3);
    applyRecovery(createOperator(1, 2).ignoreArchive());
    resumeKeysAndCalls();
    sendCall("only in the second history");
    startNodes(1, 2);
    applyRecovery(createOperator().setSourceNode(1).ignoreArchive());
    resumeKeysAndCalls();
    sendCall("only in the third history");

    applyRecovery(createOperator().setSourceNode(3).ignoreArchive());

    assertThat(listPausedKeys())
        .containsExactlyInAnyOrder("only in the first history", "only in the third history");
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .extracting(LossReport.PartitionLoss::lostAfter)
        .containsExactly(Instant.EPOCH);
  }

  @Test
  void acceptanceRightAfterTheRecoveryWaitsForTheSearch() {
    startCopiesWithoutCall("lost");
    requireNonNull(archive).store().setMaxLatencyMillis(2_000);
    assertThat(createOperator().ignoreArchive().recover().applied()).isTrue();

    assertThat(acceptLossAndListUnsearched()).isEmpty();
    assertThat(listPausedKeys()).containsExactly("lost");
  }

  @Test
  void acceptanceDuringAnOutageOfTheStoreReportsTheUnfinishedSearch() {
    startCopiesWithoutCall("lost");
    requireNonNull(archive).store().setAvailable(false);
    applyRecovery(createOperator().ignoreArchive());

    assertThat(acceptLossAndListUnsearched()).containsExactly(0);
  }

  @Test
  void emptyMountPointReportsTheUnfinishedSearch() {
    // These copies do not know of a backup, so their nodes upload into the empty store.
    archive = null;
    startCluster();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendCall("lost");
    stopAllNodes();
    SimulatedArchive emptyArchive = SimulatedArchive.createEmpty(simulator);
    cluster.getNodes().forEach(node -> node.setArchive(emptyArchive));
    startCopies(copies, 1, 2, 3);
    applyRecovery(createOperator().ignoreArchive());

    assertThat(acceptLossAndListUnsearched()).containsExactly(0);
  }

  @Test
  @ExpectedFailure(bugs = "RECORD6-F1", message = "call ids while the key is paused")
  void keyThatALateSearchPausesSendsNoRepeatedCall() {
    startCopiesWithoutCall("lost");
    requireNonNull(archive).store().setAvailable(false);
    applyRecovery(createOperator().ignoreArchive());
    assertThat(listPausedKeys()).isEmpty();
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("lost", "event");
    archive.store().setAvailable(true);
    runFor(Duration.ofSeconds(10));
    assertThat(listPausedKeys()).containsExactly("lost");

    enableCalls();
    runFor(Duration.ofSeconds(10));

    assertThat(services.getCallIds()).as("call ids while the key is paused").hasSize(2);
  }

  @Test
  void clusterWithoutAnArchiveReportsNoSearch() {
    archive = null;
    startCopiesWithoutCall("lost");
    recoverCluster();

    assertThat(acceptLossAndListUnsearched()).containsExactly(0);
  }

  @Test
  void restoreToBeforeTheFirstCommandOfARecoveryReportsItsLoss() throws IOException {
    startCluster();
    sendCall("kept");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    Instant copyTime = getTrueTime();
    sendCall("lost");
    runFor(Duration.ofMinutes(1));
    stopAllNodes();
    startCopies(copies, 1, 2, 3);
    Instant restoreTime = getTrueTime();
    applyRecovery(createOperator().ignoreArchive());
    runFor(Duration.ofSeconds(5));

    RestorePlan plan =
        restoreFromArchive(
            new RestoreTarget(null, openArchive().findLastTimelineId(), restoreTime));

    assertThat(plan.getCompleteTime()).isBefore(copyTime);
    assertThat(listPausedKeys()).contains("lost");
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .singleElement()
        .matches(loss -> loss.lostAfter().isBefore(copyTime));
  }

  private void startCopiesWithoutCall(String key) {
    startCluster();
    sendCall("kept");
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    sendCall(key);
    stopAllNodes();
    startCopies(copies, 1, 2, 3);
  }

  private List<Integer> acceptLossAndListUnsearched() {
    LossReport report = awaitResult(client.getAdmin().getLossReport());
    awaitResult(client.getAdmin().enableCalls(report));
    return awaitResult(client.getAdmin().listUnsearchedPartitions(report));
  }

  private void sendCall(String key) {
    int callCount = services.getCallIds().size();
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(key, "event");
    waitUntil("the call is sent", () -> services.getCallIds().size() > callCount);
    runFor(Duration.ofSeconds(5));
  }

  private void resumeKeysAndCalls() {
    listPausedKeys().forEach(key -> awaitResult(client.getAdmin().retryKey(ITEMS.name(), key)));
    enableCalls();
  }

  private List<String> listPausedKeys() {
    client = connectClient(new SimulatedClient(cluster, CLIENT_HOST + simulator.getNowNanos()));
    return awaitResult(client.getAdmin().listPausedKeys(100)).stream()
        .map(Response.FailedInvocation::key)
        .toList();
  }
}
