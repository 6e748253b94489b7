package dev.dockslip.verification.simulation;

import dev.dockslip.verification.simulation.kernel.SimulatedCluster;
import dev.dockslip.verification.simulation.kernel.SimulatedNode;
import dev.dockslip.verification.simulation.kernel.Simulator;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Checks that no node holds a partition's lease after the leader of a later term has held it. */
public final class LeaseMonitor {
  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final SimulatedCluster cluster;
  private final Map<Integer, Long> maxTermsByPartition = new HashMap<>();
  private @Nullable String firstViolation;

  /** Starts to sample the leases of {@code cluster}. */
  public LeaseMonitor(SimulatedCluster cluster) {
    this.cluster = cluster;
    cluster.getSimulator().schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }

  public @Nullable String findViolation() {
    return firstViolation;
  }

  private void takeSample() {
    Simulator simulator = cluster.getSimulator();
    for (int partition : cluster.getConfiguration().partitionIds()) {
      for (SimulatedNode node : cluster.getNodes()) {
        long term = node.getLeaseTerm(partition);
        long maxTerm = maxTermsByPartition.merge(partition, term, Math::max);
        if (term != 0 && term < maxTerm && firstViolation == null) {
          firstViolation =
              "%s holds the lease of partition %d in term %d at %s, after a leader of term %d"
                  .formatted(
                      node.getHost(),
                      partition,
                      term,
                      Simulator.formatTime(simulator.getNowNanos()),
                      maxTerm);
        }
      }
    }
    simulator.schedule(SAMPLE_INTERVAL_NANOS, this::takeSample);
  }
}
