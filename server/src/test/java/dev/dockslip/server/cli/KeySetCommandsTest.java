package dev.dockslip.server.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.api.ApiClient;
import java.io.IOException;
import java.nio.file.Path;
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

/** The commands and HTTP routes about all keys of a type, on real nodes. */
class KeySetCommandsTest {
  private static final List<String> KEYS =
      IntStream.range(0, 250).mapToObj(index -> "key " + index).toList();

  @AutoClose private static ScriptedCluster cluster;
  private static ApiClient api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
    api = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
    KEYS.stream()
        .map(
            key ->
                cluster.submitScript(
                    key,
                    Step.Action.INCREMENT.toStep(),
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

  private static CommandResult runCommand(Object... arguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--address", cluster.nodes.getNode(1).getClientAddress()))
            .toArray());
  }
}
