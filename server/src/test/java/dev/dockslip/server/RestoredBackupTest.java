package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.Producer;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.config.ServerConfiguration;
import dev.dockslip.server.journal.JournalJson;
import dev.dockslip.server.status.ClusterReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Node processes whose data directories are all replaced with an old copy. */
class RestoredBackupTest {
  @TempDir Path directory;

  @Test
  void eachRestoreSuspendsCallsAndReusesNoCallId() throws Exception {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      cluster.runScript("load", Action.CALL.with("hold 0"));
      cluster.nodes.getNodes().forEach(LocalNode::kill);
      runShell("mkdir backup; cp -a node-? backup; chmod -R go-rwx node-?");
      cluster.nodes.start();
      cluster.runScript("load", Action.CALL_ASYNC.with("hold 1"));
      waitUntilRequested(cluster, "hold 1");

      for (String request : new String[] {"hold 2", "hold 3"}) {
        restoreBackup(cluster);
        try (DockslipClient client = DockslipClient.connect(cluster.nodes.getClientAddresses());
            Producer producer = client.openProducer(ProducerSettings.anonymous())) {
          awaitResult(
              producer.submit(SCRIPTS, "load", new Step[] {Action.CALL_ASYNC.with(request)}));

          assertThat(awaitResult(ClusterReport.readReport(client)).partitionsWithCallsSuspended())
              .containsExactly(0, 1, 2);
          assertThat(isRequested(cluster, request)).isFalse();
          awaitResult(
              client.getAdmin().getLossReport().thenCompose(client.getAdmin()::enableCalls));
          waitUntilRequested(cluster, request);
        }
      }

      assertThat(cluster.service.getAttempts("hold").stream().distinct())
          .map(RecordingService.Attempt::callId)
          .hasSize(4)
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void journalNamesTheSourcePartitionOfAMessageAfterARestore() throws Exception {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      int partition = cluster.client.getPlacement().findPartition("sender").id();
      cluster.nodes.getNodes().forEach(LocalNode::kill);
      runShell("mkdir backup; cp -a node-? backup");
      restoreBackup(cluster);
      try (DockslipClient client = DockslipClient.connect(cluster.nodes.getClientAddresses());
          Producer producer = client.openProducer(ProducerSettings.anonymous())) {
        awaitResult(client.getAdmin().getLossReport().thenCompose(client.getAdmin()::enableCalls));
        awaitResult(
            producer.submit(SCRIPTS, "sender", new Step[] {Action.SEND.with("receiver", "x")}));
        Supplier<Response.JournalPage> readJournal =
            () ->
                awaitResult(
                    client
                        .getJournalReader()
                        .readJournal(ScriptedApplication.MAILBOXES.name(), "receiver", 1));
        waitUntil("the message has arrived", () -> !readJournal.get().records().isEmpty());

        assertThat(
                JournalJson.convertPage(readJournal.get())
                    .at("/records/0/input/source_partition")
                    .asInt())
            .isEqualTo(partition);
      }
    }
  }

  @Test
  void backupThatIsCopiedOverACorruptStoreIsKept() throws Exception {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      cluster.runScript("key", Action.RECORD.with("kept"));
      cluster.nodes.getNodes().forEach(LocalNode::kill);
      runShell("mkdir backup; cp -a node-? backup");
      runShell(
          "for node in node-?; do echo checksum > $node/state/CORRUPT; done; cp -a backup/. .");
      for (LocalNode node : cluster.nodes.getNodes()) {
        DockslipServer.markRestored(ServerConfiguration.load(node.getConfigurationFile()));
      }

      cluster.nodes.startAndRecover();

      runShell("! ls -d node-?/state.corrupt-*");
      assertThat(cluster.readHistory("key")).containsExactly("kept");
    }
  }

  private void restoreBackup(ScriptedCluster cluster) throws IOException, InterruptedException {
    cluster.nodes.getNodes().forEach(LocalNode::kill);
    runShell("rm -r node-?; cp -a backup/node-? .");
    cluster.nodes.startAndRecover();
  }

  private static void waitUntilRequested(ScriptedCluster cluster, String request) {
    waitUntil("the service has received " + request, () -> isRequested(cluster, request));
  }

  private static boolean isRequested(ScriptedCluster cluster, String request) {
    return cluster.service.getAttempts("hold").stream()
        .anyMatch(attempt -> attempt.request().equals(request));
  }

  private void runShell(String command) throws IOException, InterruptedException {
    assertThat(
            new ProcessBuilder("sh", "-ec", command)
                .directory(directory.toFile())
                .start()
                .waitFor())
        .as(command)
        .isZero();
  }
}
