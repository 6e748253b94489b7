package dev.dockslip.server.api;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.Step.Action.CALL;
import static dev.dockslip.server.Step.Action.INCREMENT;
import static dev.dockslip.server.Step.Action.RECORD;
import static dev.dockslip.server.api.ApiClient.createLine;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.cluster.LoopbackPorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an HTTP client is told under overload and failures, and that retries apply events once. */
class HttpFaultTest {
  private static ScriptedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of("limits.backlog", "1MiB"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void restartNodes() {
    cluster.nodes.start();
  }

  @Test
  void fullInboxOrBacklogRefusesEventUntilItDrains() {
    ApiClient node = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
    List<String> keys =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "full-" + index)
            .filter(key -> cluster.client.getPlacement().findPartition(key).id() == 0)
            .limit(3)
            .toList();

    fillInbox(node, keys.get(0));
    assertOverloaded(node, keys.get(0), "the inbox of key script/" + keys.get(0) + " is full");
    fillInbox(node, keys.get(1));
    assertOverloaded(node, keys.get(2), "quota");

    for (String key : keys.subList(0, 2)) {
      node.post("/v1/keys/script/" + key + "/retry", "").expectStatus(200);
      waitUntil("the inbox is empty", () -> cluster.readKey(key).inboxSize() == 0);
    }
    for (String key : keys) {
      assertThat(cluster.readHistory(key)).isEmpty();
      node.submitScript(key, "2", RECORD.with("x")).expectStatus(200);
    }
  }

  @Test
  void commandThatItsSenderHasAbandonedDoesNotStart() throws IOException {
    LocalNode node = cluster.nodes.getNode(1);
    ApiClient api = new ApiClient(node.getHttpUrl());
    sendUntilDefinite(() -> api.post("/v1/keys/script/abandoned/retry", "")).expectStatus(200);

    abandonRequest(node, "/v1/keys/script/abandoned/pause");
    // These take at least as long as the abandoned command would have.
    for (int count = 0; count < 3; count++) {
      sendUntilDefinite(() -> api.submitScript("abandoned?wait_ms=0", "1", RECORD.with("x")));
    }

    assertThat(cluster.readKey("abandoned").paused()).isFalse();
  }

  @Test
  void commandThatAProxyHasDelayedDoesNotUndoALaterOne() throws IOException {
    LocalNode node = cluster.nodes.getNode(1);
    ApiClient api = new ApiClient(node.getHttpUrl());
    sendUntilDefinite(() -> api.submitScript("proxied", "1", RECORD.with("x")));

    String pause = "/v1/keys/script/proxied/pause";
    String response;
    do {
      String tag =
          sendUntilDefinite(() -> api.sendOnce("POST", pause, ""))
              .expectStatus(428)
              .get("etag")
              .asString();
      try (Socket proxy =
          new Socket(InetAddress.ofLiteral(LoopbackPorts.HOST), node.getHttpUrl().getPort())) {
        proxy
            .getOutputStream()
            .write(("POST " + pause + " HTTP/1.1\r\nIf-Match: " + tag + "\r\n").getBytes(UTF_8));
        sendUntilDefinite(() -> api.post("/v1/keys/script/proxied/retry", "")).expectStatus(200);
        proxy
            .getOutputStream()
            .write("Host: localhost\r\nConnection: close\r\n\r\n".getBytes(UTF_8));
        response = new String(proxy.getInputStream().readAllBytes(), UTF_8);
      }
    } while (response.startsWith("HTTP/1.1 5"));

    boolean isPaused = cluster.readKey("proxied").paused();
    sendUntilDefinite(() -> api.post("/v1/keys/script/proxied/retry", "")).expectStatus(200);
    assertThat(response).startsWith("HTTP/1.1 412");
    assertThat(isPaused).as("the delayed command has paused the key").isFalse();
  }

  @Test
  void claimThatItsSenderHasAbandonedFencesNobody() throws IOException {
    LocalNode node = cluster.nodes.getNode(1);
    ApiClient api = new ApiClient(node.getHttpUrl());
    String path = "/v1/outputs/notes/subscriptions/declared/";
    String cursor =
        sendUntilDefinite(() -> api.post(path + "claim", "")).expectStatus(200).toString();

    abandonRequest(node, path + "claim");
    // These take at least as long as the abandoned claim would have.
    for (String id : List.of("1", "2", "3", "4", "5")) {
      sendUntilDefinite(() -> api.submitScript("after-claim", id, RECORD.with("x")));
    }

    sendUntilDefinite(() -> api.post(path + "fetch?wait_ms=0", cursor)).expectStatus(200);
  }

