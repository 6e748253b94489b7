package dev.dockslip.server.containment;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.containment.FaultyApplication.COUNT;
import static dev.dockslip.server.containment.FaultyApplication.KEYS;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.containment.FaultyApplication.Action;
import dev.dockslip.server.containment.FaultyApplication.EntryPoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts the processes that an input ends in a way that they cannot intercept. */
@EnabledOnOs(OS.LINUX)
class CrashLoopTest {
  /** Without a limit on the crashes, the nodes would stop for as long as the test lasts. */
  private static final int MAX_STOP_COUNT = 5;

  private @Nullable Future<Response.KeyState> read;

  @ParameterizedTest
  @CsvSource({"HANDLER, 3", "FUNCTION, 1"})
  void inputThatExitsInNativeCodeIsQuarantined(
      EntryPoint entryPoint, int nodeCount, @TempDir Path directory) throws IOException {
    try (LocalCluster cluster =
            LocalCluster.builder(directory)
                .nodeCount(nodeCount)
                .partitionCount(1)
                .applicationProvider(FaultyApplication.class)
                .setting("log.retention", "8MiB")
                .setting("limits.min-free-disk", "16MiB")
                .jvmOptions(List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"))
                .start();
        DockslipClient client = DockslipClient.connect(cluster.getClientAddresses())) {
      Producer producer = client.openProducer(ProducerSettings.anonymous());
      String key = "faulty-key";

      var outcome =
          producer.submit(
              KEYS, key, FaultyApplication.createEvent(entryPoint, Action.EXIT_IN_NATIVE_CODE));
      for (int stopCount = 0; !isPaused(client, key); stopCount += restartNodes(cluster)) {
        assertThat(stopCount).as("stopped processes").isLessThanOrEqualTo(MAX_STOP_COUNT);
        waitUntil(
            "the key is paused, or a node has stopped",
            () ->
                isPaused(client, key) || !cluster.getNodes().stream().allMatch(LocalNode::isAlive));
      }

      assertThat(awaitResult(client.getStateReader().readKey(KEYS.name(), key)).error())
          .contains("quarantined", "nodes stopped");
      assertThat(outcome).isNotDone();
      var other =
          producer.submit(
              KEYS, "other", FaultyApplication.createEvent(EntryPoint.HANDLER, Action.RETURN));
      assertThat(awaitResult(other).decodeReply(COUNT.codec())).contains(1);
      for (LocalNode node : cluster.getNodes()) {
        assertThat(Files.readAllBytes(node.getDataDirectory().resolve("running-inputs")))
            .asString(ISO_8859_1)
            .doesNotContain(key);
      }
    }
  }

  private static int restartNodes(LocalCluster cluster) {
    List<LocalNode> stopped = cluster.getNodes().stream().filter(node -> !node.isAlive()).toList();
    stopped.forEach(LocalNode::start);
    return stopped.size();
  }

  /** Never blocks, because the read may need a restart. */
  private boolean isPaused(DockslipClient client, String key) {
    if (read != null && read.state() == Future.State.SUCCESS && read.resultNow().paused()) {
      return true;
    }
    if (read == null || read.isDone()) {
      read = client.getStateReader().readKey(KEYS.name(), key);
    }
    return false;
  }
}
