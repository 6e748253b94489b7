package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.TerminalException;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** A resume position covers only inputs that the cluster holds. */
class ResumePositionTest extends SimulatedScenario {
  private static final ProducerSettings SOURCE = ProducerSettings.named("source");
  private static final int KEPT_COUNT = 20;
  private static final int EVENT_COUNT = 100;

  private int replicaCount = 3;

  private Producer source;

  @Test
  void instanceFromBeforeARestoreCannotStoreItsPosition() {
    startSource();
    List<NodeStorage> copies = submitAroundBackup();
    restoreNodes(copies);

    var advance = source.advancePosition(EVENT_COUNT);
    waitUntil("the update ends", advance::isDone);

    source = openProducer(SOURCE);
    assertThat(source.getResumePosition()).as("resume position").isLessThanOrEqualTo(KEPT_COUNT);
    assertThat(advance.exceptionNow()).hasMessageContaining("was recovered");
    assertResendCompletes();
  }

  @Test
  void idleInstanceFromBeforeARestoreFailsToClose() {
    startSource();
    restoreNodes(submitAroundBackup());

    assertThat(closeSource()).hasMessageContaining("has lost accepted inputs");
  }

  @Test
  void idleAnonymousProducerFailsToCloseIfARestoreHasLostAllItsInputs() {
    startSource();
    List<NodeStorage> copies = copyStorages();
    source = openProducer(ProducerSettings.anonymous());
    submitEvents(1, KEPT_COUNT);
    restoreNodes(copies);

    assertThat(closeSource()).hasMessageContaining("has lost accepted inputs");
  }

  @Test
  void idleInstanceClosesNormallyIfARestoreHasKeptItsInputs() {
    startSource();
    submitEvents(1, KEPT_COUNT);
    restoreNodes(copyStorages());

    assertThat(closeSource()).isNull();
  }

  @Test
  void idleInstanceClosesNormallyAfterASuccessorHasOpened() {
    startSource();
    submitEvents(1, KEPT_COUNT);
    openProducer(SOURCE);

    assertThat(closeSource()).isNull();
  }

  @Test
  void idleInstanceClosesNormallyWhileTheClusterIsDown() {
    startSource();
    submitEvents(1, KEPT_COUNT);
    cluster.getNodes().forEach(SimulatedNode::kill);

    assertThat(closeSource()).isNull();
  }

  /** Returns the failure of the closing, or null. */
  private Throwable closeSource() {
    var closing = source.closeAsync();
    waitUntil("the producer is closed", closing::isDone);
    return closing.isCompletedExceptionally() ? closing.exceptionNow() : null;
  }

  @Test
  void instanceOfAnEarlierClusterCannotStoreItsPosition() {
    startSource();

    assertSourceIsFencedByANewFounding();
  }

  private void assertSourceIsFencedByANewFounding() {
    submitEvents(1, EVENT_COUNT);
    Producer oldInstance = source;
    runFor(Duration.ofSeconds(10));
    cluster.getNodes().forEach(node -> node.replaceStorage(NodeStorage.createEmpty(simulator)));
    cluster.getNodes().forEach(SimulatedNode::bootstrap);
    cluster.getNodes().forEach(SimulatedNode::start);
    waitUntilReady();
    source = openProducer(SOURCE);
    assertThat(source.getEpoch()).isEqualTo(oldInstance.getEpoch());

    waitUntil("the update ends", oldInstance.advancePosition(EVENT_COUNT + 1)::isDone);

    source = openProducer(SOURCE);
    assertThat(source.getResumePosition()).as("resume position").isZero();
    assertResendCompletes();
  }

  @Test
  void restoreOfOnePartitionRewindsTheResumePositionForAllLaterInstances() {
    startSourceOnSeparateNodes();
    List<NodeStorage> copies = submitAroundBackup();
    awaitResult(source.closeAsync());
    restoreNodes(copies.subList(0, 1));

    // The first instance crashes after it has resent a part.
    source = openProducer(SOURCE);
    assertThat(source.getResumePosition()).as("resume position").isLessThanOrEqualTo(KEPT_COUNT);
    submitEvents(source.getResumePosition() + 1, 2 * KEPT_COUNT);
    source = openProducer(SOURCE);

    assertThat(source.getResumePosition()).isLessThanOrEqualTo(2 * KEPT_COUNT);
    assertThat(source.getHighestPosition()).isEqualTo(EVENT_COUNT);
    assertResendCompletes();
    awaitResult(source.closeAsync());
    assertThat(openProducer(SOURCE).getResumePosition()).isEqualTo(EVENT_COUNT);
  }