  /** Sends a request and closes its connection while {@code node} is paused. */
  private static void abandonRequest(LocalNode node, String path) throws IOException {
    node.pause();
    Path statusFile = Path.of("/proc", Long.toString(node.getPid()), "status");
    while (Files.exists(statusFile) && !Files.readString(statusFile).contains("stopped")) {
      Thread.onSpinWait();
    }
    try (Socket socket =
        new Socket(InetAddress.ofLiteral(LoopbackPorts.HOST), node.getHttpUrl().getPort())) {
      socket
          .getOutputStream()
          .write(
              ("POST " + path + " HTTP/1.1\r\nHost: localhost\r\nIf-Match: *\r\n\r\n")
                  .getBytes(UTF_8));
      socket.shutdownOutput();
      node.resume();
      assertThat(socket.getInputStream().readAllBytes()).isEmpty();
    } finally {
      node.resume();
    }
  }

  private static void fillInbox(ApiClient node, String key) {
    node.post("/v1/keys/script/" + key + "/pause", "").expectStatus(200);
    sendUntilDefinite(
            () -> node.submitScript(key + "?wait_ms=0", "1", INCREMENT.with("x".repeat(600_000))))
        .expectStatus(202);
  }

  private static void assertOverloaded(ApiClient node, String key, String expectedDetail) {
    assertThat(
            node.submitScript(key, "2", RECORD.with("x"))
                .expectProblem(429, "overloaded", "not_applied"))
        .contains(expectedDetail);
  }

  @Test
  void lostQuorumTellsUnknownFromNotAppliedAndRetriesApplyOnce() {
    LocalNode leader = cluster.findLeader("quorum");
    ApiClient node = new ApiClient(leader.getHttpUrl());
    node.post("/v1/keys/script/quorum/pause", "").expectStatus(200);
    var unanswered =
        CompletableFuture.supplyAsync(
            () -> node.submitScript("quorum?wait_ms=8000", "1", RECORD.with("1")),
            Thread::startVirtualThread);
    waitUntil("the event is in the inbox", () -> cluster.readKey("quorum").inboxSize() == 1);
    cluster.nodes.getNodes().stream()
        .filter(other -> !other.equals(leader))
        .forEach(LocalNode::kill);
    waitUntil(
        "the leader has stepped down",
        () ->
            node.get("/metrics").text().contains("\ndockslip_leaders 0.0")
                && node.get("/health/ready").status() == 503);

    String line = createLine(1, "quorum", RECORD.with("3"));
    var batch =
        CompletableFuture.supplyAsync(
            () -> node.submitBatch("producer=quorum", line), Thread::startVirtualThread);
    node.submitScript("quorum?wait_ms=0", "2", RECORD.with("2"))
        .expectProblem(503, "unavailable", "not_applied");
    awaitResult(batch).expectProblem(503, "unavailable", "not_applied");
    awaitResult(unanswered).expectProblem(504, "timeout", "unknown");

    cluster.nodes.start();
    assertThat(cluster.readKey("quorum").inboxSize()).isEqualTo(1);
    awaitResult(cluster.admin.retryKey("script", "quorum"));
    sendUntilDefinite(() -> node.submitScript("quorum", "1", RECORD.with("1"))).expectStatus(200);
    sendUntilDefinite(() -> node.submitScript("quorum", "2", RECORD.with("2"))).expectStatus(200);
    sendUntilDefinite(() -> node.submitBatch("producer=quorum", line)).expectStatus(200);
    assertThat(cluster.readHistory("quorum")).containsExactly("1", "2", "3");
  }

  @Test
  void batchWhoseNodeIsKilledMidwayIsCompletedOnceThroughAnother() {
    LocalNode leader = cluster.findLeader("killed");
    cluster.service.makeUnavailable("killed");
    String[] lines = {
      createLine(1, "killed", RECORD.with("1")),
      createLine(2, "killed", CALL.with("killed")),
      createLine(3, "killed", RECORD.with("3"))
    };
    var _ =
        CompletableFuture.runAsync(
            () -> new ApiClient(leader.getHttpUrl()).submitBatch("producer=killed", lines),
            Thread::startVirtualThread);
    waitUntil("the call is attempted", () -> !cluster.service.getAttempts("killed").isEmpty());
    leader.kill();
    cluster.service.makeAvailable("killed");

    ApiClient other = new ApiClient(cluster.nodes.getNode(leader.getId() % 3 + 1).getHttpUrl());
    sendUntilDefinite(() -> other.submitBatch("producer=killed", lines)).expectStatus(200);

    waitUntil("the batch is processed", () -> cluster.readKey("killed").inboxSize() == 0);
    assertThat(cluster.readHistory("killed")).containsExactly("1", "re: killed", "3");
    assertThat(Set.copyOf(cluster.service.getAttempts("killed"))).hasSize(1);
  }

  private static ApiClient.Answer sendUntilDefinite(Supplier<ApiClient.Answer> request) {
    List<ApiClient.Answer> answers = new ArrayList<>();
    waitUntil(
        "a response has no Retry-After",
        () -> {
          answers.add(request.get());
          return answers.getLast().headers().firstValue("Retry-After").isEmpty();
        });
    return answers.getLast();
  }
}
