package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.SCRIPTS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TailSplitTest {
  private static final String KEY = "moved";
  private static final Pattern LABEL = Pattern.compile("emit-\\d+");

  /** Each partition's emits then take several pages. */
  private static final String PADDING = " " + "x".repeat(150_000);

  private final List<String> labels = new ArrayList<>();

  @Test
  void printsAKeysEmitsFromAllItsOwnersInOrder(@TempDir Path directory) throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      addEmits(cluster, 10);
      splitAt(cluster, Placement.hashKey(KEY) - 1);
      addEmits(cluster, 5);
      splitAt(cluster, Placement.hashKey(KEY));
      addEmits(cluster, 1);

      assertThat(runTail(directory)).isEqualTo(labels);
      assertThat(runTail(directory, "--key=" + KEY)).isEqualTo(labels);
    }
  }

  private void addEmits(ScriptedCluster cluster, int emitCount) {
    for (int count = 0; count < emitCount; count++) {
      labels.add("emit-" + labels.size());
      cluster.runScript(KEY, Step.Action.EMIT.with(labels.getLast() + PADDING));
    }
  }

  /** The controller refuses a split until the parent's leader has reported. */
  private static void splitAt(ScriptedCluster cluster, long firstHash) {
    var admin = cluster.client.getClusterAdmin();
    waitUntil(
        "the split has started",
        () -> awaitResult(admin.startSplit(firstHash).handle((_, failure) -> failure == null)));
    awaitResult(admin.waitForSplit(firstHash, Duration.ofMinutes(2)));
    awaitResult(cluster.client.getStateReader().readKey(SCRIPTS.name(), KEY));
    waitUntil("every node knows the child", () -> awaitResult(admin.getStatus()).hasConverged());
  }

  private List<String> runTail(Path directory, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "tail",
                "notes",
                "--from-start",
                "--limit=" + labels.size(),
                "--timeout=120",
                "--data-directory=" + directory));
    arguments.addAll(List.of(options));
    StringWriter output = new StringWriter();
    int exitCode =
        awaitResult(
            CompletableFuture.supplyAsync(
                () ->
                    DockslipCommand.createCommandLine()
                        .setOut(new PrintWriter(output))
                        .execute(arguments.toArray(String[]::new)),
                task -> Thread.ofPlatform().daemon().start(task)));
    assertThat(exitCode).isZero();
    return LABEL.matcher(output.toString()).results().map(MatchResult::group).toList();
  }
}
