package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.COUNT;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.api.KeyedHandler;
import dev.dockslip.api.StoredMap;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Outcome;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.server.config.ConfigurationException;
import dev.dockslip.server.config.ServerConfiguration;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A single node, embedded in the test's JVM. */
class DockslipServerTest {
  private final int basePort = LoopbackPorts.reserveRange(3);
  private final String clientAddress = "127.0.0.1:" + basePort;
  private final Map<String, String> settings =
      new HashMap<>(
          Map.of(
              "node.id", "1",
              "node.data-directory", "node",
              "cluster.id", "0b6f3f0e-8c1d-4c57-9d0a-2f4f5a6b7c8d",
              "cluster.partitions", "2",
              "member.1.client-address", clientAddress,
              "member.1.peer-address", "127.0.0.1:" + (basePort + 1),
              "listen.http", "127.0.0.1:" + (basePort + 2),
              "log.retention", "8MiB",
              "limits.min-free-disk", "16MiB"));

  @TempDir Path directory;

  @Test
  void keepsStateAcrossRestart() throws IOException {
    DockslipServer.bootstrap(parseSettings());

    for (int expectedCount = 1; expectedCount <= 2; expectedCount++) {
      try (DockslipServer server = startServer();
          DockslipClient client = DockslipClient.connect(List.of(clientAddress))) {
        waitUntil("the node is ready", server::isReady);
        assertThat(requestStatus("GET", "/health/ready")).isEqualTo(200);
        ScriptedCluster.awaitReply(
            submitStep(client, ProducerSettings.anonymous(), Action.INCREMENT.toStep()));
        assertThat(awaitResult(client.getStateReader().readValue(SCRIPTS, "key", COUNT)))
            .contains(expectedCount);
      }
    }
  }

  @Test
  void emptyDirectoryDoesNotFoundCluster() throws IOException {
    try (DockslipServer _ = startServer()) {
      ClientSettings settings = ClientSettings.DEFAULTS.withRequestTimeout(Duration.ofSeconds(3));
      assertThatThrownBy(() -> DockslipClient.connect(List.of(clientAddress), settings))
          .isInstanceOf(DockslipException.class);
      assertThat(requestStatus("GET", "/health/ready")).isEqualTo(503);
      assertThat(requestStatus("DELETE", "/health/ready")).isEqualTo(405);
      assertThat(requestStatus("GET", "/other")).isEqualTo(404);
    }
  }

  @Test
  void markRestoredDeletesAMirrorThatItsLogHasNotRecorded() throws IOException {
    DockslipServer.bootstrap(parseSettings());
    Path state = Files.createDirectory(parseSettings().dataDirectory().resolve("state"));
    Path mirror = Files.writeString(state.resolve("MIRROR"), "of a discarded history");

    DockslipServer.markRestored(parseSettings());

    assertThat(mirror).doesNotExist();
  }

  @Test
  void refusesToBootstrapUsedDirectoryOrMarkEmptyOne() throws IOException {
    DockslipServer.bootstrap(parseSettings());
    assertThatThrownBy(() -> DockslipServer.bootstrap(parseSettings()))
        .hasMessageContaining("already holds a node's data");

    settings.put("node.data-directory", "empty");
    assertThatThrownBy(() -> DockslipServer.markRestored(parseSettings()))
        .hasMessageContaining("its log is EMPTY");
  }

  @ParameterizedTest
  @CsvSource({"cluster.partitions, 3", "cluster.id, 11111111-1111-1111-1111-111111111111"})
  void refusesPlacementThatDiffersFromStoredOne(String name, String value) throws IOException {
    DockslipServer.bootstrap(parseSettings());
    String storedValue = settings.put(name, value);

    assertThatThrownBy(this::startServer)
        .isInstanceOf(ConfigurationException.class)
        .hasMessageContainingAll(
            name + " = " + value, "created with " + name + " = " + storedValue);

    settings.put(name, storedValue);
    try (DockslipServer server = startServer()) {
      waitUntil("the node is ready", server::isReady);
    }
  }

  @Test
  void reportsUsedPortAndReleasesEverything() throws IOException {
    DockslipServer.bootstrap(parseSettings());
    try (ServerSocket _ = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      assertThatThrownBy(this::startServer)
          .hasMessageContaining("cannot listen on " + clientAddress);
    }

    try (DockslipServer server = startServer()) {
      waitUntil("the node is ready", server::isReady);
    }
  }