  @Test
  void deletedOutcomeOfAResentPositionIsNotReportedAsProcessed() {
    rejectEventsAndRestoreOnePartition();

    assertThat(source.getResumePosition()).as("resume position").isZero();
    assertThat(submitEvents(1, KEPT_COUNT))
        .containsOnly(Outcome.Status.FAILED, Outcome.Status.ACCEPTED);
  }

  @Test
  void earlierFailuresIncludeThoseAboveARewoundResumePosition() {
    rejectEventsAndRestoreOnePartition();

    List<Long> failedPositions = new ArrayList<>();
    awaitResult(
        source.readEarlierFailures(
            /* firstPosition= */ 1, (_, position) -> failedPositions.add(position)));

    List<Outcome.Status> statuses = submitEvents(1, KEPT_COUNT);
    assertThat(
            LongStream.rangeClosed(1, KEPT_COUNT)
                .filter(position -> statuses.get((int) position - 1) == Outcome.Status.ACCEPTED))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(failedPositions);
  }

  private void rejectEventsAndRestoreOnePartition() {
    startSourceOnSeparateNodes();
    List<NodeStorage> copies = copyStorages();
    eventHandler =
        (_, _) -> {
          throw new TerminalException("rejected");
        };
    for (int position = 1; position <= KEPT_COUNT; position++) {
      submitEvents(position, position);
      runFor(Duration.ofMillis(100));
    }
    restoreNodes(copies.subList(0, 1));

    source = openProducer(SOURCE);
  }

  @Test
  void restoreKeepsTheResumePositionThatIdlePartitionsHaveLearned() {
    startSource();
    awaitResult(source.advancePosition(KEPT_COUNT));
    Producer running = openProducer(ProducerSettings.named("running"));
    awaitResult(running.trySubmit(createSubmission(7)).orElseThrow());
    var _ = running.advancePosition(7);
    runFor(Duration.ofMinutes(1));

    restoreNodes(copyStorages());

    assertThat(openProducer(SOURCE).getResumePosition()).isEqualTo(KEPT_COUNT);
    assertThat(openProducer(ProducerSettings.named("running")).getResumePosition()).isEqualTo(7);
  }

  @Test
  void supersededInstanceStaysFencedAfterARestore() {
    startSource();
    List<NodeStorage> copies = copyStorages();
    openProducer(SOURCE);
    restoreNodes(copies);

    Outcome outcome = awaitResult(source.trySubmit(createSubmission(1)).orElseThrow());

    assertThat(outcome.isDurable()).as("isDurable").isFalse();
    assertThat(readCount("key-1")).isZero();
  }

  @Test
  void positionAdvancesAfterARestoreHasRewoundIt() {
    startSourceOnSeparateNodes();
    List<NodeStorage> copies = submitAroundBackup();
    awaitResult(source.closeAsync());
    restoreNodes(copies.subList(0, 1));

    source = openProducer(SOURCE);

    assertThat(source.getResumePosition()).as("resume position").isLessThanOrEqualTo(KEPT_COUNT);
    assertResendCompletes();
    awaitResult(source.advancePosition(2 * EVENT_COUNT));
    assertThat(openProducer(SOURCE).getResumePosition()).isEqualTo(2 * EVENT_COUNT);
  }

  @Test
  void restoreKeepsTheFirstPositionThatANameHasStored() {
    startSource();
    awaitResult(source.advancePosition(KEPT_COUNT));

    restoreNodes(copyStorages());

    assertThat(openProducer(SOURCE).getResumePosition()).isEqualTo(KEPT_COUNT);
  }

  @Test
  void refusedPositionIsNotAcceptedWhenItIsResubmitted() {
    limitBacklog(400_000);
    startCluster();

    assertRefusedPositionIsNotAccepted();
  }

