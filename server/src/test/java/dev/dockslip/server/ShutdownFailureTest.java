package dev.dockslip.server;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShutdownFailureTest {
  /** The node has no peers, so it cannot lose its leadership and finish its shutdown early. */
  @Test
  void storageFailureDuringHandoverHaltsTheNode(@TempDir Path directory) throws IOException {
    try (ScriptedCluster cluster =
        new ScriptedCluster(LocalCluster.builder(directory).nodeCount(1), Map.of())) {
      cluster.service.setLatency(Duration.ofSeconds(25));
      cluster.runScript("key", Action.CALL_ASYNC.with("topic"));
      waitUntil("the call is sent", () -> !cluster.service.getAttempts("topic").isEmpty());
      LocalNode leader = cluster.findLeader("key");
      ProcessHandle.of(leader.getPid()).orElseThrow().destroy();
      waitUntil("the shutdown has started", () -> !isReady(leader));

      Files.move(leader.getDataDirectory().resolve("state"), directory.resolve("lost-state"));
      exceedLogRetention(cluster);

      waitUntil("the leader exits", () -> !leader.isAlive());
      assertThatThrownBy(leader::checkAlive).hasMessageContaining("exited with status 70");
      assertThat(leader.getLogFile())
          .content()
          .contains("stops after a fatal error", "StateStoreException");
    }
  }

  /** Forces a checkpoint. */
  private static void exceedLogRetention(ScriptedCluster cluster) {
    SplittableRandom random = new SplittableRandom(1);
    byte[] bytes = new byte[100_000];
    for (int index = 0; index < 200; index++) {
      random.nextBytes(bytes);
      String value = Base64.getEncoder().encodeToString(bytes);
      var _ = cluster.submitScript("key", Action.PUT_ENTRY.with("entry-" + index, value));
    }
  }

  private static boolean isReady(LocalNode node) {
    try {
      var connection =
          (HttpURLConnection) node.getHttpUrl().resolve("/health/ready").toURL().openConnection();
      return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
