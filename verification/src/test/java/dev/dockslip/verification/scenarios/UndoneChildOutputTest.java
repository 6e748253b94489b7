package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.NodeStorage;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The emits of a child whose split is undone, when a recovery leaves out another partition. */
final class UndoneChildOutputTest extends SplitScenario {
  /** Partition 0 is on node 1, and partition 1 on node 2. */
  private static final long FIRST_SPLIT_HASH = MIDDLE_HASH / 2;

  private static final long SECOND_SPLIT_HASH = MIDDLE_HASH + FIRST_SPLIT_HASH;
  private static final String FIRST_KEY = findKey("first", FIRST_SPLIT_HASH, MIDDLE_HASH - 1);
  private static final String SECOND_KEY = findKey("second", SECOND_SPLIT_HASH, Long.MAX_VALUE);

  UndoneChildOutputTest() {
    startsConsumer = false;
    partitionCount = 2;
  }

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration().withFoundingNodes(foundingNodeCount, /* replicaCount= */ 1);
  }

  @Test
  void childOfAnIntactPartitionWithTheUndoneIdHasOtherSequences() {
    startCluster();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    getNode(2).kill();
    int lostId = splitAndEmit(FIRST_SPLIT_HASH, FIRST_KEY);
    long lostSequence = readLastSequence(lostId);
    stopAllNodes();
    startNodes(2);
    restoreNodes(copies, 1, 3);

    assertThat(splitAndEmit(SECOND_SPLIT_HASH, SECOND_KEY)).isEqualTo(lostId);

    assertThat(readLastSequence(lostId)).isGreaterThan(lostSequence);
  }

  @Test
  void consumerOfAnUndoneChildAfterSkippedIdsFails() {
    startCluster();
    List<NodeStorage> copies = copyStorages(NodeStorage::copyFiles);
    stopAllNodes();
    restoreNodes(copies, 1, 3);
    int lostId = splitAndEmit(FIRST_SPLIT_HASH, FIRST_KEY);
    assertThat(lostId).isEqualTo(Placement.MAX_PARTITION_COUNT);
    startNodes(2);
    OutputConsumer earlier = subscribe();
    assertEmits(FIRST_KEY, "event");
    awaitResult(earlier.closeAsync());
    stopAllNodes();
    restoreNodes(copies, 1, 2, 3);

    OutputConsumer later = subscribe();

    assertThatThrownBy(() -> awaitResult(later.getTermination()))
        .hasMessageContaining("has handled emits of partitions [" + lostId + "], whose split");
  }

  /** Returns the child's id. */
  private int splitAndEmit(long firstHash, String key) {
    client = connectClient(new SimulatedClient(cluster, CLIENT_HOST + simulator.getNowNanos()));
    enableCalls();
    splitAt(firstHash);
    producer = openProducer(ProducerSettings.anonymous());
    processEvent(key, "event");
    return client.getPlacement().findPartition(key).id();
  }

  private long readLastSequence(int partition) {
    return awaitResult(client.peekEmits(LOG, partition, Long.MAX_VALUE, Duration.ZERO))
        .getLastSequence();
  }

  private OutputConsumer subscribe() {
    SimulatedClient process = new SimulatedClient(cluster, CONSUMER_HOST + simulator.getNowNanos());
    return consumer.subscribe(
        connectClient(process),
        LOG,
        ConsumerSettings.named(SUBSCRIPTION).withExecutor(process.getProcess()));
  }
}
