package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.TestJar;
import dev.dockslip.server.cluster.ChildProcess;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ClusterCommandsTest {
  private final int basePort = LoopbackPorts.reserveRange(2 * LocalNode.PORT_COUNT);

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    ProcessRegistry.stopProcesses(directory);
  }

  @Test
  void startsRestartsAndStopsCluster() throws IOException {
    JsonNode nodes =
        startCluster(createJar(ScriptedApplication.class.getName())).expectJson().get("nodes");
    assertThat(nodes.values())
        .map(node -> node.get("http_url").asString())
        .containsExactly(
            "http://127.0.0.1:" + (basePort + 1), "http://127.0.0.1:" + (basePort + 4));
    try (DockslipClient client =
        DockslipClient.connect(List.of(nodes.at("/0/client_address").asString()))) {
      ScriptedCluster.awaitReply(
          client
              .openProducer(ProducerSettings.anonymous())
              .submit(
                  ScriptedApplication.SCRIPTS, "key", new Step[] {Step.Action.INCREMENT.toStep()}));
    }
    runCommand("cluster", "up", "--data-directory", directory, "--nodes", 3)
        .expectError("holds a cluster of 2 nodes, not 3");
    runCommand("cluster", "up", "--data-directory", directory, "--set", "cluster.partitions=5")
        .expectError("cluster.partitions = 2");
    assertThat(nodes.values()).allMatch(ClusterCommandsTest::isRunning);

    JsonNode restartedNodes =
        runCommand("cluster", "up", "--data-directory", directory, "--json")
            .expectJson()
            .get("nodes");

    waitUntil(
        "the old processes are gone",
        () -> nodes.valueStream().noneMatch(ClusterCommandsTest::isRunning));
    assertThat(
            runCommand("key", "state", "script", "key", "--data-directory", directory)
                .expectSuccess())
        .contains("value count: 1");
    assertThat(runCommand("cluster", "down", "--data-directory", directory).expectSuccess())
        .contains("Stopped 2 processes");
    waitUntil(
        "the processes are gone",
        () -> restartedNodes.valueStream().noneMatch(ClusterCommandsTest::isRunning));
    assertThat(runCommand("cluster", "down", "--data-directory", directory).expectSuccess())
        .contains("Stopped 0 processes");
  }

  @Test
  void directoryDoesNotSelectAnotherClusterOnItsPorts(@TempDir Path otherDirectory)
      throws IOException {
    Path jar = createJar(ScriptedApplication.class.getName());
    startCluster(jar).expectSuccess();
    runCommand(
            "cluster",
            "up",
            "--nodes",
            2,
            "--app",
            jar,
            "--base-port",
            basePort,
            "--data-directory",
            otherDirectory)
        .expectError("in use");

    runCommand("dead-letter", "discard-all", "--data-directory", otherDirectory)
        .expectError("holds cluster", "answers on its ports");
  }

  @Test
  void leavesProcessAloneThatReusesRegisteredId() {
    try (ChildProcess other =
        ChildProcess.start(List.of("sleep", "600"), Map.of(), directory.resolve("other.log"))) {
      new ProcessRegistry(directory).addProcess("node-1", other.getPid());

      assertThat(ProcessRegistry.stopProcesses(directory)).isEmpty();
      assertThat(other.isAlive()).isTrue();
    }
  }

  @Test
  void reportsUsedPortAndLeavesNoProcess() throws IOException {
    Path jar = createJar(ScriptedApplication.class.getName());

    try (ServerSocket _ = new ServerSocket(basePort + 4, 1, InetAddress.getLoopbackAddress())) {
      startCluster(jar).expectError("port " + (basePort + 4), "node 2", "in use");
    }

    assertThat(ProcessRegistry.stopProcesses(directory)).isEmpty();
  }

  @Test
  void reportsBadApplications() throws IOException {
    startCluster(directory.resolve("absent.jar")).expectError("absent.jar: no such file");
    startCluster(createJar(""))
        .expectError("exited with status 1", "application.jar", "but found 0");
    startCluster(createJar("com.example.Absent"))
        .expectError("application.jar", "com.example.Absent");
  }

  @Test
  void reportsMissingClusterAndConfiguration() {
    runCommand("cluster", "down", "--data-directory", directory).expectError("holds no cluster");
    runCommand("server", "--config", directory.resolve("absent.properties"))
        .expectError("cannot read", "absent.properties");
  }

  private CommandResult startCluster(Path jar) {
    return runCommand(
        "cluster",
        "up",
        "--json",
        "--nodes",
        2,
        "--app",
        jar,
        "--data-directory",
        directory,
        "--base-port",
        basePort,
        "--property",
        ScriptedApplication.SERVICE_URL_PROPERTY + "=http://127.0.0.1:" + (basePort + 1),
        "--set",
        "cluster.partitions=2",
        "--set",
        "log.retention=8MiB",
        "--set",
        "limits.min-free-disk=16MiB");
  }

  private Path createJar(String providerClass) throws IOException {
    return new TestJar(Files.createTempDirectory(directory, "application").resolve("main.jar"))
        .addTestClasses()
        .declareProvider(providerClass)
        .writeFile();
  }

  private static boolean isRunning(JsonNode node) {
    return ProcessHandle.of(node.get("pid").asLong()).isPresent();
  }
}