  private void assertRefusedPositionIsNotAccepted() {
    awaitResult(client.getAdmin().pauseKey(ITEMS.name(), "key-1"));
    source = openProducer(SOURCE.withAcknowledgement(ProducerSettings.Acknowledgement.ACCEPTED));
    Submission large = Submission.of(ITEMS, "key-1", createRandomText(20_000));
    long position = 1;
    while (awaitResult(source.trySubmit(large).orElseThrow()).isDurable()) {
      position++;
    }
    waitUntil("the producer is closed", source.closeAsync()::isDone);

    source = openProducer(SOURCE);

    assertThat(source.getResumePosition()).isEqualTo(position);
    assertThat(awaitResult(source.trySubmit(large.withPosition(position)).orElseThrow()).status())
        .isEqualTo(Outcome.Status.UNKNOWN);
  }

  @Test
  void delayedOpeningDoesNotFenceALaterInstance() {
    startCluster();

    SimulatedClient process = new SimulatedClient(cluster, "failed");
    DockslipClient failedClient = connectClient(process);
    runFor(Duration.ofSeconds(1));
    cluster.getNetwork().blockLink("failed", findLeader().getHost());
    var _ = failedClient.openProducerAsync(SOURCE);
    runFor(Duration.ofMillis(100));
    failedClient.close();
    source = openProducer(SOURCE);

    cluster.getNetwork().unblockLink("failed", findLeader().getHost());
    runFor(Duration.ofSeconds(5));

    assertThat(submitEvents(1, 1).getFirst()).isEqualTo(Outcome.Status.PROCESSED);
  }

  private void startSource() {
    partitionCount = 4;
    startsConsumer = false;
    startCluster();

    source = openProducer(SOURCE);
  }

  /** Gives each partition one replica, so that one node can be restored alone. */
  private void startSourceOnSeparateNodes() {
    replicaCount = 1;
    startSource();
  }

  @Override
  ClusterConfiguration createConfiguration() {
    ClusterConfiguration defaults = super.createConfiguration();
    return new ClusterConfiguration(
        defaults.nodeCount(),
        defaults.joiningNodeCount(),
        defaults.clusterSettings(),
        replicaCount,
        defaults.partitionIds(),
        defaults.nodeSettings(),
        defaults.logSettings(),
        defaults.networkSettings(),
        defaults.workerSettings(),
        defaults.maxDiskLatencyMillis(),
        defaults.snapshotChunkBytes());
  }

  private List<NodeStorage> submitAroundBackup() {
    submitEvents(1, KEPT_COUNT);
    List<NodeStorage> copies = copyStorages();
    submitEvents(KEPT_COUNT + 1, EVENT_COUNT - KEPT_COUNT);
    runFor(Duration.ofMillis(100));
    // These batches report the earlier inputs as settled.
    submitEvents(EVENT_COUNT - KEPT_COUNT + 1, EVENT_COUNT);
    return copies;
  }

  private List<Outcome.Status> submitEvents(long firstPosition, long lastPosition) {
    var outcomes =
        LongStream.rangeClosed(firstPosition, lastPosition)
            .mapToObj(position -> source.trySubmit(createSubmission(position)).orElseThrow())
            .toList();
    return outcomes.stream().map(outcome -> awaitResult(outcome).status()).toList();
  }

  private void assertResendCompletes() {
    submitEvents(1, EVENT_COUNT);
    for (int position = 1; position <= EVENT_COUNT; position++) {
      assertThat(readCount("key-" + position)).as("count of position %d", position).isEqualTo(1);
    }
  }

  private static Submission createSubmission(long position) {
    return Submission.of(ITEMS, "key-" + position, "event").withPosition(position);
  }

  private List<NodeStorage> copyStorages() {
    return cluster.getNodes().stream().map(node -> node.getStorage().copyFiles()).toList();
  }

  /** Restores as many nodes as there are {@code copies}. */
  private void restoreNodes(List<NodeStorage> copies) {
    List<SimulatedNode> nodes = cluster.getNodes().subList(0, copies.size());
    for (SimulatedNode node : nodes) {
      node.replaceStorage(copies.get(node.getId() - 1));
    }
    nodes.forEach(SimulatedNode::start);
    recoverCluster();
    waitUntilReady();
  }
}
