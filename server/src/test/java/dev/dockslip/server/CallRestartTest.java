package dev.dockslip.server;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CallRestartTest {
  @Test
  void sigtermOfOneOrAllNodesRepeatsNoAttempt(@TempDir Path directory) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      cluster.service.setLatency(Duration.ofSeconds(4));

      restartDuringCall(cluster, "leader", cluster.findLeader("key")::stop);
      restartDuringCall(cluster, "all", () -> stopAllNodes(cluster));
    }
  }

  private static void restartDuringCall(
      ScriptedCluster cluster, String topic, Runnable stopAction) {
    var outcome = cluster.submitScript("key", Step.Action.CALL.with(topic));
    waitUntil("the call is sent", () -> !cluster.service.getAttempts(topic).isEmpty());

    stopAction.run();
    cluster.nodes.start();

    assertThat(ScriptedCluster.awaitReply(outcome)).containsExactly("re: " + topic);
    assertThat(cluster.service.getAttempts(topic)).hasSize(1);
  }

  private static void stopAllNodes(ScriptedCluster cluster) {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (LocalNode node : cluster.nodes.getNodes()) {
        executor.execute(node::stop);
      }
    }
  }
}
