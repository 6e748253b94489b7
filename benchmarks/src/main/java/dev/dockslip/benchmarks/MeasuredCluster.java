package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.resources.ServerProcess;
import dev.dockslip.client.ClientConfiguration;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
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
  private static final int DOWNTIME_SECONDS = 5;

  /** Returns the nodes' processes, or none if they are remote or one will be replaced. */
  List<ServerProcess> listServers() {
    return localCluster == null || killSeconds != null
        ? List.of()
        : localCluster.getNodes().stream().map(MeasuredCluster::findProcess).toList();
  }

  /** Schedules the kill, if there is one. The future completes once the node is ready again. */
  CompletableFuture<Void> scheduleRestart(PrintWriter progress) {
    if (localCluster == null || killSeconds == null) {
      return CompletableFuture.completedFuture(null);
    }
    LocalNode node = localCluster.getNodes().getFirst();
    return CompletableFuture.runAsync(
            node::kill, CompletableFuture.delayedExecutor(killSeconds, TimeUnit.SECONDS))
        .thenRunAsync(
            () -> {
              long startNanos = System.nanoTime();
              node.start();
              localCluster.awaitReady(LocalCluster.START_TIMEOUT);
              progress.printf(
                  "Restarted node %d: ready after %d ms%n",
                  node.getId(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
            },
            CompletableFuture.delayedExecutor(DOWNTIME_SECONDS, TimeUnit.SECONDS));
  }

  private static ServerProcess findProcess(LocalNode node) {
    node.checkAlive();
    return new ServerProcess(
        ProcessHandle.of(node.getPid()).orElseThrow(), node.getDataDirectory());
  }
}
