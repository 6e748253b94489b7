package dev.dockslip.server.api;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Step.Action.EMIT;
import static dev.dockslip.server.Step.Action.PAD_REPLY;
import static dev.dockslip.server.api.ApiClient.createLine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dockslip.api.Application;
import dev.dockslip.client.ClientSettings;
import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.netty.NettyEventLoop;
import dev.dockslip.client.netty.NettyNetwork;
import dev.dockslip.server.ScriptedApplication;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.MemoryReservation;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.EmptyHttpHeaders;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A small request does not make a node build a response beyond its HTTP memory. */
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
    assertBatchOmitsSomeReplies();
    // The same batch again is a retry, which reads the retained replies.
    assertBatchOmitsSomeReplies();
  }

  private static void assertBatchOmitsSomeReplies() {
    String body =
        IntStream.rangeClosed(1, 20)
            .mapToObj(position -> createLine(position, "replies", PAD_REPLY.with("10000")))
            .collect(Collectors.joining("\n"));
    AtomicInteger freeBytes = new AtomicInteger(100_000);

    var response = (ApiResponse.Content) runBatch(body, bytes -> freeBytes.addAndGet(-bytes) >= 0);

    assertThat(response.body()).hasSizeLessThan(100_000);
    JsonNode results = ApiClient.JSON.readTree(response.body()).get("results");
    assertThat(results)
        .hasSize(20)
        .allMatch(line -> line.has("reply") != line.has("detail_omitted"));
    assertThat(results.findValues("reply")).isNotEmpty();
  }

  @Test
  void batchIsRefusedIfItsProducerExceedsTheMemory() {
    assertThatThrownBy(() -> runBatch("", _ -> false)).hasMessageContaining("no capacity");
  }

  /** Runs a batch as a node does, whose routes share the loop of its client. */
  private static ApiResponse runBatch(String body, MemoryReservation memory) {
    Application application =
        new ScriptedApplication()
            .createApplication(
                Map.of(ScriptedApplication.SERVICE_URL_PROPERTY, "http://127.0.0.1/unused"));
    try (NettyEventLoop loop = new NettyEventLoop("test")) {
      var connection =
          DockslipClient.connectAsync(
              cluster.nodes.getClientAddresses(),
              ClientSettings.DEFAULTS,
              loop,
              new NettyNetwork(loop),
              new SecureRandom());
      return awaitResult(
          connection.thenComposeAsync(
              _ -> {
                BatchRequest batch =
                    new BatchRequest(
                        new ApiContext(() -> application, () -> connection),
                        new OpenProducers(loop),
                        new ApiRequest(Map.of("producer", "batch"), EmptyHttpHeaders.INSTANCE, ""));
                batch.addChunk(Unpooled.copiedBuffer(body, UTF_8));
                batch.finishBody(/* stallNanos= */ () -> 0);
                return batch.finishRequest(memory);
              },
              loop));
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
