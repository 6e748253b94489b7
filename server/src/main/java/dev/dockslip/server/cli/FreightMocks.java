package dev.dockslip.server.cli;

import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;

/** The freight example's mock services, which {@code cluster up} starts with that example. */
final class FreightMocks {
  static final String URL_PROPERTY = "services.url";
  static final String DEDUPLICATION_PROPERTY = "texts.deduplicate";

  private static final String MAIN_CLASS = "dev.dockslip.examples.freight.mock.MockServices";
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private FreightMocks() {}

  /** Returns the example's jar. The launch script sets {@code dockslip.home}. */
  static Path getExampleJar() {
    return Path.of(
            System.getProperty("dockslip.home", ""), "examples/freight/target/dockslip-freight.jar")
        .toAbsolutePath()
        .normalize();
  }

  /** Returns the port after those of the nodes. */
  static int getPort(int basePort, int nodeCount) {
    return basePort + nodeCount * LocalNode.PORT_COUNT;
  }

  static String getUrl(int port) {
    return "http://" + LoopbackPorts.HOST + ":" + port;
  }

  static ChildProcess start(Path directory, int port, String jvmOption) {
    LoopbackPorts.checkFree(port, "the mock services' process");
    return ChildProcess.startDetached(
        JavaCommand.create(
            List.of(jvmOption),
            List.of(getExampleJar()),
            MAIN_CLASS,
            List.of(
                "--port",
                Integer.toString(port),
                "--log-directory",
                directory.resolve("mock-services").toString())),
        Map.of(),
        directory.resolve("mock-services.log"));
  }

  static void awaitListening(ChildProcess process, int port) {
    long deadlineNanos = System.nanoTime() + LocalCluster.START_TIMEOUT.toNanos();
    while (true) {
      process.checkAlive("the mock services' process");
      try (Socket _ = new Socket(InetAddress.ofLiteral(LoopbackPorts.HOST), port)) {
        return;
      } catch (IOException exception) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IllegalStateException(
              "the mock services do not listen on port " + port, exception);
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    }
  }
}
