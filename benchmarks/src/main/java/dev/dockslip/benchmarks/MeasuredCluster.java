package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.resources.ServerProcess;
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
    @Nullable Integer killSeconds) {

  /** Returns the nodes' processes, or none if they are remote or one will be replaced. */
  List<ServerProcess> listServers() {
    return localCluster == null || killSeconds != null
        ? List.of()
        : localCluster.getNodes().stream().map(MeasuredCluster::findProcess).toList();
  }

  /** Schedules the kill and the restart, if there are any. */
  Optional<NodeRestart> scheduleRestart(BenchOptions options, PrintWriter progress) {
    return localCluster == null || killSeconds == null
        ? Optional.empty()
        : Optional.of(new NodeRestart(localCluster, options, killSeconds, progress));
  }

  private static ServerProcess findProcess(LocalNode node) {
    node.checkAlive();
    return new ServerProcess(
        ProcessHandle.of(node.getPid()).orElseThrow(), node.getDataDirectory());
  }
}
