package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.ScriptedApplication.NOTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Cursor;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TailGapTest {
  /** Longer than a read of {@code tail} waits for an emit. */
  private static final Duration STALL_DURATION = Duration.ofSeconds(6);

  private final CompletableFuture<Boolean> stallEnd = new CompletableFuture<>();
  private final StringWriter output =
      new StringWriter() {
        @Override
        public void write(String text, int offset, int length) {
          super.write(text, offset, length);
          stallEnd.join();
        }
      };

  @Test
  void warnsOfTheFirstEmitsOfAPartitionThatAreDeletedDuringAStall(@TempDir Path directory)
      throws IOException, InterruptedException {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      cluster.runScript(findKey(cluster, 0), Step.Action.EMIT.with("stalling"));
      PrintWriter writer = new PrintWriter(output);
      Thread tail =
          Thread.ofPlatform()
              .daemon()
              .start(
                  () ->
                      DockslipCommand.createCommandLine()
                          .setOut(writer)
                          .setErr(writer)
                          .execute(
                              "tail",
                              "notes",
                              "--from-start",
                              "--limit=2",
                              "--timeout=120",
                              "--data-directory=" + directory));
      waitUntil("tail is printing", () -> output.toString().contains("stalling"));
      Thread.sleep(STALL_DURATION);
      cluster.runScript(findKey(cluster, 1), Step.Action.EMIT.with("missed"));
      deleteEmits(cluster, 1);

      stallEnd.complete(true);
      cluster.runScript(findKey(cluster, 1), Step.Action.EMIT.with("later"));

      waitUntil("tail has exited", () -> !tail.isAlive());
      assertThat(output.toString()).containsAnyOf("missed", "warning: emits 1 to 1 of partition 1");
    } finally {
      stallEnd.complete(true);
    }
  }

  private static void deleteEmits(ScriptedCluster cluster, int partition) {
    ManualConsumer<String> consumer = cluster.client.getManualConsumer(NOTES, "declared");
    Cursor cursor = awaitResult(consumer.claimPartition(partition));
    Cursor end =
        awaitResult(consumer.fetchEmits(partition, cursor, 1 << 20, Duration.ZERO)).getNextCursor();
    awaitResult(consumer.acknowledgeEmits(partition, end));
    waitUntil(
        "the emits are deleted",
        () ->
            awaitResult(cluster.client.peekEmits(NOTES, partition, 0, Duration.ZERO))
                .emits()
                .isEmpty());
  }

  private static String findKey(ScriptedCluster cluster, int partition) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "key-" + index)
        .filter(key -> cluster.client.getPlacement().findPartition(key).id() == partition)
        .findFirst()
        .orElseThrow();
  }
}
