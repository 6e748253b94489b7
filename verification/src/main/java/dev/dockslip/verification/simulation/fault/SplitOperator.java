package dev.dockslip.verification.simulation.fault;

import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.verification.simulation.kernel.SimulatedClient;
import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * An operator who splits partitions through the production client, and aims a fault at the parent
 * or the child shortly after each step that it can observe.
 */
public final class SplitOperator {
  private static final int MAX_SPLIT_COUNT = 4;
  private static final double FAULT_PROBABILITY = 0.4;
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final Consumer<SimulatedNode> faults;
  private final SimulatedClient process;
  private int remainingCount;
  private boolean isStopped;

  private SplitOperator(SimulatedCluster cluster, Consumer<SimulatedNode> faults) {
    this.cluster = cluster;
    this.faults = faults;
    simulator = cluster.getSimulator();
    process = new SimulatedClient(cluster, "split-operator");
    remainingCount = simulator.getRandom().nextInt(1, MAX_SPLIT_COUNT + 1);
  }

  /** Starts to split at random times, and returns the action that ends that. Splits continue. */
  public static Runnable start(SimulatedCluster cluster, Consumer<SimulatedNode> faults) {
    SplitOperator operator = new SplitOperator(cluster, faults);
    operator.process.connect(ClientSettings.DEFAULTS, operator::scheduleSplit);
    return () -> {
      operator.isStopped = true;
      operator.process.kill();
    };
  }

  private void scheduleSplit(DockslipClient client) {
    process.getProcess().schedule(simulator.drawNanos(200, 4_000), () -> startSplit(client));
  }

  private void startSplit(DockslipClient client) {
    int parentId = simulator.drawElement(client.getPlacement().partitions()).id();
    long firstHash = client.getClusterAdmin().findMiddleHash(parentId);
    process.awaitResult(
        client.getClusterAdmin().startSplit(firstHash),
        _ -> {
          simulator.incrementCounter("split.started");
          scheduleFault(parentId, firstHash, /* maxDelayMillis= */ 2_000);
          pollCutover(client, parentId, firstHash);
          if (--remainingCount > 0) {
            scheduleSplit(client);
          }
        },
        _ -> {
          simulator.incrementCounter("split.refused");
          scheduleSplit(client);
        });
  }

  private void pollCutover(DockslipClient client, int parentId, long firstHash) {
    if (client.getPlacement().findPartitionByHash(firstHash).firstHash() == firstHash) {
      simulator.incrementCounter("split.cutovers_under_faults");
      scheduleFault(parentId, firstHash, /* maxDelayMillis= */ 200);
    } else {
      process
          .getProcess()
          .schedule(POLL_INTERVAL_NANOS, () -> pollCutover(client, parentId, firstHash));
    }
  }

  private void scheduleFault(int parentId, long firstHash, double maxDelayMillis) {
    if (simulator.drawChance(FAULT_PROBABILITY)) {
      simulator.schedule(
          simulator.drawNanos(maxDelayMillis / 200, maxDelayMillis),
          () -> injectFault(parentId, firstHash));
    }
  }

  private void injectFault(int parentId, long firstHash) {
    if (isStopped) {
      return;
    }
    List<Integer> ids = new ArrayList<>(List.of(parentId));
    cluster.findNewestPlacement().partitions().stream()
        .filter(partition -> partition.firstHash() == firstHash)
        .forEach(child -> ids.add(child.id()));
    cluster.findLeader(simulator.drawElement(ids)).ifPresent(faults);
  }
}
