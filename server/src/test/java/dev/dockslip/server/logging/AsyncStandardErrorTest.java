package dev.dockslip.server.logging;

import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static dev.dockslip.server.ScriptedCluster.awaitReply;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.Step;
import dev.dockslip.server.cli.DockslipCommand;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.cluster.LocalCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** A node whose standard error is a pipe that the test reads only at the end. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class AsyncStandardErrorTest {
  private static final int LINE_COUNT = 30;
  private static final Pattern LOSS_REPORT = Pattern.compile("Dropped (\\d+) log lines.*");

  private Process process;

  @AfterEach
  void killNode() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  @Test
  void nodeServesWhileStandardErrorIsBlockedAndReportsDroppedLines(@TempDir Path directory)
      throws Exception {
    LocalNode node = startNode(directory);
    try (DockslipClient client = DockslipClient.connect(List.of(node.getClientAddress()))) {
      Producer producer = client.openProducer(ProducerSettings.anonymous());
      Step[] script = {Step.Action.LOG.with("x".repeat(500_000))};
      for (int index = 0; index < LINE_COUNT; index++) {
        awaitReply(producer.submit(SCRIPTS, "key", script));
        makeEventLoopLog(node);
      }
    }

    BufferedReader log = process.errorReader(UTF_8);
    int writtenCount = 0;
    Matcher lossReport = LOSS_REPORT.matcher("");
    while (!lossReport.matches()) {
      String message = JsonMapper.shared().readTree(log.readLine()).get("message").asString();
      writtenCount += message.startsWith("Logged x") || message.contains("malformed frame") ? 1 : 0;
      lossReport.reset(message);
    }
    assertThat(writtenCount).isBetween(LINE_COUNT, 2 * LINE_COUNT - 1);
    // The node may have dropped lines of its own as well.
    assertThat(Integer.parseInt(lossReport.group(1)))
        .isGreaterThanOrEqualTo(2 * LINE_COUNT - writtenCount);
  }

  private LocalNode startNode(Path directory) throws IOException {
    LocalNode node;
    try (LocalCluster cluster =
        LocalCluster.builder(directory)
            .nodeCount(1)
            .partitionCount(1)
            .applicationProvider(ScriptedApplication.class)
            .applicationProperty(
                ScriptedApplication.SERVICE_URL_PROPERTY,
                "http://127.0.0.1:" + LoopbackPorts.reserveRange(1))
            .setting("log.retention", "8MiB")
            .setting("limits.min-free-disk", "16MiB")
            .start()) {
      node = cluster.getNode(1);
    }
    List<String> command =
        JavaCommand.create(
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1"),
            List.of(),
            DockslipCommand.class.getName(),
            List.of("server", "--config", node.getConfigurationFile().toString()));
    process = new ProcessBuilder(command).start();
    assertThat(process.inputReader(UTF_8).readLine()).startsWith("Started");
    return node;
  }

  private static void makeEventLoopLog(LocalNode node) throws IOException {
    int port = NettyNetwork.parseAddress(node.getClientAddress()).getPort();
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      socket.getOutputStream().write(new byte[] {0, 0, 0, 1, -1});
      assertThat(socket.getInputStream()).asString(UTF_8).contains("malformed frame");
    }
  }
}
