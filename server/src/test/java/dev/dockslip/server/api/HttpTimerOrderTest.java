package dev.dockslip.server.api;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.Step.Action.CANCEL_TIMER;
import static dev.dockslip.server.Step.Action.RECORD;
import static dev.dockslip.server.Step.Action.SET_TIMER;
import static dev.dockslip.server.http.RawHttp.formatPost;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.cluster.LocalNode;
import dev.dockslip.server.http.RawHttp;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.json.JsonMapper;

/** An HTTP request is ordered with timers by its arrival, however long it waits in the node. */
class HttpTimerOrderTest {
  private static final String JSON_TYPE = "application/json";
  private static final String BATCH_TYPE = "application/x-ndjson";
  private static final String CLOSE_HEADER = "Connection: close\r\n";
  private static final Step CANCELLATION = CANCEL_TIMER.with("check-in");

  private static ScriptedCluster cluster;

  /** What holds a cancellation back. Each waits behind the events of paused keys. */
  enum Delay {
    LAST_LINE_OF_BATCH,
    PIPELINED_EVENT,
    PIPELINED_BATCH_WITH_KEYS,
    PIPELINED_BATCH_WITH_PRODUCER
  }

  /** No sender counts as stalled or silent within a test. */
  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of("timers.grace-period", "10m"));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @EnumSource
  void waitingRequestCancelsItsTimer(Delay delay) throws Exception {
    cluster.nodes.start();
    Duration timerDelay = Duration.ofSeconds(1);
    while (!tryCancelTimer(delay, timerDelay)) {
      timerDelay = timerDelay.multipliedBy(2);
    }
  }

  @Test
  void nodeThatStopsOnSigtermDelaysNoTimer() {
    LocalNode node = cluster.nodes.getNode(2);
    new ApiClient(node.getHttpUrl()).submitScript("before-stop", "1", RECORD.with("x"));

    node.stop();
    cluster.runScript("after-stop", SET_TIMER.with("check-in", "PT1S"));

    waitUntil("the timer fires", () -> !cluster.readHistory("after-stop").isEmpty());
  }

  /** Returns false if the requests may have arrived after the due time. */
  private static boolean tryCancelTimer(Delay delay, Duration timerDelay) throws Exception {
    String key = delay + "-" + timerDelay.toSeconds();
    List<String> pausedKeys = IntStream.range(0, 20).mapToObj(index -> key + "-" + index).toList();
    pausedKeys.forEach(paused -> awaitResult(cluster.admin.pauseKey("script", paused)));
    String requests = formatRequests(delay, key, pausedKeys);
    // The partitions know the node's client from then on.
    LocalNode node = cluster.nodes.getNode(1);
    new ApiClient(node.getHttpUrl()).submitScript(key + "-first", "1", RECORD.with("x"));
    long startNanos = System.nanoTime();
    for (String armedKey : List.of(key, key + "-later")) {
      cluster.runScript(armedKey, SET_TIMER.with("check-in", timerDelay.toString()));
    }

    var responses =
        new FutureTask<>(() -> RawHttp.sendRequests(node.getHttpUrl().getPort(), requests));
    Thread.ofVirtual().start(responses);
    waitUntil(
        "the first event is accepted",
        () -> responses.isDone() || cluster.readKey(pausedKeys.getFirst()).inboxSize() > 0);
    boolean isTimely = System.nanoTime() - startNanos < timerDelay.toNanos() / 2;
    waitUntil("a later timer fires", () -> !cluster.readHistory(key + "-later").isEmpty());
    pausedKeys.forEach(paused -> awaitResult(cluster.admin.retryKey("script", paused)));

    boolean isApplied = !responses.get().matches("(?s).*HTTP/1.1 (429|5).*");
    if (isTimely && isApplied) {
      assertThat(cluster.readKey(key).timers()).isEmpty();
      assertThat(cluster.readHistory(key)).as("firings").isEmpty();
    }
    return isTimely && isApplied;
  }

  private static String formatRequests(Delay delay, String key, List<String> pausedKeys) {
    String blockedLines =
        IntStream.range(0, delay == Delay.LAST_LINE_OF_BATCH ? 1100 : 1)
            .mapToObj(index -> formatLine(index, pausedKeys.get(index % pausedKeys.size())))
            .collect(Collectors.joining());
    String blockedBatch = formatPost("/v1/events", BATCH_TYPE, "", blockedLines);
    String line = formatLine(0, key, CANCELLATION);
    return switch (delay) {
      case LAST_LINE_OF_BATCH ->
          formatPost("/v1/events", BATCH_TYPE, CLOSE_HEADER, blockedLines + line);
      case PIPELINED_EVENT ->
          blockedBatch
              + formatPost(
                  "/v1/keys/script/" + key + "/events",
                  JSON_TYPE,
                  CLOSE_HEADER + "Idempotency-Key: 1\r\n",
                  JsonMapper.shared().writeValueAsString(List.of(CANCELLATION)));
      case PIPELINED_BATCH_WITH_KEYS ->
          blockedBatch + formatPost("/v1/events", BATCH_TYPE, CLOSE_HEADER, line);
      case PIPELINED_BATCH_WITH_PRODUCER ->
          blockedBatch
              + formatPost(
                  "/v1/events?producer=" + key,
                  BATCH_TYPE,
                  CLOSE_HEADER,
                  ApiClient.createLine(1, key, CANCELLATION));
    };
  }

  private static String formatLine(int id, String key, Step... steps) {
    return JsonMapper.shared()
            .writeValueAsString(
                Map.of(
                    "idempotency_key", "id" + id, "key_type", "script", "key", key, "event", steps))
        + "\n";
  }
}
