package dev.dockslip.server.containment;

import static dev.dockslip.server.Conditions.TIMEOUT;
import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.containment.ResourceApplication.KEYS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs {@link ResourceApplication} on one process with a small heap. */
class SharedProcessTest {
  private LocalCluster cluster;
  private LocalNode node;
  private DockslipClient client;
  private Producer producer;

  @BeforeEach
  void startNode(@TempDir Path directory) {
    cluster =
        LocalCluster.builder(directory)
            .nodeCount(1)
            .partitionCount(1)
            .applicationProvider(ResourceApplication.class)
            .setting("log.retention", "8MiB")
            .setting("limits.min-free-disk", "16MiB")
            .jvmOptions(
                List.of(
                    "-Xmx256m",
                    "-XX:TieredStopAtLevel=1",
                    "-Djdk.virtualThreadScheduler.parallelism=1"))
            .start();
    node = cluster.getNode(1);
    client = DockslipClient.connect(cluster.getClientAddresses());
    producer = client.openProducer(ProducerSettings.anonymous());
  }

  @AfterEach
  void stopNode() {
    cluster.close();
    client.close();
  }

  @Test
  void blockedFunctionsThatTogetherExceedTheHeapTakeTurns() {
    awaitProcessed(submitEvents(200, "call"));

    assertThat(node.getLogFile()).content().doesNotContain("OutOfMemoryError");
  }

  @Test
  void outOfMemoryErrorInWorkStealingPoolLeavesTheNodeRunning() {
    awaitProcessed(submitEvents(1, "fail in pool"));
  }

  @Test
  void shutdownHookOfApplicationRunsAfterTheNodeHasStopped() {
    String port = node.getClientListenAddress().replaceAll(".*:", "");
    awaitProcessed(List.of(producer.submit(KEYS, port, "add hook")));

    node.stop();

    assertThat(node.getLogFile()).content().contains("the hook ran after the node had stopped");
  }

  @Test
  void metricsNeedNoCarrierThread() throws IOException {
    awaitProcessed(submitEvents(1, "start spinning"));
    var connection =
        (HttpURLConnection) node.getHttpUrl().resolve("/metrics").toURL().openConnection();
    connection.setReadTimeout((int) TIMEOUT.toMillis());

    assertThat(connection.getResponseCode()).isEqualTo(HttpURLConnection.HTTP_OK);
    awaitProcessed(submitEvents(1, "stop spinning"));
  }

  @Test
  void caughtExitOfCodecInLargeBatchIsQuarantined() {
    List<CompletableFuture<Outcome>> outcomes =
        IntStream.range(0, 10_000)
            .mapToObj(
                index -> producer.submit(KEYS, "key-" + index, index % 100 == 99 ? "exit" : ""))
            .toList();

    for (int index = 99; index < outcomes.size(); index += 100) {
      CompletableFuture<Outcome> outcome = outcomes.get(index);
      String key = "key-" + index;
      waitUntil(key + " has run", () -> outcome.isDone() || !readError(key).isEmpty());
      assertThat(readError(key)).as("an input whose codec exits").contains("quarantined");
    }
  }

  private String readError(String key) {
    return awaitResult(client.getStateReader().readKey(KEYS.name(), key)).error();
  }

  private List<CompletableFuture<Outcome>> submitEvents(int keyCount, String event) {
    return IntStream.range(0, keyCount)
        .mapToObj(index -> producer.submit(KEYS, "key-" + index, event))
        .toList();
  }

  private void awaitProcessed(List<CompletableFuture<Outcome>> outcomes) {
    for (CompletableFuture<Outcome> outcome : outcomes) {
      waitUntil("the event has an outcome", () -> outcome.isDone() || !node.isAlive());
      node.checkAlive();
      assertThat(outcome.join().status()).isEqualTo(Outcome.Status.PROCESSED);
    }
  }
}
