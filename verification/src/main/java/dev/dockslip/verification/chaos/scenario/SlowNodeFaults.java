package dev.dockslip.verification.chaos.scenario;

import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.verification.chaos.fault.CpuFaults;
import dev.dockslip.verification.chaos.fault.FaultyCluster;
import dev.dockslip.verification.chaos.fault.SystemCallFaults.DiskMode;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.load.Workload;
import dev.dockslip.verification.chaos.run.Statistics;
import java.util.List;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Makes one node at a time slow, although it keeps answering within the election timeout. */
final class SlowNodeFaults {
  private static final int FAULT_SECONDS = 20;
  private static final long WINDOW_US = 1_000_000;

  /** A narrow link carries this fraction of its load. */
  private static final double NARROW_LINK_FRACTION = 0.4;

  /** A handover takes one election. After a step-down, the slow node may win the first one. */
  private static final int MAX_ELECTION_COUNT = 2;

  private final ScenarioContext context;
  private final FaultyCluster cluster;
  private int faultCount;

  SlowNodeFaults(ScenarioContext context) {
    this.context = context;
    cluster = context.cluster();
    faultCount = context.random().nextInt(FaultyCluster.NODE_COUNT);
  }

  void runScenario() {
    runFault(
        "slow_disk",
        node -> {
          cluster.getSystemCalls().setDiskMode(node, DiskMode.SLOW);
          return () -> cluster.getSystemCalls().setDiskMode(node, DiskMode.HEALTHY);
        });
    runFault(
        "narrow_links",
        node -> {
          cluster.getNetwork().narrowLinks(node, NARROW_LINK_FRACTION);
          return cluster.getNetwork()::healLinks;
        });
    runFault("cpu_quota", CpuFaults::startThrottling);
    if (!context.run().getSettings().isShort()) {
      runFault("contended_core", CpuFaults::pinToContendedCore);
    }
  }

  /** {@code fault} starts on the given node, and returns the action that ends it. */
  private void runFault(String name, Function<LocalNode, Runnable> fault) {
    LocalNode node = cluster.getNodes().get(faultCount++ % FaultyCluster.NODE_COUNT);
    LocalNode observer = cluster.getPeers(node).getFirst();
    context.injectFault(
        "node %d has the fault %s".formatted(node.getId(), name),
        () -> {
          List<Response.Leader> leadersBefore = cluster.readLeaders(observer);
          Runnable endAction = fault.apply(node);
          try {
            Interval interval = context.holdFault(FAULT_SECONDS);
            long electionCount = countMostElections(leadersBefore, cluster.readLeaders(observer));
            context
                .getMeasurements()
                .requireAtMost(
                    name + "_recovery_ms",
                    5000,
                    statistics -> measureRecoveryMs(statistics, interval));
            context
                .getMeasurements()
                .requireAtMost(name + "_election_count", MAX_ELECTION_COUNT, _ -> electionCount);
          } finally {
            endAction.run();
          }
          if (!context.run().getSettings().isShort()) {
            context.recoverCluster();
            // The node takes its partitions one after another.
            context.sleepScaled(6);
          }
        });
  }

  private static long countMostElections(
      List<Response.Leader> before, List<Response.Leader> after) {
    return before.stream()
        .flatMapToLong(
            earlier ->
                after.stream()
                    .filter(later -> later.partition() == earlier.partition())
                    .mapToLong(later -> later.term() - earlier.term()))
        .max()
        .orElse(0);
  }

  /** Returns the end of the last window of {@code fault} whose p99 misses the latency goal. */
  private static long measureRecoveryMs(Statistics statistics, Interval fault) {
    return LongStream.iterate(
                fault.startUs() + WINDOW_US,
                endUs -> endUs <= fault.endUs(),
                endUs -> endUs + WINDOW_US)
            .filter(
                endUs ->
                    statistics.computeP99Ms(
                            Workload.LIVE_LOAD, new Interval(endUs - WINDOW_US, endUs))
                        > ScenarioContext.MAX_P99_MS)
            .map(endUs -> endUs - fault.startUs())
            .max()
            .orElse(0)
        / 1000;
  }
}
