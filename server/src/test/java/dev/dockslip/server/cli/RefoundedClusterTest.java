package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.NOTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.ConsumerSettings;
import dev.dockslip.client.Cursor;
import dev.dockslip.client.EmitBatch;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.OutputConsumer;
import dev.dockslip.client.Submission;
import dev.dockslip.server.Conditions;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.api.ApiClient;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each reader has a cursor at sequence 1 of a cluster that is then founded again, with the same id
 * and addresses. The new cluster has two emits, and another consumer has fetched them.
 */
class RefoundedClusterTest {
  private static final String KEY = "emitter";
  private static final String SUBSCRIPTION = "declared";
  private static final String SUBSCRIPTION_PATH = "/v1/outputs/notes/subscriptions/declared/";
  private static final String EXPECTED_ERROR = "from another cluster";
  private static final StringWriter TAIL_OUTPUT = new StringWriter();

  private static ScriptedCluster cluster;
  private static ManualConsumer<String> consumer;
  private static int partition;
  private static Cursor oldCursor;
  private static String oldHttpCursor;
  private static CompletableFuture<Integer> tailExitStatus;

  @BeforeAll
  static void refoundCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
    consumer = cluster.client.getManualConsumer(NOTES, SUBSCRIPTION);
    partition = cluster.client.getPlacement().findPartition(KEY).id();
    emitNotes("old");
    oldCursor = claimAndFetchEmits().getNextCursor();
    oldHttpCursor =
        "{\"cursor\":"
            + postAction("fetch", postAction("claim", "").text()).expectStatus(200).get("cursor")
            + "}";
    tailExitStatus =
        CompletableFuture.supplyAsync(
            () -> runTail(directory), Thread.ofPlatform().daemon()::start);
    waitUntil("tail has printed an emit", () -> TAIL_OUTPUT.toString().contains("old"));

    cluster.nodes.getNodes().forEach(LocalNode::kill);
    for (LocalNode node : cluster.nodes.getNodes()) {
      Files.move(node.getDataDirectory(), directory.resolve("old-data-" + node.getId()));
      CommandResult.runCommand("bootstrap", "--config", node.getConfigurationFile())
          .expectSuccess();
    }
    cluster.nodes.start();
    emitNotes("first", "second");
    assertThat(claimAndFetchEmits().emits()).hasSize(2);
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void consumerWithACursorStoreFails() {
    OutputConsumer instance =
        cluster.client.subscribe(
            NOTES,
            ConsumerSettings.named(SUBSCRIPTION),
            (claimedPartition, offered) ->
                claimedPartition == partition ? oldCursor.claim(offered.epoch()) : offered,
            _ -> {});

    assertThatThrownBy(() -> awaitResult(instance.getTermination()))
        .hasMessageContaining(EXPECTED_ERROR);
    assertNothingAcknowledged();
  }

  @Test
  void httpRefusesFetchAndAcknowledgement() {
    String claimedCursor = postAction("claim", oldHttpCursor).text();

    assertThat(Stream.of("fetch", "acknowledge"))
        .allSatisfy(
            action ->
                assertThat(
                        postAction(action, claimedCursor)
                            .expectProblem(409, "conflict", "not_applied"))
                    .contains(EXPECTED_ERROR));
    assertNothingAcknowledged();
  }

  @Test
  void runningTailFails() {
    assertThat(awaitResult(tailExitStatus)).isNotZero();
    assertThat(TAIL_OUTPUT.toString()).contains(EXPECTED_ERROR).doesNotContain("second");
  }

  private static void assertNothingAcknowledged() {
    assertThat(claimAndFetchEmits().emits()).map(Emitted::value).containsExactly("first", "second");
  }

  private static void emitNotes(String... notes) {
    Step[] steps = Stream.of(notes).map(Step.Action.EMIT::with).toArray(Step[]::new);
    ScriptedCluster.awaitReply(
        cluster.client.submitEvent(
            Submission.of(ScriptedApplication.SCRIPTS, KEY, steps), notes[0], Conditions.TIMEOUT));
  }

  private static EmitBatch<String> claimAndFetchEmits() {
    Cursor cursor = awaitResult(consumer.claimPartition(partition));
    return awaitResult(consumer.fetchEmits(partition, cursor, 1 << 20, Duration.ZERO));
  }

  private static ApiClient.Answer postAction(String action, String body) {
    return new ApiClient(cluster.nodes.getNode(1).getHttpUrl())
        .post(SUBSCRIPTION_PATH + action, body);
  }

  private static int runTail(Path directory) {
    PrintWriter writer = new PrintWriter(TAIL_OUTPUT);
    return DockslipCommand.createCommandLine()
        .setOut(writer)
        .setErr(writer)
        .execute("tail", "notes", "--from-start", "--timeout=120", "--data-directory=" + directory);
  }
}
