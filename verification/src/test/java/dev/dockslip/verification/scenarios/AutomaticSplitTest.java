package dev.dockslip.verification.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.api.MapState;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.engine.NodeSettings;
import dev.dockslip.engine.control.SplitSettings;
import dev.dockslip.protocol.Placement;
import dev.dockslip.verification.simulation.kernel.ClusterConfiguration;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.SimulatedWorkerScheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The controller splits for added nodes, for size and for load, and only while that helps. */
final class AutomaticSplitTest extends LoadScenario {
  private static final MapState<String> ENTRIES = MapState.of("entries", String.class);
  private static final List<String> KEYS = createNames("key", 100);
  private static final long MAX_PARTITION_BYTES = 400_000;

  /** Gives a partition a capacity of 250 runs per second. */
  private static final SimulatedWorkerScheduler.Costs SLOW_RUNS =
      new SimulatedWorkerScheduler.Costs(Duration.ofMillis(4).toNanos(), 0);

  private SplitSettings splitSettings = SplitSettings.DEFAULT;

  @Override
  ClusterConfiguration createConfiguration() {
    return super.createConfiguration().withSplits(splitSettings);
  }

  @Test
  void everyNodeLeadsAfterGrowthBeyondTheFoundingPartitions() {
    partitionCount = 6;
    joiningNodeCount = 9;
    startCluster();
    List<String> events = new ArrayList<>();
    while (client.getPlacement().partitions().size() < 24 || !doAllNodesLead()) {
      assertThat(events).as("events until every node leads").hasSizeLessThan(60);
      events.add("event" + events.size());
      processEvents(KEYS, events.getLast());
      runFor(Duration.ofSeconds(2));
    }

    assertEmitsOfEach(KEYS, events.toArray(String[]::new));
    assertThat(cluster.findNewestPlacement().partitions()).hasSize(24);
  }

  @Test
  void largePartitionIsHalvedUntilItsPartsFit() {
    startClusterWithSizeLimit();
    KEYS.forEach(key -> processEvent(key, createRandomText(12_000)));
    runFor(Duration.ofSeconds(60));

    assertThat(client.getPlacement().partitions()).hasSize(4);
  }

  @Test
  void oneLargeKeyCausesNoSeriesOfSplits() {
    startClusterWithSizeLimit();
    KEYS.forEach(_ -> processEvent("large", createRandomText(12_000)));
    runFor(Duration.ofSeconds(60));

    assertThat(client.getPlacement().partitions()).hasSize(2);
  }

  @Test
  void rowsThatBothSidesKeepCauseNoSeriesOfSplits() {
    startClusterWithSizeLimit();
    createNames("producer".repeat(30), 1_500).stream()
        .map(name -> client.openProducerAsync(ProducerSettings.named(name)))
        .toList()
        .forEach(opening -> awaitResult(awaitResult(opening).closeAsync()));
    runFor(Duration.ofSeconds(40));

    assertThat(cluster.findNewestPlacement().partitions()).hasSize(2);
  }

  @Test
  void hotKeyLosesItsNeighbours() {
    startsConsumer = false;
    startCluster(SLOW_RUNS);
    runOverload(
        () -> simulator.drawChance(0.97) ? "hot" : simulator.drawElement(KEYS),
        Duration.ofSeconds(160));

    Placement placement = client.getPlacement();
    Placement.Partition owner = placement.findPartition("hot");
    assertThat(placement.getLastHash(owner)).isEqualTo(owner.firstHash());
    assertThat(placement.partitions()).hasSize(3);
  }

  @Test
  void overloadOfAllPartitionsCausesNoSplit() {
    startsConsumer = false;
    partitionCount = 2;
    startCluster(SLOW_RUNS);
    runOverload(() -> simulator.drawElement(KEYS), Duration.ofSeconds(70));

    assertThat(cluster.findNewestPlacement().partitions()).hasSize(2);
  }

  @Test
  void manualSettingPreventsSplits() {
    splitSettings = SplitSettings.MANUAL;
    partitionCount = 3;
    joiningNodeCount = 3;
    startCluster();
    runFor(Duration.ofSeconds(60));

    assertThat(cluster.findNewestPlacement().partitions()).hasSize(3);
  }

  private void startClusterWithSizeLimit() {
    splitSettings =
        new SplitSettings(/* isAutomatic= */ true, /* partitionsPerNode= */ 4, MAX_PARTITION_BYTES);
    // Only checkpointed rows count, so few may be dirty.
    NodeSettings defaults = NodeSettings.DEFAULT;
    nodeSettings =
        new NodeSettings(
            /* maxDirtyBytes= */ MAX_PARTITION_BYTES / 2,
            defaults.maxQueuedInputBytes(),
            defaults.maxBufferBytes(),
            defaults.maxBacklogBytes(),
            defaults.timerGracePeriod(),
            defaults.handlerTimeout(),
            defaults.limits());
    eventHandler = (context, event) -> context.state(ENTRIES).put(event.substring(0, 16), event);
    startCluster();
  }

  private void runOverload(Supplier<String> keys, Duration duration) {
    eventHandler = (context, _) -> context.state(COUNT).set(context.state(COUNT).orElse(0) + 1);
    Load load = new Load("load", () -> Submission.of(ITEMS, keys.get(), "event"));
    load.maxPendingCount = 100;
    load.eventsPerSecond = 1_000;
    runFor(duration);
    load.eventsPerSecond = 0;
    waitUntil("the pending events are processed", () -> load.getPendingCount() == 0);
  }

  private boolean doAllNodesLead() {
    List<SimulatedNode> leaders =
        client.getPlacement().partitions().stream()
            .flatMap(partition -> cluster.findLeader(partition.id()).stream())
            .toList();
    return leaders.containsAll(cluster.getNodes());
  }
}
