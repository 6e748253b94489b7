package dev.dockslip.server.api;

import static dev.dockslip.server.Step.Action.CALL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.protocol.Placement;
import dev.dockslip.server.Conditions;
import dev.dockslip.server.ScriptedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** What the routes for operators list while services or nodes are down. */
class OperatorListingTest {
  private static ScriptedCluster cluster;
  private static ApiClient api;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
    api = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void listingOfLargeCallsEndsAtItsSizeLimit() {
    cluster.service.makeUnavailable("large");
    for (int index = 0; index < 50; index++) {
      var _ = cluster.submitScript("caller" + index, CALL.with("large " + "x".repeat(200_000)));
    }
    Conditions.waitUntil(
        "all calls are open",
        () -> Conditions.awaitResult(cluster.admin.listOpenCalls(Duration.ZERO, 100)).size() == 50);

    JsonNode listing = api.get("/v1/open-calls?min_age_ms=0&limit=10000").expectStatus(200);

    assertThat(listing.get("entries").size()).as("entries of 200 KB").isBetween(1, 45);
    assertThat(listing.get("has_more").asBoolean()).isTrue();
  }

  @Test
  void controlGroupIsListedAsUnderReplicated() {
    cluster.nodes.getNode(3).stop();
    try {
      // A leader counts a stopped follower as in sync for less than the report's timeout of 2 s.
      api.get("/v1/cluster").expectStatus(200);
      JsonNode report = api.get("/v1/cluster").expectStatus(200);

      assertThat(report.get("under_replicated_partitions").valueStream().map(JsonNode::asInt))
          .as("under-replicated groups")
          .contains(Placement.CONTROL_GROUP_ID);
    } finally {
      cluster.nodes.start();
    }
  }
}
