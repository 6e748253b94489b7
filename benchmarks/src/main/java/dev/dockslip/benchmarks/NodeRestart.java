package dev.dockslip.benchmarks;

import dev.dockslip.benchmarks.load.RateResult;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.PrintWriter;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The kill and the restart of {@code --kill-at}, and their figures. */
final class NodeRestart implements Restart {
  private static final int DOWNTIME_SECONDS = 5;

  /** The second of the first rate's measurement in which the node is killed. */
  private final int killSecond;

  private final PrintWriter progress;
  private final CompletableFuture<Long> readyMillis;

  /** Schedules the kill. The first rate's warm-up starts now. */
  NodeRestart(LocalCluster cluster, BenchOptions options, int killSeconds, PrintWriter progress) {
    this.progress = progress;
    killSecond = killSeconds - options.warmUpSeconds;
    LocalNode node = cluster.getNodes().getFirst();
    readyMillis =
        CompletableFuture.runAsync(
                node::kill, CompletableFuture.delayedExecutor(killSeconds, TimeUnit.SECONDS))
            .thenApplyAsync(
                _ -> measureStart(cluster, node),
                CompletableFuture.delayedExecutor(DOWNTIME_SECONDS, TimeUnit.SECONDS));
  }

  @Override
  public void awaitRecovery() {
    readyMillis.join();
  }

  @Override
  public List<RateResult> addFigures(List<RateResult> results) {
    List<Long> maxMsBySecond = results.getFirst().measurement().callFreeMaxMsBySecond();
    progress.println("The longest call-free latency of each second, in ms: " + maxMsBySecond);
    Map<String, Number> figures = new LinkedHashMap<>();
    int restartSecond = killSecond + DOWNTIME_SECONDS;
    if (killSecond > 0 && restartSecond < maxMsBySecond.size()) {
      // The events that are in flight at the kill were due in the second before it.
      figures.put(
          "failover_call_free_max_ms",
          Collections.max(maxMsBySecond.subList(killSecond - 1, restartSecond)));
      figures.put(
          "restart_call_free_max_ms",
          Collections.max(maxMsBySecond.subList(restartSecond, maxMsBySecond.size())));
    }
    figures.put("restart_ready_ms", readyMillis.join());
    return Restart.extendFirstResult(results, figures);
  }

  private static long measureStart(LocalCluster cluster, LocalNode node) {
    long startNanos = System.nanoTime();
    node.start();
    cluster.awaitReady(LocalCluster.START_TIMEOUT);
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }
}
