package dev.dockslip.server.cli;

import static dev.dockslip.server.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step.Action;
import dev.dockslip.server.api.ApiClient;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class PartitionCommandsTest {
  private static final String SUBSCRIPTION_PATH = "/v1/outputs/notes/subscriptions/http";
  private static final List<String> KEYS =
      IntStream.range(0, 40).mapToObj(index -> "key" + index).toList();

  /** The statuses of a request that a handover or a missing report has refused. */
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(409, 503, 504);

  private final Map<String, List<String>> emitsByKey = new HashMap<>();
  private String cursor = "";

  @Test
  void storedHttpCursorFollowsSplitsByCommandLineAndHttp(@TempDir Path directory)
      throws IOException {
    try (ScriptedCluster cluster = new ScriptedCluster(directory, Map.of())) {
      ApiClient api = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
      String address = cluster.nodes.getNode(2).getClientAddress();
      waitUntil("the subscription is claimed", () -> claimSubscription(api, "{}"));
      KEYS.forEach(key -> cluster.runScript(key, Action.EMIT.with("first")));

      CommandResult.runCommand("partition", "split", 9, "--address", address)
          .expectError("no partition 9");
      api.post("/v1/partitions/9/split", "").expectProblem(404, "not-found", "not_applied");
      api.post("/v1/partitions/1/split?first_hash=5", "")
          .expectProblem(400, "invalid-request", "not_applied");
      waitUntil(
          "the command has split partition 0",
          () -> {
            CommandResult result =
                CommandResult.runCommand(
                    "partition", "split", 0, "--json", "--address", address, "--timeout", 60);
            if (result.exitStatus() != 0) {
              result.expectError("cannot split partition 0");
              return false;
            }
            return result.expectJson().get("child").asInt() == 3;
          });
      KEYS.forEach(key -> cluster.runScript(key, Action.EMIT.with("second")));

      String path =
          "/v1/partitions/1/split?wait_ms=1000&first_hash="
              + cluster.client.getClusterAdmin().findMiddleHash(1);
      waitUntil(
          "the request has split partition 1",
          () -> {
            ApiClient.Answer answer = api.post(path, "");
            return answer.status() != 202
                && !TRANSIENT_STATUSES.contains(answer.status())
                && answer.expectStatus(200).get("child").asInt() == 4;
          });
      KEYS.forEach(key -> cluster.runScript(key, Action.EMIT.with("third")));

      // A claim of the founding partitions includes their children.
      waitUntil(
          "the subscription is claimed again",
          () ->
              claimSubscription(
                  api,
                  ApiClient.JSON.writeValueAsString(
                      Map.of("cursor", cursor, "partitions", List.of(0, 1, 2)))));
      waitUntil("all emits have arrived", () -> consumePage(api) >= 3 * KEYS.size());
      assertThat(KEYS).anyMatch(key -> cluster.client.getPlacement().findPartition(key).id() == 3);
      assertThat(emitsByKey.values())
          .hasSameSizeAs(KEYS)
          .allMatch(List.of("first", "second", "third")::equals);

      api.post(SUBSCRIPTION_PATH + "/claim", "{\"excluded_partitions\":[3]}")
          .expectProblem(400, "invalid-request", "not_applied");
      waitUntil(
          "partition 0 is claimed without its child",
          () -> claimSubscription(api, "{\"partitions\":[0],\"excluded_partitions\":[3]}"));
      emitsByKey.clear();
      KEYS.forEach(key -> cluster.runScript(key, Action.EMIT.with("fourth")));
      waitUntil("an emit has arrived", () -> consumePage(api) > 0);
      assertThat(emitsByKey.keySet())
          .allMatch(key -> cluster.client.getPlacement().findPartition(key).id() == 0);
    }
  }

  private boolean claimSubscription(ApiClient api, String body) {
    ApiClient.Answer answer = api.post(SUBSCRIPTION_PATH + "/claim", body);
    if (TRANSIENT_STATUSES.contains(answer.status())) {
      return false;
    }
    cursor = answer.expectStatus(200).get("cursor").asString();
    return true;
  }

  /** Returns the number of emits so far. */
  private int consumePage(ApiClient api) {
    ApiClient.Answer answer = api.post(SUBSCRIPTION_PATH + "/fetch?wait_ms=200", encodeCursor());
    if (TRANSIENT_STATUSES.contains(answer.status())) {
      claimSubscription(api, encodeCursor());
    } else {
      JsonNode page = answer.expectStatus(200);
      for (JsonNode emit : page.get("emits")) {
        emitsByKey
            .computeIfAbsent(emit.get("key").asString(), _ -> new ArrayList<>())
            .add(emit.get("value").asString());
      }
      cursor = page.get("cursor").asString();
      api.post(SUBSCRIPTION_PATH + "/acknowledge", encodeCursor());
    }
    return emitsByKey.values().stream().mapToInt(List::size).sum();
  }

  private String encodeCursor() {
    return ApiClient.JSON.writeValueAsString(Map.of("cursor", cursor));
  }
}
