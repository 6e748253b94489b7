package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.resources.ServerProcess;
import dev.dockslip.benchmarks.verify.Violations;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The cluster of one run.
 *
 * @param localCluster null for a remote cluster
 * @param killSeconds when to kill a node, from the end of the preload; null for never
 */
record MeasuredCluster(
    ClientConfiguration clientConfiguration,
    @Nullable LocalCluster localCluster,
    @Nullable Integer killSeconds,
    boolean countsSystemCalls) {

  /** Returns the nodes' processes, or none if they are remote or one will be replaced. */
  List<ServerProcess> listServers() {
    return localCluster == null || killSeconds != null
        ? List.of()
        : localCluster.getNodes().stream().map(this::findProcess).toList();
  }

  /** Schedules the kill and the restart, if there are any. */
  Optional<Restart> scheduleRestart(
      BenchOptions options, PrintWriter progress, Violations violations)
      throws InterruptedException {
    if (localCluster == null || killSeconds == null) {
      return Optional.empty();
    }
    return Optional.of(
        options.outageSeconds == 0
            ? new NodeRestart(localCluster, options, killSeconds, progress)
            : new ClusterOutage(
                localCluster, clientConfiguration, options, killSeconds, progress, violations));
  }

  private ServerProcess findProcess(LocalNode node) {
    node.checkAlive();
    return new ServerProcess(
        ProcessHandle.of(node.getPid()).orElseThrow(), node.getDataDirectory(), countsSystemCalls);
  }
}
