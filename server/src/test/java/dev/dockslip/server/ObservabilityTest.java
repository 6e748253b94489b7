package dev.dockslip.server;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.Step.Action.CALL;
import static dev.dockslip.server.Step.Action.CALL_ASYNC;
import static dev.dockslip.server.Step.Action.CALL_FUNCTION;
import static dev.dockslip.server.Step.Action.EMIT;
import static dev.dockslip.server.Step.Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS;
import static dev.dockslip.server.Step.Action.FAIL_UNTIL_FILE_EXISTS;
import static dev.dockslip.server.Step.Action.LOG;
import static dev.dockslip.server.Step.Action.SEND;
import static dev.dockslip.server.Step.Action.SET_TIMER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Emitted;
import dev.dockslip.client.ManualConsumer;
import dev.dockslip.client.Submission;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.server.api.ApiClient;
import dev.dockslip.server.cluster.LocalNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Metrics, logs and trace context, as an operator sees them on node processes. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ObservabilityTest {
  private static final String TRACE_ID = "1234567890abcdef1234567890abcdef";
  private static final TraceContext TRACE =
      new TraceContext("00-" + TRACE_ID + "-00000000000000a1-01", "vendor=1");
  @AutoClose private static ScriptedCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
  }

  /** Runs before the failovers, because a handover of leadership may repeat an attempt. */
  @Test
  @Order(1)
  void countersFollowCommittedWork() {
    Map<String, Integer> expectedIncreases =
        Map.of(
            "dockslip_invocations_total{kind=\"timer\"}", 1,
            "dockslip_dead_letters_total", 1,
            "dockslip_handler_failures_total", 1,
            "dockslip_refusals_total{reason=\"conflict\"}", 1,
            "dockslip_call_attempts_total{result=\"response\",service=\"function\"}", 2);
    Map<String, Double> initialValues = new HashMap<>();
    expectedIncreases.keySet().forEach(series -> initialValues.put(series, sumSeries(series)));
    double eventCount = sumSeries("dockslip_invocations_total{kind=\"event\"}");
    ApiClient node = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());

    for (int attempt = 0; attempt < 3; attempt++) {
      node.submitScript(
              "counted",
              "1",
              CALL_FUNCTION.with("a"),
              CALL_FUNCTION.with("b"),
              SET_TIMER.with("now", "PT0S"))
          .expectStatus(200);
    }
    node.submitScript("counted", "1").expectStatus(422);
    node.submitScript(
            "counted", "2", FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("never")))
        .expectStatus(422);

    expectedIncreases.forEach(
        (series, increase) -> waitForSum(series, initialValues.get(series) + increase));
    waitForSum("dockslip_invocations_total{kind=\"event\"}", eventCount + 2);
    assertThat(sumSeries("dockslip_commit_latency_seconds_count")).isPositive();
    assertThat(sumSeries("dockslip_log_fsync_seconds_sum")).isPositive();
  }

  @Test
  void pausedKeyIsCountedAcrossFailoverAndLogged() throws IOException {
    var submission =
        cluster.submitScript(
            "paused", FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("resume")));
    long invocationId = cluster.waitUntilPaused("paused").openInvocationId();
    assertThat(waitForLogLine("Paused key script/paused").get("invocation_id").asLong())
        .isEqualTo(invocationId);
    waitForSum("dockslip_paused_keys", 1);

    cluster.killLeader("paused");
    cluster.nodes.start();
    waitForSum("dockslip_leaders", 3);
    waitForSum("dockslip_paused_keys", 1);

    cluster.createSignalFile("resume");
    awaitResult(cluster.admin.retryKey("script", "paused"));
    ScriptedCluster.awaitReply(submission);
    waitForSum("dockslip_paused_keys", 0);
  }

  @Test
  void traceContextSurvivesFailoverAndReachesCallsMessagesEmitsAndLogs() {
    cluster.service.makeUnavailable("traced");
    Step[] steps = {
      CALL.with("traced"),
      CALL_ASYNC.with("traced-async"),
      SEND.with("inbox", "message"),
      EMIT.with("traced"),
      LOG.with("\"a\"\nb")
    };
    var submission =
        cluster.producer.submit(
            Submission.of(ScriptedApplication.SCRIPTS, "traced", steps).withTraceContext(TRACE));
    waitUntil("the call is attempted", () -> !cluster.service.getAttempts("traced").isEmpty());
    cluster.killLeader("traced");
    cluster.nodes.start();
    cluster.service.makeAvailable("traced");
    ScriptedCluster.awaitReply(submission);

    JsonNode line = waitForLogLine("Logged \"a\"\nb");
    assertThat(line.get("key").asString()).isEqualTo("traced");
    assertThat(line.get("invocation_id").asLong()).isPositive();
    assertThat(
            List.of(
                line, waitForLogLine("Received message"), waitForLogLine("Received a call result")))
        .allMatch(logged -> logged.path("trace_id").asString("").equals(TRACE_ID));
    assertThat(Stream.of("traced", "traced-async").map(cluster.service::getTraceHeaders))
        .containsOnly(TRACE.traceparent() + " vendor=1");
    ManualConsumer<String> consumer =
        cluster.client.getManualConsumer(ScriptedApplication.NOTES, "declared");
    int partition = cluster.client.getPlacement().findPartition("traced").id();
    List<Emitted<String>> emits =
        awaitResult(
                consumer.fetchEmits(
                    partition,
                    awaitResult(consumer.claimPartition(partition)),
                    1 << 20,
                    Duration.ZERO))
            .emits();
    assertThat(emits).extracting(Emitted::traceContext).containsExactly(TRACE);
    waitForSum("dockslip_subscription_lag_emits{output=\"notes\"", 1);
  }

  @Test
  void httpHeadersStartTraceAndInvalidOnesAreIgnored() {
    ApiClient node = new ApiClient(cluster.nodes.getNode(1).getHttpUrl());
    for (String traceparent : List.of(TRACE.traceparent(), "invalid")) {
      String expectedHeaders = traceparent.equals("invalid") ? "null null" : traceparent + " null";
      node.send(
              "POST",
              "/v1/keys/script/http/events",
              ApiClient.JSON.writeValueAsString(List.of(CALL.with("single"))),
              "Content-Type",
              "application/json",
              "Idempotency-Key",
              traceparent,
              "traceparent",
              traceparent)
          .expectStatus(200);
      node.send(
              "POST",
              "/v1/events?producer=" + traceparent,
              ApiClient.createLine(1, "http", CALL.with("batch")),
              "Content-Type",
              "application/x-ndjson",
              "traceparent",
              traceparent)
          .expectStatus(200);
      assertThat(Stream.of("single", "batch").map(cluster.service::getTraceHeaders))
          .containsOnly(expectedHeaders);
    }
  }

  @Test
  void alertRulesAndManualNameRealMetrics() throws IOException {
    waitUntil("the leaders are sampled", () -> scrapeNodes().contains("dockslip_paused_keys{"));
    String scrape = scrapeNodes();

    assertThat(
            findMatches(
                "dockslip_\\w+(\\{[^}]*})?",
                Files.readString(Path.of("../examples/monitoring/alerts.yml"))))
        .isNotEmpty()
        .allMatch(
            selector ->
                Pattern.compile("(?m)^" + Pattern.quote(selector) + "[ {]").matcher(scrape).find());
    assertThat(findMatches("dockslip_\\w+", Files.readString(Path.of("../docs/observability.md"))))
        .containsExactlyInAnyOrderElementsOf(
            findMatches("(?<=# TYPE )dockslip_\\w+(?<!_max)(?= )", scrape));
    assertThat(scrape).contains("jvm_memory_used_bytes");
  }

  private static List<String> findMatches(String regex, String text) {
    return Pattern.compile(regex)
        .matcher(text)
        .results()
        .map(MatchResult::group)
        .distinct()
        .toList();
  }

  private static String scrapeNodes() {
    return String.join(
        "\n",
        cluster.nodes.getNodes().stream()
            .map(node -> new ApiClient(node.getHttpUrl()).get("/metrics").text())
            .toList());
  }

  private static double sumSeries(String prefix) {
    return scrapeNodes()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .sum();
  }

  private static void waitForSum(String prefix, double expectedSum) {
    waitUntil(prefix + " is " + expectedSum, () -> sumSeries(prefix) == expectedSum);
  }

  private static JsonNode waitForLogLine(String messagePrefix) {
    Supplier<Optional<JsonNode>> search =
        () ->
            cluster.nodes.getNodes().stream()
                .flatMap(ObservabilityTest::readLogLines)
                .filter(line -> line.get("message").asString().startsWith(messagePrefix))
                .findFirst();
    waitUntil("a node logs " + messagePrefix, () -> search.get().isPresent());
    return search.get().orElseThrow();
  }

  /** Skips a line that is still being written, and the JVM's own warnings. */
  private static Stream<JsonNode> readLogLines(LocalNode node) {
    try {
      return Files.readAllLines(node.getLogFile()).stream()
          .filter(line -> line.startsWith("{") && line.endsWith("}"))
          .map(ApiClient.JSON::readTree);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
