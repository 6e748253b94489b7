package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.dockslip.client.LossReport;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.engine.control.ClusterSettings;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedArchive;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Faults at every step of a split, from the child's election to the parent's cleanup. */
final class SplitFaultTest extends SplitScenario {
  /** A step takes a round trip and a tick, which is longer. */
  private static final int STEP_MILLIS = 8;

  private static final int LAST_OFFSET_MILLIS = 112;
  private static final List<String> KEYS = createNames("key", 12);

  enum Fault {
    PARENT_LEADER_LOSES_POWER,
    CHILD_LEADER_LOSES_POWER,
    PARENT_LEADER_IS_ISOLATED,
    ALL_NODES_LOSE_POWER
  }

  static IntStream listOffsets() {
    return IntStream.iterate(
        0, offset -> offset <= LAST_OFFSET_MILLIS, offset -> offset + STEP_MILLIS);
  }

  static Stream<Arguments> listFaults() {
    return Stream.of(Fault.values())
        .flatMap(fault -> listOffsets().mapToObj(offset -> Arguments.of(fault, offset)));
  }

  @ParameterizedTest
  @MethodSource("listFaults")
  void everyEventTakesEffectOnceAndInOrder(Fault fault, int offsetMillis) {
    startSplitUntilChildLeads();
    List<String> events = new ArrayList<>(List.of("first"));
    List<CompletableFuture<Outcome>> outcomes = new ArrayList<>();
    for (int millis = 0; millis <= LAST_OFFSET_MILLIS; millis += STEP_MILLIS) {
      events.add("event at " + millis);
      KEYS.forEach(key -> outcomes.add(submitEvent(key, events.getLast())));
      if (millis == offsetMillis) {
        assertOffsetsSpanTheCutover(offsetMillis);
        injectFault(fault);
      }
      runFor(Duration.ofMillis(STEP_MILLIS));
    }
    runFor(Duration.ofSeconds(2));
    cluster.getNodes().forEach(SimulatedNode::start);
    cluster.getNodes().forEach(node -> setIsolated(node, false));

    awaitProcessed(outcomes);
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    assertEmitsOfEach(KEYS, events.toArray(String[]::new));
    KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(events.size()));
  }

  /** The others may finish the split without the survivor, which then lacks its last steps. */
  @ParameterizedTest
  @MethodSource("listOffsets")
  void recoveryFromALaggingSurvivorKeepsEveryKey(int offsetMillis) {
    startSplitUntilChildLeads();
    SimulatedNode survivor =
        cluster.getNodes().stream()
            .filter(node -> node.getLeadingTerm(0) == 0 && node.getLeadingTerm(CHILD) == 0)
            .findFirst()
            .orElseThrow();
    runFor(Duration.ofMillis(offsetMillis));
    setIsolated(survivor, true);
    runFor(Duration.ofSeconds(2));
    int[] lostIds =
        cluster.getNodes().stream()
            .mapToInt(SimulatedNode::getId)
            .filter(id -> id != survivor.getId())
            .toArray();
    clearNodes(lostIds);
    setIsolated(survivor, false);
    startNodes(lostIds);
    recoverCluster();

    assertKeysContinue();
  }

  @Test
  void parentThatHasLostItsCutoverLeavesTheKeysToItsChild() {
    List<NodeStorage> copies = copyStoragesDuringSplit();
    restoreNodes(copies, 4, 5, 6);

    assertKeysContinue();
    assertThat(readCount(MOVED_KEY)).isEqualTo(1);
  }

  @Test
  void childWhoseCopiesPredateItsSplitWaitsUntilItsParentHasItsKeysAgain() {
    List<NodeStorage> copies = copyStoragesDuringSplit();
    restoreNodes(copies, 1, 2, 3);

    Response.RecoveryPlan plan = createOperator().recover();
    assertThat(plan.applied()).as("%s is applied", plan).isFalse();
    assertThat(plan.keylessPartitions()).containsExactly(CHILD);
    assertThat(plan.waitingPartitions()).containsExactly(CHILD);
    assertThat(plan.refusals()).singleElement().asString().contains("--accept-empty-partitions");
    assertThat(describeWaits(cluster.findLeader(CHILD).orElseThrow().getId()))
        .contains("predates the partition's split");

    restoreNodes(copies, 4, 5, 6);
    assertKeysContinue();
  }

  @Test
  void childWithoutKeysContinuesFromALostNodeThatReturns() {
    List<NodeStorage> copies = copyStoragesDuringSplit();
    runFor(Duration.ofMillis(100));
    getNode(3).losePower();
    restoreNodes(copies, 1, 2);
    assertThat(createOperator(3).createPlan().keylessPartitions()).containsExactly(CHILD);

    startNodes(3);
    applyRecovery(createOperator().setSourceNode(3));

    assertKeysContinue();
    assertThat(readCount(MOVED_KEY)).isEqualTo(1);
  }

  @Test
  void recoveryDoesNotReplaceTheLastCopyOfAParentThatHasItsChildsKeys() {
    List<NodeStorage> copies = copyStoragesDuringSplit();
    stopAllNodes();
    clearNodes(6);
    startCopies(copies, 1, 2, 3, 4);
    startNodes(5, 6);

    Response.RecoveryPlan plan = createOperator().recover();
    assertThat(plan.applied()).as("%s is applied", plan).isFalse();
    assertThat(plan.refusals()).singleElement().asString().contains("nodes [4]", "stop node 5");

    getNode(5).losePower();
    recoverCluster(5);
    assertKeysContinue();
  }

  @Test
  void childWhoseCopiesPredateItsSplitStartsWithoutKeysOnceThatIsAccepted() {
    List<NodeStorage> copies = copyStoragesDuringSplit();
    startCopies(copies, 1, 2, 3);
    Response.RecoveryPlan plan = recoverCluster();
    applyRecovery(createOperator().acceptEmptyPartitions());
    client = connectClient(new SimulatedClient(cluster, "later-client"));

    assertThat(plan.partitions())
        .extracting(
            Response.PartitionRecovery::partition, Response.PartitionRecovery::lastEntryTime)
        .containsExactly(tuple(CHILD, 0L));
    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .extracting(LossReport.PartitionLoss::partition, LossReport.PartitionLoss::lostAfter)
        .containsExactly(tuple(CHILD, Instant.EPOCH));
    enableCalls();
    producer = openProducer(ProducerSettings.anonymous());
    processEvents(KEYS, "after the recovery");
    KEYS.forEach(
        key ->
            assertThat(readCount(key))
                .as(key)
                .isEqualTo(Placement.hashKey(key) < MIDDLE_HASH ? 2 : 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lossReportCountsNoMessageForAnotherPartition(boolean isLogOverwritten) {
    List<NodeStorage> copies = sendMessagesAroundCopies(/* senderKey= */ KEPT_KEY);
    for (int count = 0; count < 300 && isLogOverwritten; count++) {
      processEvent(KEPT_KEY, createRandomText(10_000));
    }
    restoreNodes(copies, 1, 2, 3);
    client = connectClient(new SimulatedClient(cluster, "later-client"));

    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .extracting(LossReport.PartitionLoss::partition, LossReport.PartitionLoss::lostMessageCount)
        .containsExactly(tuple(CHILD, isLogOverwritten ? 5L : 0L));
    enableCalls();
    runFor(Duration.ofSeconds(5));
    assertThat(readCount(MOVED_KEY)).as("inputs").isEqualTo(isLogOverwritten ? 6 : 11);
  }

  @Test
  void lossReportCountsEachRepeatableMessageOnce() {
    List<NodeStorage> copies = sendMessagesAroundCopies(/* senderKey= */ MOVED_KEY);
    splitAt(MIDDLE_HASH / 2);
    restoreNodes(copies, 1, 2, 3);
    client = connectClient(new SimulatedClient(cluster, "later-client"));

    assertThat(awaitResult(client.getAdmin().getLossReport()).partitions())
        .filteredOn(loss -> loss.partition() == CHILD)
        .extracting(LossReport.PartitionLoss::repeatableMessageCount)
        .containsExactly(10L);
  }

  /** The parent is on nodes 4 to 6 then. Each side gets five messages before, and five after. */
  private List<NodeStorage> sendMessagesAroundCopies(String senderKey) {
    copyStoragesDuringSplit();
    eventHandler =
        (context, event) -> {
          for (int count = 0; count < 5 && event.equals("send"); count++) {
            context.send(ITEMS, MOVED_KEY, "message");
            context.send(ITEMS, KEPT_KEY, "message");
          }
          if (event.equals("message")) {
            context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
          }
        };
    processEvent(senderKey, "send");
    runFor(Duration.ofSeconds(2));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    processEvent(senderKey, "send");
    runFor(Duration.ofSeconds(2));
    return copies;
  }

  /**
   * Finishes a split whose parent moves to nodes 4 to 6, and returns copies from before its end.
   */
  @Test
  void childThatStartsWithoutKeysPausesThoseOfItsRecordedCalls() {
    archive = SimulatedArchive.createEmpty(simulator);
    eventHandler =
        (context, event) -> {
          if (context.key().equals(MOVED_KEY)) {
            context.callAsync("text", TEXTS, event);
          }
        };
    List<NodeStorage> copies = copyStoragesDuringSplit();
    runFor(Duration.ofSeconds(5));
    startCopies(copies, 1, 2, 3);
    applyRecovery(createOperator().ignoreArchive());
    applyRecovery(createOperator().ignoreArchive().acceptEmptyPartitions());
    client = connectClient(new SimulatedClient(cluster, "later-client"));

    assertThat(awaitResult(client.getAdmin().listPausedKeys(100)))
        .extracting(Response.FailedInvocation::key)
        .containsExactly(MOVED_KEY);
  }

  private List<NodeStorage> copyStoragesDuringSplit() {
    joiningNodeCount = 3;
    nodeSettings = nodeSettings.withLimits(EngineLimits.DEFAULT.withFullEntryBytes(256));
    startCluster();
    processEvents(KEYS, "first");
    // Small batches make the copy outlast the move of the parent to the other three nodes.
    processEvents(createNames("filler".repeat(30), 2_000), "first");
    runFor(ClusterSettings.DEFAULT.rebalanceDelay());
    startSplit(MIDDLE_HASH);
    waitUntil(
        "the parent has moved",
        () ->
            Collections.disjoint(
                cluster.findNewestPlacement().getGroup(0).replicas(), List.of(1, 2, 3)));
    assertThat(isCutOver(MIDDLE_HASH)).isFalse();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    processEvent(MOVED_KEY, "in the child");
    return copies;
  }

  private void assertKeysContinue() {
    client = connectClient(new SimulatedClient(cluster, "later-client"));
    waitUntil("the split has finished", () -> isCutOver(MIDDLE_HASH));
    enableCalls();
    producer = openProducer(ProducerSettings.named("main"));
    processEvents(KEYS, "after the recovery");
    KEYS.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(2));
  }

  private void startSplitUntilChildLeads() {
    startCluster();
    processEvents(KEYS, "first");
    // The command fails until the controller has a report of the parent.
    runFor(Duration.ofSeconds(3));
    var _ = client.getClusterAdmin().startSplit(MIDDLE_HASH);
    waitUntil("the child has a leader", () -> cluster.findLeader(CHILD).isPresent());
  }

  private void assertOffsetsSpanTheCutover(int offsetMillis) {
    if (offsetMillis == 0 || offsetMillis == LAST_OFFSET_MILLIS) {
      assertThat(isCutOver(MIDDLE_HASH))
          .as("the cutover precedes offset %d", offsetMillis)
          .isEqualTo(offsetMillis > 0);
    }
  }

  private void injectFault(Fault fault) {
    switch (fault) {
      case PARENT_LEADER_LOSES_POWER -> findLeader().losePower();
      case CHILD_LEADER_LOSES_POWER -> cluster.findLeader(CHILD).orElseThrow().losePower();
      case PARENT_LEADER_IS_ISOLATED -> setIsolated(findLeader(), true);
      case ALL_NODES_LOSE_POWER -> stopAllNodes();
    }
  }

  private void setIsolated(SimulatedNode node, boolean isIsolated) {
    BiConsumer<String, String> action =
        isIsolated ? cluster.getNetwork()::blockLink : cluster.getNetwork()::unblockLink;
    for (SimulatedNode peer : cluster.getNodes()) {
      if (!peer.equals(node)) {
        action.accept(node.getHost(), peer.getHost());
        action.accept(peer.getHost(), node.getHost());
      }
    }
  }
}
