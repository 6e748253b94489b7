package dev.dockslip.server.api;

import static dev.dockslip.server.Step.Action.EMIT;
import static dev.dockslip.server.api.ApiClient.createLine;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.Problem;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A small request does not make a node build a response beyond its HTTP memory of 40 MiB. */
class ResponseSizeTest {
  @AutoClose private static ScriptedCluster cluster;
  private static ApiClient node;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
    node = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
  }

  @Test
  void batchOmitsTheRepliesThatExceedItsMemory() {
    String[] lines =
        IntStream.rangeClosed(1, 100)
            .mapToObj(
                position ->
                    createLine(position, "large-replies", Step.Action.PAD_REPLY.with("500000")))
            .toArray(String[]::new);

    JsonNode result = node.submitBatch("producer=large-replies", lines).expectStatus(200);

    assertThat(result.get("results")).hasSize(lines.length);
    assertThat(result.findValues("reply")).hasSizeBetween(1, (40 << 20) / 500_000);
    assertThat(result.get("results"))
        .filteredOn(line -> line.get("outcome").asString().equals("processed"))
        .allMatch(line -> line.has("reply") != line.has("detail_omitted"));
  }

  @Test
  void batchIsRefusedIfItsProducerExceedsTheMemory() {
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1/unused"));
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      BatchRequest batch =
          new BatchRequest(
              new ApiContext(application, CompletableFuture.completedFuture(cluster.client)),
              new OpenProducers(loop),
              new ApiRequest(Map.of("producer", "unopened"), EmptyHttpHeaders.INSTANCE, ""));

      assertThatThrownBy(() -> batch.finishRequest(_ -> false))
          .isInstanceOf(Problem.class)
          .hasMessageContaining("no capacity");
    }
  }

  @Test
  void fetchOmitsPartitionsBeyondMaxBytes() {
    String path = "/v1/outputs/notes/subscriptions/paged/";
    List<String> notes = IntStream.range(0, 12).mapToObj(index -> "paged-" + index).toList();
    String cursor = node.post(path + "claim", "").text();
    notes.forEach(note -> cluster.runScript(note, EMIT.with(note)));

    List<String> values = new ArrayList<>();
    JsonNode page;
    do {
      page = node.post(path + "fetch?max_bytes=1", cursor).expectStatus(200);
      assertThat(Set.copyOf(page.findValuesAsString("partition"))).hasSizeLessThanOrEqualTo(1);
      values.addAll(page.findValuesAsString("value"));
      cursor = "{\"cursor\":" + page.get("cursor") + "}";
    } while (!page.get("emits").isEmpty());

    assertThat(values).containsOnlyOnceElementsOf(notes);
  }
}
