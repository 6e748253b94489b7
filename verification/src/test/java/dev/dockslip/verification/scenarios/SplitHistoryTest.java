package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.LossReport;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A node returns after a recovery that has named it as lost, and the histories' splits differ. */
final class SplitHistoryTest extends SplitScenario {
  private static final List<String> KEYS = createNames("key", 60);

  /** Splits are given in sixteenths of the hash range. Partition 1 starts at 8. */
  private static final long HASH_UNIT = 1L << 59;

  private int replicaCount = 3;
  private List<String> activeKeys = KEYS;
  private Instant discardedEventTime = Instant.EPOCH;

  SplitHistoryTest() {
    startsConsumer = false;
    partitionCount = 2;
    joiningNodeCount = 1;
  }

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration().withFoundingNodes(foundingNodeCount, replicaCount);
  }

  @Override
  void configureNodes() {
    cluster.getNodes().getLast().kill();
  }

  @ParameterizedTest
  @CsvSource({
    "'', ''",
    "4, ''",
    "4 6 2, ''",
    "'', 4",
    "'', 4 6 2",
    "4, 4",
    "4, 12",
    "4, 6",
    "4 12, 12 4",
    "4, 4 2",
    "4 2, 4",
    "4, 12 14"
  })
  void keptCopyContinuesWithItsOwnSplits(String keptSplits, String discardedSplits) {
    startCluster();
    createTwoHistories(keptSplits, discardedSplits);

    applyRecovery(createOperator().setSourceNode(1));

    assertCounts(KEYS, 3);
    assertThat(readLosses())
        .hasSameSizeAs(client.getPlacement().partitions())
        .allSatisfy(loss -> assertThat(loss.lostAfter()).isBefore(discardedEventTime));
    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      clearNodes(nodeId);
      startNodes(nodeId);
    }
    waitUntilReady();
    enableCalls();
    processAllKeys();
    assertCounts(KEYS, 4);
  }

  @ParameterizedTest
  @CsvSource({"4, ''", "'', 4", "4, 4", "4, 12"})
  void discardedHistoryCanBeChosenAgain(String keptSplits, String discardedSplits) {
    startCluster();
    createTwoHistories(keptSplits, discardedSplits);
    applyRecovery(createOperator().setSourceNode(1));
    assertCounts(KEYS, 3);

    applyRecovery(createOperator().setSourceNode(3));

    assertCounts(KEYS, 2);
  }

  @Test
  void conflictBesideARunningPartitionIsRefused() {
    createConflictBesideAnIdlePartition("4", "6 2");

    Response.RecoveryPlan plan = createOperator().setSourceNode(1).recover();

    assertThat(plan.refusals()).singleElement().asString().contains("both histories have split");
    assertCounts(activeKeys, 2);
    assertThat(describeWaits(1)).contains("a copy is kept");
  }

  @ParameterizedTest
  @CsvSource({"4, 6", "6, 2", "4 2, 6"})
  void keptCopyWithConflictingSplitsContinuesBesideARunningPartition(
      String keptSplits, String discardedSplits) {
    createConflictBesideAnIdlePartition(keptSplits, discardedSplits);

    applyRecovery(createOperator().setSourceNode(1));

    assertCounts(activeKeys, 3);
  }

  @ParameterizedTest
  @CsvSource({"4, 6", "6, 2", "4 2, 6"})
  void messagesForARemovedChildReachTheKeptOwnersOnce(String keptSplits, String discardedSplits) {
    createConflictBesideAnIdlePartition(keptSplits, discardedSplits);
    String sender = findKey("sender", 8 * HASH_UNIT, Long.MAX_VALUE);
    eventHandler =
        (context, event) -> {
          if (context.key().equals(sender)) {
            activeKeys.forEach(key -> context.send(ITEMS, key, event));
          } else {
            countAndEmit(context, event);
          }
        };
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(sender, "to the discarded history");
    runFor(Duration.ofSeconds(5));
    assertCounts(activeKeys, 3);

    applyRecovery(createOperator().setSourceNode(1));

    assertCounts(activeKeys, 4);
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(sender, "to the kept history");
    runFor(Duration.ofSeconds(5));
    assertCounts(activeKeys, 5);
  }

  @Test
  @ExpectedFailure(bugs = "OPS-F1", message = "both histories have split")
  void keptCopyWithFewerSplitsContinuesBesideARunningPartition() {
    createConflictBesideAnIdlePartition("4", "6 2");

    applyRecovery(createOperator().setSourceNode(1));

    assertCounts(activeKeys, 3);
  }

  @Test
  void childOfTheDiscardedHistoryIsSplitAgainInTheOldestFormat() {
    startClusterInTheOldestFormat();
    createTwoHistories("", "4");

    applyRecovery(createOperator().setSourceNode(1));

    assertCounts(KEYS, 3);
  }

  @Test
  @ExpectedFailure(bugs = "OPS-F1", message = "partitions after the recovery")
  void childOfTheKeptHistoryReturnsInTheOldestFormat() {
    startClusterInTheOldestFormat();
    createTwoHistories("4", "");

    applyRecovery(createOperator().setSourceNode(1));

    assertThat(cluster.findNewestPlacement().partitions())
        .as("partitions after the recovery")
        .hasSize(3);
    assertCounts(KEYS, 3);
  }

  @ParameterizedTest
  @CsvSource({"'', false", "12, true"})
  void clientIsToldOnlyOfASplitThatIsUndone(String keptSplits, boolean isUndone) {
    startCluster();
    createTwoHistories(keptSplits, "4");
    CompletableFuture<Void> undoneSplit = client.awaitUndoneSplit();

    applyRecovery(createOperator().setSourceNode(1));

    assertThat(undoneSplit.isDone()).isEqualTo(isUndone);
  }

  @Test
  void lostIntervalCoversTheDiscardedHistoryOfACopyThatRanInIsolation() {
    startCluster();
    getNode(3).kill();
    processAllKeys();
    stopAllNodes();
    startNodes(3);
    recoverCluster(1, 2);
    processAllKeys();
    Instant eventTime = getTrueTime();
    stopAllNodes();
    startNodes(1, 2);
    startNodes(3);

    applyRecovery(createOperator().setSourceNode(1));

    assertCounts(KEYS, 1);
    assertThat(readLosses())
        .hasSize(2)
        .allSatisfy(loss -> assertThat(loss.lostAfter()).isBefore(eventTime));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "4", "4 2"})
  void partitionThatWasNotRecoveredReturnsWithItsSplits(String laterSplits) {
    foundingNodeCount = 2;
    replicaCount = 1;
    startCluster();
    List<String> keys =
        KEYS.stream().filter(key -> client.getPlacement().findPartition(key).id() == 1).toList();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    runSplits("12 14");
    processAllKeys();
    stopAllNodes();
    restoreNodes(copies, 1);
    startNodes(3);
    connectNewClient(1);
    enableCalls();
    runSplits(laterSplits);

    startNodes(2);

    assertCounts(keys, 1);
    waitUntilReady();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "400, false", "400, true"})
  void planHasTheTimeOfEachCopyAfterManyReads(int readCount, boolean changesChild) {
    startCluster();
    Instant startTime = getTrueTime().minusSeconds(1);
    processAllKeys();
    runSplits("4");
    if (changesChild) {
      processAllKeys();
    }
    for (Placement.Partition partition : client.getPlacement().partitions()) {
      String key = findKey("key", partition.firstHash(), partition.firstHash() + HASH_UNIT);
      for (int index = 0; index < readCount; index++) {
        readCount(key);
      }
    }
    stopAllNodes();
    clearNodes(1, 2);
    startNodes(1, 2, 3);

    Response.RecoveryPlan plan = recoverCluster();

    assertThat(plan.partitions())
        .hasSize(3)
        .allSatisfy(
            partition ->
                assertThat(Instant.ofEpochMilli(partition.lastEntryTime())).isAfter(startTime));
    assertCounts(KEYS, changesChild ? 2 : 1);
  }

  /** Node 1 keeps a history with three events per key, and nodes 2 to 4 run one with two. */
  private void createTwoHistories(String keptSplits, String discardedSplits) {
    processAllKeys();
    runFor(Duration.ofSeconds(5));
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    runSplits(keptSplits);
    processAllKeys();
    processAllKeys();
    runFor(Duration.ofSeconds(5));
    stopAllNodes();
    clearNodes(2);
    startNodes(2);
    restoreNodes(copies, 3);
    startNodes(4);
    connectNewClient(3);
    enableCalls();
    waitUntil("node 1 has no replica", () -> cluster.findNewestPlacement().listGroups(1).isEmpty());
    runSplits(discardedSplits);
    processAllKeys();
    discardedEventTime = getTrueTime();
    for (int startCount = 0; startCount < 2; startCount++) {
      getNode(1).losePower();
      startNodes(1);
      assertThat(describeWaits(1)).contains("--source-node 1");
    }
    assertCounts(activeKeys, 2);
  }

  private void startClusterInTheOldestFormat() {
    startCluster(
        () -> {
          cluster.getNodes().forEach(node -> node.setMaxFormatVersion(FormatVersions.MIN));
          stopAllNodes();
          startNodes(1, 2, 3);
        });
  }

  /** Only partition 0 has events, so node 1 keeps no copy of partition 1. */
  private void createConflictBesideAnIdlePartition(String keptSplits, String discardedSplits) {
    startCluster();
    activeKeys = KEYS.stream().filter(key -> Placement.hashKey(key) < 8 * HASH_UNIT).toList();
    createTwoHistories(keptSplits, discardedSplits);
  }

  private void runSplits(String positions) {
    for (String position :
        positions.lines().flatMap(line -> List.of(line.split(" ", -1)).stream()).toList()) {
      splitAt(Long.parseLong(position) * HASH_UNIT);
      waitUntil(
          "the split has finished",
          () ->
              cluster.findNewestPlacement().partitions().stream()
                  .noneMatch(Placement.Partition::isPending));
    }
  }

  private void processAllKeys() {
    connectNewClient(3);
    producer = openProducer(ProducerSettings.anonymous());
    processEvents(activeKeys, "event");
  }

  private void connectNewClient(int preferredNodeId) {
    int nodeId = getNode(preferredNodeId).isRunning() ? preferredNodeId : 1;
    client =
        connectClient(
            new SimulatedClient(cluster, CLIENT_HOST + simulator.getNowNanos()),
            List.of(getNode(nodeId).getClientAddress()));
  }

  private void assertCounts(List<String> keys, int expectedCount) {
    connectNewClient(3);
    keys.forEach(key -> assertThat(readCount(key)).as(key).isEqualTo(expectedCount));
  }

  private List<LossReport.PartitionLoss> readLosses() {
    return awaitResult(client.getAdmin().getLossReport()).partitions();
  }
}