  @Test
  void refusesInputWhileDiskSpaceIsLow() throws IOException {
    settings.put("limits.min-free-disk", "100000TiB");
    DockslipServer.bootstrap(parseSettings());

    try (DockslipServer server = startServer();
        DockslipClient client = DockslipClient.connect(List.of(clientAddress))) {
      waitUntil("the node is ready", server::isReady);
      ProducerSettings producer =
          ProducerSettings.anonymous().withDeliveryTimeout(Duration.ofSeconds(2));
      assertThat(awaitResult(submitStep(client, producer, Action.INCREMENT.toStep())).isDurable())
          .isFalse();
      assertThat(awaitResult(client.getStateReader().readValue(SCRIPTS, "key", COUNT))).isEmpty();
    }
  }

  @Test
  void keepsMoreKeysThanTheRowIndexHasHeapFor() throws IOException {
    settings.putAll(Map.of("limits.row-index", "16KiB", "limits.dirty-state", "16KiB"));
    DockslipServer.bootstrap(parseSettings());

    try (DockslipServer _ = startServer();
        DockslipClient client = DockslipClient.connect(List.of(clientAddress))) {
      Producer producer = client.openProducer(ProducerSettings.anonymous());
      Step[] steps = {Action.INCREMENT.toStep()};
      IntStream.range(0, 1000)
          .mapToObj(index -> producer.submit(SCRIPTS, "key" + index, steps))
          .toList()
          .forEach(future -> assertThat(awaitResult(future).isDurable()).isTrue());
      File segments = parseSettings().dataDirectory().resolve("state/segments").toFile();
      waitUntil(
          "the index has a file",
          () -> segments.list((_, name) -> name.matches("\\d+\\.index")).length > 0);
    }

    try (DockslipServer _ = startServer();
        DockslipClient client = DockslipClient.connect(List.of(clientAddress))) {
      IntStream.range(0, 1000)
          .mapToObj(index -> client.getStateReader().readValue(SCRIPTS, "key" + index, COUNT))
          .toList()
          .forEach(future -> assertThat(awaitResult(future)).isPresent());
    }
  }

  @Test
  void handlerTimeoutPausesKey() throws IOException {
    settings.put("handlers.timeout", "300ms");
    DockslipServer.bootstrap(parseSettings());

    try (DockslipServer _ = startServer();
        DockslipClient client = DockslipClient.connect(List.of(clientAddress))) {
      var _ =
          submitStep(
              client,
              ProducerSettings.anonymous(),
              Action.BLOCK_UNTIL_FILE_EXISTS.with(directory.resolve("absent").toString()));

      waitUntil(
          "the key is paused",
          () -> awaitResult(client.getStateReader().readKey("script", "key")).paused());
    }
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void stackOverflowInAStateReadLeavesTheStoreUsableAndClosable() throws IOException {
    DockslipServer.bootstrap(parseSettings());
    KeyedHandler<Step[]> handler =
        (context, _) -> {
          StoredMap<String> entries = context.state(ScriptedApplication.ENTRIES);
          entries.put("entry", "value");
          for (int count = 0; count < 4; count++) {
            Runnable read =
                count % 2 == 0 ? () -> entries.get("absent") : () -> entries.getEntries("", 1);
            read.run();
            runAtStackLimit(read);
          }
          context.reply(List.of(entries.getEntries("", 10).toString()));
        };
    Application application = Application.builder().addKeyType(SCRIPTS, handler).build();

    try (DockslipServer _ = DockslipServer.start(parseSettings(), application);
        DockslipClient client = DockslipClient.connect(List.of(clientAddress))) {
      assertThat(
              ScriptedCluster.awaitReply(
                  submitStep(client, ProducerSettings.anonymous(), Action.INCREMENT.toStep())))
          .containsExactly("[entry=value]");
    }
  }

  /** Fills the stack, and then tries {@code action} one frame higher each time until it fits. */
  @SuppressWarnings("InfiniteRecursion")
  private static void runAtStackLimit(Runnable action) {
    try {
      runAtStackLimit(action);
    } catch (StackOverflowError _) {
      action.run();
    }
  }

  private ServerConfiguration parseSettings() {
    return ServerConfiguration.parse(settings, directory);
  }

  private DockslipServer startServer() throws IOException {
    // These tests make no call, so the URL only has to be well-formed.
    Map<String, String> properties =
        Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://" + settings.get("listen.http"));
    return DockslipServer.start(
        parseSettings(), new ScriptedApplication().createApplication(properties));
  }

  private static CompletableFuture<Outcome> submitStep(
      DockslipClient client, ProducerSettings producer, Step step) {
    return client.openProducer(producer).submit(SCRIPTS, "key", new Step[] {step});
  }

  private int requestStatus(String method, String path) throws IOException {
    var connection =
        (HttpURLConnection)
            URI.create("http://" + settings.get("listen.http") + path).toURL().openConnection();
    connection.setRequestMethod(method);
    connection.setRequestProperty("Connection", "close");
    return connection.getResponseCode();
  }
}
