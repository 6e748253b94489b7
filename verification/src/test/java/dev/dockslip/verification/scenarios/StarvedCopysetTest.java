package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Submission;
import dev.dockslip.engine.replication.CpuSample;
import dev.dockslip.protocol.Placement;
import dev.dockslip.testsupport.ExpectedFailure;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No node of one copyset can carry its partitions, while another copyset has capacity. */
class StarvedCopysetTest extends LoadScenario {
  private static final int EVENTS_PER_PARTITION_AND_SECOND = 100;

  StarvedCopysetTest() {
    foundingNodeCount = 6;
    partitionCount = 6;
    startsConsumer = false;
    eventHandler = (_, _) -> {};
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backlogEndsWithinThirtySeconds(boolean isSecondNodeDown) {
    Load load = startLoad();
    List<SimulatedNode> copyset = listReplicas();

    limitCapacity(copyset.get(0), /* capacityPerSecond= */ 20, new CpuSample(0, 50));
    if (isSecondNodeDown) {
      copyset.get(1).losePower();
    } else {
      limitCapacity(copyset.get(1), /* capacityPerSecond= */ 20, new CpuSample(0, 50));
    }
    limitCapacity(copyset.get(2), /* capacityPerSecond= */ 130, new CpuSample(30, 0));
    runFor(Duration.ofSeconds(30));
    load.maxLatency = Duration.ZERO;
    Placement placement = cluster.findNewestPlacement();
    runFor(Duration.ofSeconds(20));

    assertThat(load.maxLatency).isLessThan(Duration.ofMillis(200));
    assertThat(cluster.findNewestPlacement()).isEqualTo(placement);
  }

  @Test
  @ExpectedFailure(bugs = "J11", message = "latency after 30 s")
  void backlogOfThreeStarvedNodesEndsWithinThirtySeconds() {
    Load load = startLoad();

    listReplicas()
        .forEach(node -> limitCapacity(node, /* capacityPerSecond= */ 80, new CpuSample(0, 50)));
    runFor(Duration.ofSeconds(30));
    load.maxLatency = Duration.ZERO;
    runFor(Duration.ofSeconds(5));

    assertThat(load.maxLatency).as("latency after 30 s").isLessThan(Duration.ofMillis(200));
  }

  @Test
  void nothingMovesIfTheOtherCopysetIsSaturatedToo() {
    startLoad();
    Placement placement = cluster.findNewestPlacement();

    cluster
        .getNodes()
        .forEach(node -> limitCapacity(node, /* capacityPerSecond= */ 130, new CpuSample(30, 0)));
    limitCapacity(listReplicas().getFirst(), /* capacityPerSecond= */ 20, new CpuSample(0, 50));
    runFor(Duration.ofSeconds(20));

    assertThat(cluster.findNewestPlacement()).isEqualTo(placement);
  }

  @Test
  void starvedNodeThatDoesNotKeepUpStopsTakingPartitionsFromAnOverloadedPeer() {
    foundingNodeCount = 3;
    partitionCount = 12;
    startLoad();
    SimulatedNode peer = cluster.getNodes().getFirst();
    List<SimulatedNode> starvedNodes = cluster.getNodes().subList(1, 3);
    starvedNodes.forEach(
        node -> limitCapacity(node, /* capacityPerSecond= */ 20, new CpuSample(0, 80)));
    waitUntil("the peer leads all partitions", () -> countLedPartitions(peer) == partitionCount);

    limitCapacity(peer, /* capacityPerSecond= */ 95, new CpuSample(10, 30));
    waitUntil("a hold has ended", () -> countLedPartitions(peer) < partitionCount);
    runFor(Duration.ofSeconds(15));

    // The second partition can return before the first has reported delayed commits.
    assertThat(starvedNodes).extracting(this::countLedPartitions).allMatch(count -> count <= 2);
  }

  private long countLedPartitions(SimulatedNode node) {
    return IntStream.range(0, partitionCount).filter(id -> node.getLeadingTerm(id) > 0).count();
  }

  private List<SimulatedNode> listReplicas() {
    List<Integer> replicaIds =
        cluster.findNewestPlacement().getGroup(partitionCount - 1).replicas();
    return cluster.getNodes().stream().filter(node -> replicaIds.contains(node.getId())).toList();
  }

  private static void limitCapacity(SimulatedNode node, int capacityPerSecond, CpuSample sample) {
    node.repeatCpuSample(sample);
    node.setWorkerCosts(
        new SimulatedWorkerScheduler.Costs(TimeUnit.SECONDS.toNanos(1) / capacityPerSecond, 0));
  }

  private Load startLoad() {
    startCluster();
    cluster.getNodes().forEach(node -> node.repeatCpuSample(new CpuSample(60, 0)));
    Load load =
        new Load(
            "load",
            () -> Submission.of(ITEMS, "key" + simulator.getRandom().nextInt(1000), "event"));
    load.eventsPerSecond = EVENTS_PER_PARTITION_AND_SECOND * partitionCount;
    runFor(Duration.ofSeconds(4));
    return load;
  }
}
