package dev.dockslip.server.startup;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.DockslipServer;
import dev.dockslip.server.application.ApplicationClassLoader;
import dev.dockslip.server.cli.DockslipCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.http.HttpServer;
import dev.dockslip.server.logging.AsyncStandardError;
import dev.dockslip.server.logging.JsonLogProvider;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * What the JVM records for an {@link AotCache}: three nodes of {@link WarmUpApplication} on the
 * loopback interface, one of which restarts under load.
 */
public final class AotTraining {
  private static final Duration TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final int TIMEOUT_EXIT_STATUS = 1;

  private static final int ROUND_COUNT = 3;

  private static final int KEY_COUNT = 20;

  private AotTraining() {}

  /** Runs the training in the new directory that is the only argument. */
  public static void main(String[] arguments) throws IOException, InterruptedException {
    AsyncStandardError.install();
    JsonLogProvider.install();
    var _ = HeapPopulator.readHeapInfo();
    CompletableFuture.delayedExecutor(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        .execute(() -> Runtime.getRuntime().halt(TIMEOUT_EXIT_STATUS));
    DockslipCommand.createCommandLine().parseArgs("server", "--config", arguments[0]);
    LocalCluster cluster =
        LocalCluster.builder(Path.of(arguments[0]))
            .applicationProvider(WarmUpApplication.class)
            .partitionCount(3)
            .setting("log.retention", "8MiB")
            .setting("limits.dirty-state", "2MiB")
            .setting("limits.min-free-disk", "16MiB")
            .create();
    List<DockslipServer> servers = new ArrayList<>();
    for (LocalNode node : cluster.getNodes()) {
      servers.add(startServer(node));
    }
    waitUntilReady(servers);
    try (DockslipClient client = DockslipClient.connect(cluster.getClientAddresses());
        Producer producer = client.openProducer(ProducerSettings.named("training"))) {
      var _ =
          client.subscribe(WarmUpApplication.TOTALS, ConsumerSettings.named("training"), _ -> {});
      submitEvents(producer);
      servers.removeFirst().close();
      submitEvents(producer);
      servers.add(startServer(cluster.getNode(1)));
      submitEvents(producer);
      waitUntilReady(servers);
    }
    try (InputStream response =
        cluster
            .getNode(1)
            .getHttpUrl()
            .resolve(HttpServer.READINESS_PATH)
            .toURL()
            .openConnection(Proxy.NO_PROXY)
            .getInputStream()) {
      response.readAllBytes();
    } catch (IOException _) {
      // On a starved machine, the node may be unready again. The request has loaded its classes.
    }
    servers.parallelStream().forEach(DockslipServer::close);
    System.exit(0);
  }

  private static DockslipServer startServer(LocalNode node) throws IOException {
    ServerConfiguration configuration = ServerConfiguration.load(node.getConfigurationFile());
    return DockslipServer.start(
        configuration,
        configuration.application().loadApplication(ApplicationClassLoader.createForClassPath()));
  }

  private static void waitUntilReady(List<DockslipServer> servers) throws InterruptedException {
    while (!servers.stream().allMatch(DockslipServer::isReady)) {
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static void submitEvents(Producer producer) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      for (int key = 0; key < KEY_COUNT; key++) {
        for (WarmUpApplication.Event event : WarmUpApplication.createEvents(round)) {
          var _ = producer.submit(WarmUpApplication.KEYS, "key-" + key, event);
        }
      }
      producer.flush();
    }
  }
}
