package dev.dockslip.server.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.client.KeyQuery;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.Placement;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.api.ApiClient;
import dev.dockslip.server.cluster.JavaCommand;
import dev.dockslip.server.export.Export;
import dev.dockslip.server.export.ExportFile;
import dev.dockslip.server.export.ExportProgress;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The commands and HTTP routes about all keys of a type, on real nodes. */
class KeySetCommandsTest {
  private static final List<String> KEYS =
      IntStream.range(0, 250).mapToObj(index -> "key " + index).toList();

  @AutoClose private static ScriptedCluster cluster;
  private static ApiClient api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of("erasure.deadline", "1h"));
    api = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
    KEYS.stream()
        .map(
            key ->
                cluster.submitScript(
                    key,
                    Step.Action.INCREMENT.toStep(),
                    Step.Action.SET_CARRIER.with(key.endsWith("7") ? "Smith and Sons" : "other"),
                    Step.Action.PUT_ENTRY.with("name", key),
                    Step.Action.SET_TIMER.with("reminder", "PT1H")))
        .toList()
        .forEach(ScriptedCluster::awaitReply);
  }

  @Test
  void listsAndCountsKeys() {
    assertThat(runCommand("key", "list", "script").expectSuccess().lines())
        .containsExactlyInAnyOrderElementsOf(KEYS);
    assertThat(runCommand("key", "count", "script").expectSuccess().strip()).isEqualTo("250");
    assertThat(api.get("/v1/key-types/script/count").text()).isEqualTo("{\"count\":250}");

    JsonNode page = runCommand("key", "list", "script", "--limit", 10, "--json").expectJson();
    List<String> listed = new ArrayList<>(page.findValuesAsString("key"));
    while (!page.get("next_cursor").isNull()) {
      page =
          api.get("/v1/keys/script?limit=70&cursor=" + page.get("next_cursor").asString())
              .expectStatus(200);
      listed.addAll(page.findValuesAsString("key"));
    }
    assertThat(listed).containsExactlyInAnyOrderElementsOf(KEYS);
  }

  @Test
  void namesAnInvalidTypeCursorOrLimit() {
    runCommand("key", "list", "truck").expectError("unknown key type 'truck'");
    runCommand("key", "list", "script", "--cursor", "?").expectError("cursor is malformed");
    runCommand("key", "list", "script", "--limit", 0).expectError("--limit 0");
    assertThat(api.get("/v1/keys/truck").expectProblem(404, "not-found", "not_applied"))
        .contains("'truck'");
    assertThat(
            api.get("/v1/keys/script?cursor=AAAA")
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("cursor");
  }

  @Test
  void erasureNamesAKeyThatDoesNotExist() {
    cluster.runScript("erased", Step.Action.INCREMENT.toStep());

    assertThat(runCommand("key", "erase", "script", "erased\r").expectSuccess())
        .startsWith("No such key");
    assertThat(runCommand("key", "erase", "script", "erased").expectSuccess()).startsWith("Erased");
  }

  @Test
  void exportToAClosedPipeIsNoFailure() throws Exception {
    List<String> arguments =
        List.of("export", "script", "--address", cluster.nodes.getClientAddresses().getFirst());
    Process process =
        new ProcessBuilder(
                JavaCommand.create(
                    List.of("-Xmx128m"), List.of(), DockslipCommand.class.getName(), arguments))
            .start();
    process.getInputStream().close();

    assertThat(process.errorReader().readAllAsString()).doesNotContain("error:");
    assertThat(process.waitFor()).isZero();
  }

  @Test
  void exportsValuesMapsAndTimers(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("scripts.ndjson");

    assertThat(runCommand("export", "script", "--output", file).expectSuccess())
        .contains("250 keys");

    assertExport(file);
    assertThat(directory.toFile().list()).containsExactly("scripts.ndjson");
    JsonNode entry = api.get("/v1/keys/script?state=true&limit=1").expectStatus(200).at("/keys/0");
    assertThat(Files.readAllLines(file)).contains(entry.toString());
  }

  @Test
  void exportResumesAfterAFailedWrite(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("scripts.ndjson");
    Placement placement = cluster.client.getPlacement();
    KeyQuery query = KeyQuery.of("script");
    ExportProgress initial =
        ExportProgress.createInitial(
            "%s in timeline 0 of cluster %s".formatted(query, placement.clusterId()), 8);
    try (ExportFile exportFile = new ExportFile(file)) {
      OutputStream failingStream =
          new FilterOutputStream(exportFile.getStream()) {
            private int writeCount;

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
              out.write(bytes, offset, ++writeCount < 4 ? length : length / 2);
              if (writeCount >= 4) {
                throw new IOException("no space left");
              }
            }
          };
      Export export =
          new Export(
              cluster.client.getKeyReader(),
              query,
              exportFile.resumeExport(initial),
              failingStream);
      assertThatThrownBy(() -> export.run(exportFile::saveProgress)).hasMessage("no space left");
    }
    assertThat(file).doesNotExist();

    runCommand("export", "mailbox", "--output", file)
        .expectError("is for the keys of type 'script'", "delete that file");
    runCommand("export", "script", "--output", directory).expectError("not a regular file");
    assertThat(runCommand("export", "script", "--output", file).expectSuccess())
        .contains("250 keys");

    assertExport(file);
  }

  @Test
  void broadcastsOncePerName() {
    List<String> mailboxes = List.of("first", "second");
    mailboxes.forEach(
        key ->
            cluster
                .client
                .submitEvent(
                    Submission.of(ScriptedApplication.MAILBOXES, key, "created"),
                    "id",
                    Duration.ofSeconds(30))
                .join());

    runCommand("key", "broadcast", "mailbox", "--name", "a", "--event", "{")
        .expectError("cannot be decoded");
    assertThat(
            runCommand("key", "broadcast", "mailbox", "--name", "a", "--event", "\"A\"")
                .expectSuccess())
        .contains("is complete");
    assertThat(api.post("/v1/key-types/mailbox/broadcasts/a", "\"A\"").text())
        .isEqualTo("{\"count\":0}");
    runCommand("key", "broadcast", "mailbox", "--name", "a", "--event", "\"B\"")
        .expectError("was used for another event");
    api.post("/v1/key-types/mailbox/broadcasts/b", "\"B\"").expectStatus(200);

    for (String key : mailboxes) {
      cluster
          .client
          .submitEvent(
              Submission.of(ScriptedApplication.MAILBOXES, key, "last"),
              "last",
              Duration.ofSeconds(30))
          .join();
      assertThat(cluster.readHistory(ScriptedApplication.MAILBOXES, key))
          .containsExactly("created", "A", "B", "last");
    }
  }

  @Test
  void searchesByAttribute(@TempDir Path directory) throws IOException {
    String filter = "carrier = \"Smith and Sons\"";
    Path file = directory.resolve("carrier.ndjson");

    assertThat(runCommand("key", "list", "script", "--where", filter).expectSuccess().lines())
        .hasSize(25)
        .allMatch(key -> key.endsWith("7"));
    assertThat(api.get("/v1/key-types/script/count?where=carrier%3Dother").text())
        .isEqualTo("{\"count\":225}");
    runCommand("export", "script", "--where", filter, "--output", file).expectSuccess();
    assertThat(Files.readAllLines(file))
        .hasSize(25)
        .allMatch(line -> line.contains("\"@carrier\":\"Smith and Sons\""));
    runCommand("key", "count", "script", "--where", "driver=x")
        .expectError("no attribute 'driver'; it has [carrier]");
    assertThat(
            api.get("/v1/keys/script?where=carrier")
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("filter is invalid at 'carrier'");
  }

  private static void assertExport(Path file) throws IOException {
    List<JsonNode> lines =
        Files.readAllLines(file).stream().map(JsonMapper.shared()::readTree).toList();
    assertThat(lines)
        .map(line -> line.get("key").asString())
        .containsExactlyInAnyOrderElementsOf(KEYS);
    for (JsonNode line : lines) {
      assertThat(line.at("/values/count").asInt()).isEqualTo(1);
      assertThat(line.at("/maps/entries/name")).isEqualTo(line.get("key"));
      assertThat(line.at("/timers/0/name").asString()).isEqualTo("reminder");
      assertThat(Instant.parse(line.at("/timers/0/due_time").asString())).isAfter(Instant.EPOCH);
    }
  }

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--address", cluster.nodes.getNode(1).getClientAddress()))
            .toArray());
  }
}
