package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries from node 3, while nodes 1 and 2 are empty or lost. */
class SoleCopyTest extends RecoveryScenario {
  private List<NodeStorage> copies;
  private Instant firstEventTime;

  @BeforeEach
  void copyAfterFirstEvent() {
    startsConsumer = false;
    startCluster();
    runFor(Duration.ofSeconds(10));
    firstEventTime = getTrueTime();
    processAndWait("first");
    copies = copyStorages(NodeStorage::copyFiles);
  }

  @Test
  void planNamesTheSourceAndChangesNothing() {
    startSoleCopy();

    Response.RecoveryPlan plan = createOperator().createPlan();
    runFor(Duration.ofSeconds(10));

    Response.PartitionRecovery recovery = plan.partitions().getFirst();
    assertThat(recovery.sourceNodeId()).isEqualTo(3);
    assertThat(recovery.lostNodeIds()).containsExactly(1, 2);
    assertThat(Instant.ofEpochMilli(recovery.lastEntryTime()))
        .isBetween(firstEventTime.minusSeconds(1), firstEventTime.plusSeconds(5));
    assertThat(plan.applied()).isFalse();
    assertThat(cluster.findLeader(0)).as("leader without a recovery").isEmpty();

    assertThat(createOperator().applyPlan(plan.id()).applied()).isTrue();
    waitUntilReady();
    assertThat(readCountWithNewClient()).isOne();
  }

  @Test
  void planIsRefusedOnceANewerCopyRuns() {
    processAndWait("second");
    List<NodeStorage> newerCopies = copyStorages(NodeStorage::copyFiles);
    startSoleCopy();
    long planId = createOperator().createPlan().id();
    startCopies(newerCopies, 1);

    assertThat(createOperator().applyPlan(planId).applied()).isFalse();

    recoverCluster();
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void repeatedCommandChangesNothing() {
    startSoleCopy();
    long planId = recoverCluster().id();
    enableCalls();
    long timelineId = cluster.findNewestPlacement().timelineId();

    assertThat(createOperator().applyPlan(planId).applied()).isFalse();
    assertThat(recoverCluster().partitions()).isEmpty();

    assertThat(timelineId).isNotEqualTo(Placement.FOUNDING_TIMELINE_ID);
    assertThat(cluster.findNewestPlacement().timelineId()).isEqualTo(timelineId);
    assertThat(areCallsSuspended()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0", "2, 0", "3, 0", "1, 2", "3, 2", "3, 20", "2, 400", "3, 400", "2, 550", "3, 550",
    "2, 700", "3, 700", "2, 900", "3, 900"
  })
  void commandCompletesARecoveryThatAPowerLossInterrupted(int nodeId, int delayMillis) {
    startSoleCopy();
    assertThat(createOperator().recover().applied()).isTrue();
    runFor(Duration.ofMillis(delayMillis));
    getNode(nodeId).losePower();
    runFor(Duration.ofSeconds(1));
    startNodes(nodeId);

    recoverCluster();

    waitUntilReady();
    assertThat(readCountWithNewClient()).isOne();
    assertThat(areCallsSuspended()).isTrue();
  }

  @Test
  void firstAcknowledgementWaitsForAMajorityOfTheRunningReplicas() {
    startSoleCopy();
    List.of(1, 2).forEach(id -> getNode(id).stallDisk(Duration.ofSeconds(8).toNanos()));
    assertThat(createOperator().recover().applied()).isTrue();
    producer = openProducer(ProducerSettings.anonymous());
    processEvent("key", "second");

    clearNodes(3);
    startNodes(3);
    recoverCluster();

    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void backupOfTheSourceDoesNotStartItsRecoveryAgain() {
    startSoleCopy();
    NodeStorage snapshot = getNode(3).getStorage().takeSnapshot();
    recoverCluster();
    processAndWait("second");

    getNode(3).replaceStorage(snapshot);
    startNodes(3);

    waitUntilReady();
    processAndWait("third");
    assertThat(readCountWithNewClient()).isEqualTo(3);
    assertThat(cluster.getNodes().stream().filter(node -> node.getLeadingTerm(0) != 0)).hasSize(1);
  }

  @Test
  void nodesThatWereLostAtTheTimeOfABackupArePolledAgain() {
    clearNodes(1, 2);
    recoverCluster(1, 2);
    NodeStorage olderCopy = getNode(3).getStorage().copyFiles();
    startNodes(1, 2);
    processAndWait("second");
    List<NodeStorage> newerCopies = copyStorages(NodeStorage::copyFiles);
    stopAllNodes();
    getNode(3).replaceStorage(olderCopy);
    startNodes(3);

    assertThat(cluster.findLeader(0)).as("leader of a sole voter's copy").isEmpty();
    assertThat(createOperator().recover().applied()).isFalse();
    restoreNodes(newerCopies, 1, 2);
    assertThat(readCountWithNewClient()).isEqualTo(2);
  }

  @Test
  void lostNodeMustBeAMember() {
    assertThatThrownBy(() -> createOperator(9).createPlan())
        .hasMessageContaining("lost node 9 is not a member");
  }

  @Test
  void sourceNodeMustKeepADivergedCopy() {
    assertThat(createOperator().setSourceNode(2).recover().refusals())
        .singleElement()
        .asString()
        .contains("keeps no diverged copy");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void concurrentRequestsStartAtMostOneTimeline(int secondNodeId) {
    startSoleCopy();
    Request.Recover request =
        new Request.Recover(
            List.of(),
            0,
            false,
            false,
            getTrueTime().toEpochMilli(),
            createOperator().createPlan().id());
    List<RawConnection> connections =
        List.of(
            new RawConnection(cluster, getNode(1)),
            new RawConnection(cluster, getNode(secondNodeId)));
    runFor(Duration.ofSeconds(1));

    connections.forEach(connection -> connection.sendRequest(request));
    runFor(Duration.ofSeconds(10));

    assertThat(connections.stream().flatMap(connection -> connection.getUnreadResponses().stream()))
        .hasSize(2)
        .filteredOn(response -> response instanceof Response.RecoveryPlan plan && plan.applied())
        .hasSizeLessThan(2);
    recoverCluster();
    assertThat(readCountWithNewClient()).isOne();
  }

  private void startSoleCopy() {
    clearNodes(1, 2);
    startCopies(copies, 3);
    startNodes(1, 2);
  }
}
