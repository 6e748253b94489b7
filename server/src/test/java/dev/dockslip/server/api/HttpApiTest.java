package dev.dockslip.server.api;

import static dev.dockslip.server.Conditions.awaitResult;
import static dev.dockslip.server.Conditions.waitUntil;
import static dev.dockslip.server.Step.Action.CALL;
import static dev.dockslip.server.Step.Action.CALL_WITH_SHORT_WINDOW;
import static dev.dockslip.server.Step.Action.EMIT;
import static dev.dockslip.server.Step.Action.FAIL_TERMINALLY_UNTIL_FILE_EXISTS;
import static dev.dockslip.server.Step.Action.FAIL_UNTIL_FILE_EXISTS;
import static dev.dockslip.server.Step.Action.INCREMENT;
import static dev.dockslip.server.Step.Action.PREVIEW;
import static dev.dockslip.server.Step.Action.PUT_ENTRY;
import static dev.dockslip.server.Step.Action.RECORD;
import static dev.dockslip.server.Step.Action.SET_TIMER;
import static dev.dockslip.server.api.ApiClient.createLine;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.ProducerSettings;
import dev.dockslip.client.Submission;
import dev.dockslip.server.ScriptedCluster;
import dev.dockslip.server.Step;
import dev.dockslip.server.http.RawHttp;
import dev.dockslip.testsupport.ExpectedFailure;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** The routes on a healthy cluster. Successive requests go to different nodes. */
class HttpApiTest {
  private static ScriptedCluster cluster;
  private static int requestCount;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new ScriptedCluster(directory, Map.of());
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  private static ApiClient selectNode() {
    return new ApiClient(cluster.nodes.getNode(1 + requestCount++ % 3).getHttpUrl());
  }

  @Test
  void repeatedIdempotencyKeyReturnsFirstReplyAndAppliesNothing() {
    for (String header : List.of("a-1", "a-1", "\"a-1\"")) {
      assertThat(selectNode().submitScript("once", header, RECORD.with("x")).text())
          .isEqualTo("{\"outcome\":\"processed\",\"reply\":[\"x\"]}");
    }
    assertThat(
            selectNode()
                .submitScript("once", "a-1", RECORD.with("y"))
                .expectProblem(422, "idempotency-key-reused", "not_applied"))
        .contains("a-1");
    // Java's octal escape for 'a' must not make this a duplicate of "a-1".
    for (String header : List.of("\"\\141-1\"", "\"a-1", "\"a\"-1\"")) {
      selectNode()
          .submitScript("once", header, RECORD.with("x"))
          .expectProblem(400, "invalid-request", "not_applied");
    }
    assertThat(cluster.readHistory("once")).containsExactly("x");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Idempotency-Key: Montréal-1",
        "Idempotency-Key: 2\r\nPrevious-Idempotency-Key: Montréal-1"
      })
  void idempotencyKeyOutsideAsciiIsRefused(String headers) throws IOException {
    String request = formatEvent("non-ascii", headers);
    String response = sendRawRequests(request);
    // A refusal is unknown if a handover has left an earlier attempt unanswered.
    if (response.startsWith("HTTP/1.1 504")) {
      response = sendRawRequests(request);
    }

    assertThat(response).startsWith("HTTP/1.1 400").contains("ASCII", "not_applied");
  }

  @Test
  void repeatFindsAKeyOutsideAsciiThatAnEarlierReleaseStored() throws IOException {
    String storedKey = new String("Zürich-1".getBytes(UTF_8), ISO_8859_1);
    byte[] body = ApiClient.JSON.writeValueAsBytes(List.of(RECORD.with("event")));
    awaitResult(
        cluster.client.submitEvent(
            Submission.ofBytes("script", "stored-key", body), storedKey, Duration.ofSeconds(30)));

    assertThat(sendRawRequests(formatEvent("stored-key", "Idempotency-Key: Zürich-1")))
        .startsWith("HTTP/1.1 200");
    assertThat(
            sendRawRequests(
                formatEvent(
                    "stored-key", "Idempotency-Key: 2\r\nPrevious-Idempotency-Key: Zürich-1")))
        .startsWith("HTTP/1.1 200");

    assertThat(cluster.readHistory("stored-key")).hasSize(2);
  }

  @Test
  void pipelinedEventFollowsAnEarlierBatch() throws IOException {
    for (int index = 0; index < 10; index++) {
      String key = "after-batch-" + index;
      sendRawRequests(
          RawHttp.formatPost(
                  "/v1/events?producer=" + key,
                  "application/x-ndjson",
                  "",
                  createLine(1, key, RECORD.with("batch")))
              + formatEvent(key, "Idempotency-Key: 1"));

      assertThat(cluster.readHistory(key)).containsExactly("batch", "event");
    }
  }

  private static String formatEvent(String key, String headers) {
    return RawHttp.formatPost(
        "/v1/keys/script/" + key + "/events",
        "application/json",
        headers + "\r\nConnection: close\r\n",
        ApiClient.JSON.writeValueAsString(List.of(RECORD.with("event"))));
  }

  private static String sendRawRequests(String requests) throws IOException {
    return RawHttp.sendRequests(cluster.nodes.getNode(1).getHttpUrl().getPort(), requests);
  }

  @Test
  void eventThatOvertakesItsPredecessorIsRefused() {
    Supplier<ApiClient.Answer> submitSecond =
        () ->
            selectNode()
                .send(
                    "POST",
                    "/v1/keys/script/chained/events",
                    ApiClient.JSON.writeValueAsString(List.of(RECORD.with("2"))),
                    "Content-Type",
                    "application/json",
                    "Idempotency-Key",
                    "second",
                    "Previous-Idempotency-Key",
                    "\"first\"");

    assertThat(submitSecond.get().expectProblem(409, "predecessor-missing", "not_applied"))
        .contains("'first'");
    selectNode().submitScript("chained", "first", RECORD.with("1")).expectStatus(200);
    submitSecond.get().expectStatus(200);

    assertThat(cluster.readHistory("chained")).containsExactly("1", "2");
  }

  @Test
  void openProducerIsReplacedOnceAnotherNodeHasFencedIt() {
    ApiClient first = selectNode();
    ApiClient second = selectNode();
    List<String> lines =
        Stream.of(1, 2, 3, 4, 5)
            .map(position -> createLine(position, "idle", RECORD.with(position.toString())))
            .toList();

    first.submitBatch("producer=idle", lines.get(0)).expectStatus(200);
    first.submitBatch("producer=idle", lines.get(1)).expectStatus(200);
    second.submitBatch("producer=idle", lines.get(2)).expectStatus(200);
    // This batch follows the position of the first node's producer, which is out of date.
    JsonNode result =
        first.submitBatch("producer=idle", lines.get(2), lines.get(3)).expectStatus(200);
    assertThat(result.get("duplicate_count").asInt()).isEqualTo(1);
    first
        .submitBatch("producer=idle", createLine(6, "idle", RECORD.with("6")))
        .expectProblem(409, "position-gap", "not_applied");
    second.submitBatch("producer=idle", lines.get(4)).expectStatus(200);

    assertThat(cluster.readHistory("idle")).containsExactly("1", "2", "3", "4", "5");
  }

  @Test
  void batchJoinsUnansweredOneThatItFollows() {
    ApiClient node = selectNode();
    cluster.service.makeUnavailable("joined");
    var first =
        CompletableFuture.supplyAsync(
            () -> node.submitBatch("producer=joined", createLine(1, "joined", CALL.with("joined"))),
            Thread::startVirtualThread);
    waitUntil("the call is attempted", () -> !cluster.service.getAttempts("joined").isEmpty());
    var second =
        CompletableFuture.supplyAsync(
            () -> node.submitBatch("producer=joined", createLine(2, "joined", RECORD.with("2"))),
            Thread::startVirtualThread);
    waitUntil("the second batch is accepted", () -> cluster.readKey("joined").inboxSize() == 1);

    cluster.service.makeAvailable("joined");

    awaitResult(first).expectStatus(200);
    assertThat(awaitResult(second).expectStatus(200).get("resume_position").asInt()).isEqualTo(2);
    waitUntil(
        "both are processed",
        () -> cluster.readHistory("joined").equals(List.of("re: joined", "2")));
  }

  @Test
  void invalidEventsAreRefusedWithCause() {
    String path = "/v1/keys/script/invalid/events";
    selectNode().post(path, "[]").expectProblem(400, "idempotency-key-missing", "not_applied");
    assertThat(selectNode().post(path, "[{").expectProblem(400, "invalid-request", "not_applied"))
        .contains("not JSON");
    assertThat(
            selectNode()
                .post("/v1/keys/truck/1/events", "[]")
                .expectProblem(404, "not-found", "not_applied"))
        .contains("truck", "script");
    assertThat(
            selectNode()
                .submitScript("k".repeat(513), "1")
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("513");
    assertThat(
            selectNode()
                .submitScript("invalid?wait_ms=60001", "1")
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("wait_ms");
    assertThat(cluster.listDeadLetters("invalid")).isEmpty();
  }

  @Test
  void acceptedEventReportsItsReplyOnceKeyResumes() {
    selectNode().post("/v1/keys/script/waiting/pause", "").expectStatus(200);
    ApiClient.Answer accepted =
        selectNode().submitScript("waiting?wait_ms=20", "1", RECORD.with("x"));
    assertThat(accepted.expectStatus(202).toString()).isEqualTo("{\"outcome\":\"accepted\"}");
    assertThat(selectNode().get("/v1/paused-keys").getJson().findValuesAsString("key"))
        .contains("waiting");

    selectNode().post("/v1/keys/script/waiting/retry", "").expectStatus(200);

    assertThat(
            selectNode()
                .submitScript("waiting", "1", RECORD.with("x"))
                .expectStatus(200)
                .at("/reply/0")
                .asString())
        .isEqualTo("x");
    assertThat(cluster.readHistory("waiting")).containsExactly("x");
  }

  @Test
  void failedEventBecomesDeadLetterThatCanBeRedriven() throws IOException {
    Step failure = FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("redrive"));
    assertThat(
            selectNode()
                .submitScript("dead", "1", failure, RECORD.with("x"))
                .expectProblem(422, "event-failed", "failed"))
        .contains("scripted terminal failure");
    assertThat(selectNode().get("/v1/dead-letters").getJson().findValuesAsString("key"))
        .contains("dead");
    String path =
        "/v1/keys/script/dead/dead-letters/"
            + cluster.listDeadLetters("dead").getFirst().invocationId();

    cluster.createSignalFile("redrive");
    selectNode().post(path + "/redrive", "").expectStatus(200);

    waitUntil("the dead letter has run", () -> cluster.readHistory("dead").equals(List.of("x")));
    selectNode().post(path + "/discard", "").expectProblem(409, "conflict", "not_applied");
  }

  @Test
  void commandAppliesOnlyToTheStateOfItsEntityTag() {
    String pause = "/v1/keys/script/conditional/pause";
    String tag = readEntityTag("POST", pause);
    assertThat(cluster.readKey("conditional").paused()).isFalse();

    for (String spelling : List.of(tag, "W/" + tag, tag.replace("\"", ""))) {
      sendWithTag("POST", pause, spelling).expectStatus(200);
    }
    assertThat(cluster.readKey("conditional").paused()).isTrue();
    sendWithTag("POST", "/v1/keys/script/conditional/retry", "*").expectStatus(200);

    sendWithTag("POST", pause, tag).expectProblem(412, "precondition-failed", "not_applied");
    sendWithTag("POST", "/v1/keys/script/unrelated/pause", tag)
        .expectProblem(412, "precondition-failed", "not_applied");
    sendWithTag("POST", pause, tag.substring(0, 12))
        .expectProblem(400, "invalid-request", "not_applied");
    assertThat(cluster.readKey("conditional").paused()).isFalse();
  }

  @Test
  void delayedBulkDeletionSparesLaterInputsAndDeadLetters() {
    selectNode().post("/v1/keys/script/spared/pause", "").expectStatus(200);
    String purge = "/v1/keys/script/spared/inbox/purge";
    String discard = "/v1/dead-letters/discard";
    String purgeTag = readEntityTag("POST", purge);
    String discardTag = readEntityTag("POST", discard + "?error_contains=terminal");
    Step failure = FAIL_TERMINALLY_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("spared"));
    selectNode().submitScript("spared?wait_ms=0", "1", failure).expectStatus(202);

    sendWithTag("POST", purge, purgeTag).expectStatus(200);
    selectNode().post("/v1/keys/script/spared/retry", "").expectStatus(200);
    waitUntil("the input is a dead letter", () -> !cluster.listDeadLetters("spared").isEmpty());
    sendWithTag("POST", discard + "?error_contains=terminal", discardTag).expectStatus(200);

    assertThat(cluster.listDeadLetters("spared")).hasSize(1);

    String laterTag = readEntityTag("POST", discard + "?error_contains=terminal");
    long invocationId = cluster.listDeadLetters("spared").getFirst().invocationId();
    selectNode()
        .post("/v1/keys/script/spared/dead-letters/" + invocationId + "/redrive", "")
        .expectStatus(200);
    waitUntil("the letter has failed again", () -> !cluster.listDeadLetters("spared").isEmpty());
    sendWithTag("POST", discard + "?error_contains=terminal", laterTag).expectStatus(200);

    assertThat(cluster.listDeadLetters("spared")).hasSize(1);
  }

  @Test
  void delayedDeletionSparesASubscriptionThatWasClaimedSince() {
    String path = "/v1/outputs/notes/subscriptions/recreated";
    selectNode().post(path + "/claim", "").expectStatus(200);
    String tag = readEntityTag("DELETE", path);
    sendWithTag("DELETE", path, tag).expectStatus(200);
    String cursor = sendWithTag("POST", path + "/claim", "*").expectStatus(200).toString();

    sendWithTag("DELETE", path, tag).expectStatus(412);

    selectNode().post(path + "/fetch", cursor).expectStatus(200);
    selectNode().send("DELETE", path, "").expectStatus(200);
  }

  @Test
  @ExpectedFailure(bugs = "K14", message = "fenced")
  void delayedClaimDoesNotFenceALaterConsumer() {
    String path = "/v1/outputs/notes/subscriptions/overtaken";
    String cursor = selectNode().post(path + "/claim", "").expectStatus(200).toString();
    try {
      // This claim was sent first, and a proxy has held it back.
      selectNode().post(path + "/claim", "");

      selectNode().post(path + "/fetch", cursor).expectStatus(200);
    } finally {
      selectNode().send("DELETE", path, "").expectStatus(200);
    }
  }

  @Test
  void delayedClaimDoesNotCreateADeletedSubscription() {
    String path = "/v1/outputs/notes/subscriptions/deleted";
    waitUntil(
        "the cluster has format 5",
        () -> selectNode().get("/v1/cluster").getJson().path("format_version").asInt(0) >= 5);
    selectNode().post(path + "/claim", "").expectStatus(200);
    selectNode().send("DELETE", path, "").expectStatus(200);

    String tag = readEntityTag("POST", path + "/claim");
    assertThat(selectNode().get("/v1/cluster").getJson().findValuesAsString("subscription"))
        .doesNotContain("deleted");

    sendWithTag("POST", path + "/claim", tag).expectStatus(200);
    selectNode().post(path + "/claim", "").expectStatus(200);
    selectNode().send("DELETE", path, "").expectStatus(200);
    sendWithTag("POST", path + "/claim", tag)
        .expectProblem(412, "precondition-failed", "not_applied");
    assertThat(selectNode().get("/v1/cluster").getJson().findValuesAsString("subscription"))
        .doesNotContain("deleted");
  }

  private static String readEntityTag(String method, String path) {
    ApiClient.Answer answer = selectNode().sendOnce(method, path, "");
    answer.expectProblem(428, "precondition-required", "not_applied");
    return answer.headers().firstValue("ETag").orElseThrow();
  }

  private static ApiClient.Answer sendWithTag(String method, String path, String tag) {
    return selectNode().sendOnce(method, path, "", "If-Match", tag);
  }

  @Test
  void operatorSkipsInvocationAndDiscardsItsDeadLetter() {
    selectNode()
        .submitScript(
            "skipped?wait_ms=0",
            "1",
            Step.Action.CALL_FUNCTION.with("hold"),
            FAIL_UNTIL_FILE_EXISTS.with(cluster.getSignalFile("never")))
        .expectStatus(202);
    cluster.waitUntilPaused("skipped");
    JsonNode state = selectNode().get("/v1/keys/script/skipped").expectStatus(200);
    assertThat(state.get("error").asString()).contains("scripted failure");
    long invocationId = state.get("open_invocation_id").asLong();

    assertThat(state.at("/open_invocation/calls/0/result").asString()).isEqualTo("HOLD");

    String skipPath = "/v1/keys/script/skipped/invocations/" + invocationId + "/skip";
    selectNode().post(skipPath, "").expectProblem(409, "conflict", "not_applied");
    selectNode().post(skipPath + "?abandon_calls=yes", "").expectStatus(400);
    selectNode().post(skipPath + "?abandon_calls=true", "").expectStatus(200);
    waitUntil("the dead letter exists", () -> cluster.listDeadLetters("skipped").size() == 1);
    selectNode()
        .post("/v1/keys/script/skipped/dead-letters/" + invocationId + "/discard", "")
        .expectStatus(200);

    assertThat(cluster.listDeadLetters("skipped")).isEmpty();
  }

  @Test
  void operatorListsStopsAndResolvesOpenCall() {
    cluster.service.makeUnavailable("503");
    var outcome = cluster.submitScript("stopped", Step.Action.CALL.with("503"));
    waitUntil("an attempt has failed", () -> !cluster.readKey("stopped").error().isEmpty());

    JsonNode call =
        selectNode().get("/v1/keys/script/stopped").expectStatus(200).at("/open_calls/0");
    String callId = call.get("call_id").asString();
    assertThat(call.get("request").asInt()).isEqualTo(503);
    assertThat(call.get("last_error").asString()).contains("HTTP status 503");
    assertThat(
            selectNode()
                .get("/v1/open-calls?min_age_ms=0")
                .expectStatus(200)
                .findValuesAsString("call_id"))
        .contains(callId);

    String path = "/v1/keys/script/stopped/calls/" + callId;
    selectNode().post(path + "/resolve", "1").expectStatus(409);
    selectNode().post(path + "/stop", "").expectStatus(200);
    selectNode().post(path + "/resolve", "2").expectStatus(200);

    assertThat(ScriptedCluster.awaitReply(outcome)).containsExactly("2");
  }

  @Test
  void operatorDeletesInBulk() {
    String path = "/v1/keys/mailbox/purged";
    ApiClient node = selectNode();
    node.send(
        "POST",
        path + "/events",
        "{}",
        "Content-Type",
        "application/json",
        "Idempotency-Key",
        "undecodable");
    node.post(path + "/inbox/purge", "").expectStatus(409);
    node.post(path + "/pause", "").expectStatus(200);
    node.send(
            "POST",
            path + "/events?wait_ms=0",
            "\"text\"",
            "Content-Type",
            "application/json",
            "Idempotency-Key",
            "waiting")
        .expectStatus(202);

    for (String deletion :
        List.of(path + "/inbox/purge", "/v1/dead-letters/discard?type=mailbox")) {
      assertThat(node.post(deletion, "").expectStatus(200).get("discarded_count").asInt()).isOne();
    }
    node.post("/v1/dead-letters/discard?type=", "").expectStatus(404);
    assertThat(
            node.post("/v1/outputs/dead-letters/discard", "")
                .expectStatus(200)
                .get("discarded_count")
                .asInt())
        .isPositive();
    node.post("/v1/key-types/script/purge", "").expectStatus(409);
    node.post("/v1/key-types/removed/purge", "").expectStatus(200);
    node.post("/v1/outputs/notes/discard", "").expectStatus(409);
    node.post("/v1/outputs/missing/discard", "").expectStatus(404);
  }

  @Test
  void operatorResolvesExpiredCall() {
    cluster.service.makeUnavailable("expired");
    selectNode()
        .submitScript("expired?wait_ms=0", "1", CALL_WITH_SHORT_WINDOW.with("expired"))
        .expectStatus(202);
    String path =
        "/v1/keys/script/expired/calls/"
            + cluster.waitUntilPaused("expired").openCallIds().getFirst()
            + "/resolve";

    waitUntil(
        "the call's deadline has passed",
        () ->
            selectNode()
                    .send("POST", path, "held", "Content-Type", "application/octet-stream")
                    .status()
                == 200);

    waitUntil(
        "the invocation has finished",
        () -> cluster.readHistory("expired").equals(List.of("held")));
  }

  @Test
  void readsReturnStateTimersAndMapPagesOfEncodedKey() {
    cluster.runScript(
        "a/b+c ü",
        INCREMENT.toStep(),
        SET_TIMER.with("later", "PT2H"),
        PUT_ENTRY.with("x", "1"),
        PUT_ENTRY.with("y", "2"));
    String path = "/v1/keys/script/a%2Fb+c%20%C3%BC";

    assertThat(selectNode().get(path).getJson().at("/values/count").asInt()).isEqualTo(1);
    JsonNode timer = selectNode().get(path + "/timers").getJson().at("/timers/0");
    assertThat(timer.get("name").asString()).isEqualTo("later");
    assertThat(Instant.parse(timer.get("due_time").asString())).isAfter(Instant.now());
    assertThat(selectNode().get(path + "/maps/entries?limit=1").text())
        .isEqualTo("{\"entries\":{\"x\":\"1\"},\"next_entry_key\":\"x\\u0000\"}");
    assertThat(selectNode().get(path + "/maps/entries?first_entry_key=x%00").text())
        .isEqualTo("{\"entries\":{\"y\":\"2\"}}");
  }

  @Test
  void journalIsReadInPagesNewestFirst() {
    selectNode().submitScript("journaled", "first", INCREMENT.toStep()).expectStatus(200);
    selectNode().submitScript("journaled", "second", INCREMENT.toStep()).expectStatus(200);
    String path = "/v1/keys/script/journaled/journal?limit=1";

    JsonNode page = selectNode().get(path).expectStatus(200);
    assertThat(page.findValuesAsString("idempotency_key")).containsExactly("second");
    page =
        selectNode()
            .get(path + "&page_token=" + page.get("next_page_token").asString())
            .expectStatus(200);
    assertThat(page.findValuesAsString("idempotency_key")).containsExactly("first");
  }

  @Test
  void batchRetriesAreDeduplicatedWhateverTheirBoundaries() {
    String first = createLine(1, "batch", RECORD.with("1"));
    String second = createLine(5, "batch", RECORD.with("5"));
    JsonNode result =
        selectNode().submitBatch("producer=retry", "", first, second).expectStatus(200);
    assertThat(result.get("outcome").asString()).isEqualTo("processed");
    assertThat(result.at("/results/1").toString())
        .isEqualTo("{\"line\":3,\"position\":5,\"outcome\":\"processed\",\"reply\":[\"5\"]}");

    result =
        selectNode()
            .submitBatch("producer=retry", second, createLine(6, "batch", RECORD.with("6")))
            .expectStatus(200);

    assertThat(result.get("duplicate_count").asInt()).isEqualTo(1);
    assertThat(cluster.readHistory("batch")).containsExactly("1", "5", "6");
    assertThat(selectNode().submitBatch("producer=retry").getJson().get("resume_position").asInt())
        .isEqualTo(6);
  }

  @Test
  void batchWithIdempotencyKeysAppliesEachLineOnceAndInOrder() {
    List<String> values = IntStream.range(0, 1500).mapToObj(Integer::toString).toList();
    String[] lines =
        values.stream()
            .map(value -> createIdempotentLine(value, "keyed-" + value.length(), value))
            .toArray(String[]::new);
    selectNode().submitScript("keyed-1", "0", RECORD.with("0")).expectStatus(200);
    selectNode().submitBatch("", lines[1], lines[1], lines[0], lines[2]).expectStatus(200);

    JsonNode result = selectNode().submitBatch("", lines).expectStatus(200);

    assertThat(result.get("results")).hasSize(lines.length);
    assertThat(result.at("/results/1").toString())
        .isEqualTo("{\"line\":2,\"outcome\":\"processed\",\"reply\":[\"1\"]}");
    waitUntil("the last line is processed", () -> cluster.readHistory("keyed-4").contains("1499"));
    assertThat(cluster.readHistory("keyed-1")).isEqualTo(values.subList(0, 10));
    assertThat(cluster.readHistory("keyed-4")).isEqualTo(values.subList(1000, 1500));
  }

  @Test
  void batchWithIdempotencyKeysNamesItsInvalidAndConflictingLines() {
    String first = createIdempotentLine("a", "keyed", "first");
    String positioned = createLine(1, "keyed", RECORD.with("positioned"));
    assertThat(
            selectNode()
                .submitBatch("", first, positioned)
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("line 2", "'producer' is missing");
    assertThat(
            selectNode()
                .submitBatch("producer=keyed", first)
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("excludes parameter 'producer'");
    selectNode()
        .submitBatch("", first, createIdempotentLine("", "keyed", "empty"))
        .expectProblem(400, "invalid-request", "not_applied");
    assertThat(cluster.readHistory("keyed")).isEmpty();

    ApiClient.Answer conflict =
        selectNode()
            .submitBatch(
                "",
                first,
                createIdempotentLine("a", "keyed", "other"),
                createIdempotentLine("b", "keyed", "second"));

    conflict.expectProblem(422, "idempotency-key-reused", "failed");
    assertThat(conflict.getJson().get("conflicting_lines").toString()).isEqualTo("[2]");
    assertThat(cluster.readHistory("keyed")).containsExactly("first", "second");
  }

  private static String createIdempotentLine(String idempotencyKey, String key, String value) {
    return ApiClient.JSON.writeValueAsString(
        Map.of(
            "idempotency_key",
            idempotencyKey,
            "key_type",
            "script",
            "key",
            key,
            "event",
            List.of(RECORD.with(value))));
  }

  @Test
  void batchWithAnotherEventAtAUsedPositionAppliesNothing() {
    String first = createLine(1, "reused", RECORD.with("1"));
    selectNode()
        .submitBatch("producer=reused", first, createLine(2, "reused", RECORD.with("2")))
        .expectStatus(200);
    String next = createLine(3, "reused", RECORD.with("3"));

    for (String other :
        List.of(
            createLine(2, "reused", RECORD.with("other")),
            createLine(2, "reused-elsewhere", RECORD.with("2")))) {
      ApiClient.Answer refusal = selectNode().submitBatch("producer=reused", first, other, next);
      refusal.expectProblem(409, "position-conflict", "not_applied");
      assertThat(refusal.getJson().get("conflicting_lines").toString()).isEqualTo("[2]");
    }

    assertThat(cluster.readHistory("reused")).containsExactly("1", "2");
    selectNode().submitBatch("producer=reused", next).expectStatus(200);
  }

  @Test
  void batchWithAnotherEventAboveTheResumePositionIsAConflict() {
    byte[] event = ApiClient.JSON.writeValueAsBytes(List.of(RECORD.with("first")));
    // The instance stays open, so that its input is not settled.
    awaitResult(
        cluster
            .client
            .openProducer(ProducerSettings.named("unsettled"))
            .submit(Submission.ofBytes("script", "unsettled", event).withPosition(1)));

    ApiClient.Answer refusal =
        selectNode()
            .submitBatch("producer=unsettled", createLine(1, "unsettled", RECORD.with("other")));

    assertThat(refusal.expectStatus(409).get("type").asString()).endsWith("position-conflict");
    selectNode()
        .submitBatch("producer=unsettled", createLine(1, "unsettled", RECORD.with("first")))
        .expectStatus(200);
    assertThat(cluster.readHistory("unsettled")).containsExactly("first");
  }

  @Test
  void retriedBatchMayBeReformatted() {
    String line = createLine(1, "reformatted", RECORD.with("value"));
    selectNode().submitBatch("producer=reformatted", line).expectStatus(200);

    JsonNode result =
        selectNode()
            .submitBatch(
                "producer=reformatted", line.replace(":", " : ").replace("value", "v\\u0061lue"))
            .expectStatus(200);

    assertThat(result.get("outcome").asString()).isEqualTo("accepted");
    assertThat(result.get("duplicate_count").asInt()).isEqualTo(1);
    assertThat(cluster.readHistory("reformatted")).containsExactly("value");
  }

  @Test
  void batchThatOvertakesEarlierPositionsIsRefused() {
    String late = createLine(3, "gap", RECORD.with("3"));
    ApiClient.Answer refusal = selectNode().submitBatch("producer=gap", late);
    refusal.expectProblem(409, "position-gap", "not_applied");
    assertThat(refusal.getJson().get("resume_position").asInt()).isZero();
    selectNode().submitBatch("producer=gap&previous_position=1", late).expectStatus(409);

    selectNode()
        .submitBatch("producer=gap", createLine(1, "gap", RECORD.with("1")))
        .expectStatus(200);
    selectNode().submitBatch("producer=gap&previous_position=1", late).expectStatus(200);

    assertThat(cluster.readHistory("gap")).containsExactly("1", "3");
  }

  @Test
  void batchWithInvalidLineAppliesNothing() {
    assertThat(
            selectNode()
                .submitBatch(
                    "producer=atomic", createLine(1, "atomic", RECORD.with("1")), "{\"position\":2")
                .expectProblem(400, "invalid-request", "not_applied"))
        .startsWith("line 2: ");
    assertThat(cluster.readHistory("atomic")).isEmpty();
  }

  @Test
  void batchReportsFailedEventAndAppliesOthers() {
    JsonNode result =
        selectNode()
            .submitBatch(
                "producer=mixed",
                "{\"position\":1,\"key_type\":\"script\",\"key\":\"mixed\",\"event\":7}",
                createLine(2, "mixed", RECORD.with("2")))
            .expectStatus(200);

    assertThat(result.get("failed_count").asInt()).isEqualTo(1);
    assertThat(result.at("/results/0/outcome").asString()).isEqualTo("failed");
    assertThat(cluster.readHistory("mixed")).containsExactly("2");
  }

  @Test
  void retriedBatchReportsItsFailedEvent() {
    String line =
        "{\"position\":1,\"key_type\":\"script\",\"key\":\"retried-failure\",\"event\":7}";
    selectNode().submitBatch("producer=retried-failure", line).expectStatus(200);

    JsonNode result = selectNode().submitBatch("producer=retried-failure", line).expectStatus(200);

    assertThat(result.get("failed_count").asInt()).as("failed_count of the retry").isEqualTo(1);
    assertThat(result.at("/results/0/outcome").asString()).isEqualTo("failed");
    assertThat(
            selectNode()
                .submitBatch("producer=retried-failure", line.replace(":1,", ":2,"))
                .expectStatus(200)
                .get("results"))
        .hasSize(1);
  }

  @Test
  void retriedBatchReturnsItsReply() {
    String line = createLine(1, "retried-reply", RECORD.with("x"));
    selectNode().submitBatch("producer=retried-reply", line).expectStatus(200);

    JsonNode result = selectNode().submitBatch("producer=retried-reply", line).expectStatus(200);

    assertThat(result.findValues("reply")).as("replies of the retry").hasSize(1);
  }

  @Test
  void retriedBatchListsItsWaitingEvent() {
    String path = "/v1/keys/script/retried-waiting";
    String line = createLine(1, "retried-waiting", RECORD.with("x"));
    selectNode().post(path + "/pause", "").expectStatus(200);
    selectNode()
        .submitBatch("producer=retried-waiting&acknowledgement=accepted", line)
        .expectStatus(200);

    JsonNode result = selectNode().submitBatch("producer=retried-waiting", line).expectStatus(200);

    selectNode().post(path + "/retry", "").expectStatus(200);
    assertThat(result.get("results").findValuesAsString("outcome"))
        .as("outcomes of the retry")
        .containsExactly("accepted");
  }

  @Test
  void retriedBatchReportsItsPurgedEvent() {
    String path = "/v1/keys/script/retried-purge";
    String line = createLine(1, "retried-purge", RECORD.with("x"));
    String query = "producer=retried-purge&acknowledgement=accepted";
    selectNode().post(path + "/pause", "").expectStatus(200);
    selectNode().submitBatch(query, line).expectStatus(200);
    JsonNode waitingResult = selectNode().submitBatch(query, line).expectStatus(200);
    selectNode().post(path + "/inbox/purge", "").expectStatus(200);
    selectNode().post(path + "/retry", "").expectStatus(200);

    JsonNode result = selectNode().submitBatch(query, line).expectStatus(200);

    assertThat(waitingResult.get("results")).as("results at acknowledgement=accepted").isEmpty();
    assertThat(result.get("results").findValuesAsString("outcome"))
        .as("outcomes of the retry")
        .containsExactly("failed");
    assertThat(result.get("failed_count").asInt()).isEqualTo(1);
  }

  @Test
  void subscriptionResumesFromCursorAndFencesEarlierConsumer() {
    String path = "/v1/outputs/notes/subscriptions/reader/";
    String start = selectNode().post(path + "claim", "").text();
    ApiClient waitingNode = selectNode();
    var waiting =
        CompletableFuture.supplyAsync(() -> waitingNode.post(path + "fetch?wait_ms=50000", start));
    cluster.runScript("emitter", EMIT.with("1"));
    JsonNode page = awaitResult(waiting).expectStatus(200);
    assertThat(page.findValuesAsString("value")).containsExactly("1");
    String stored = "{\"cursor\":" + page.get("cursor") + "}";
    cluster.runScript("emitter", EMIT.with("2"));

    assertThat(fetchValues(path, selectNode().post(path + "claim", "").text()))
        .containsExactly("1", "2");
    String resumed = selectNode().post(path + "claim", stored).text();
    assertThat(fetchValues(path, resumed)).containsExactly("2");
    selectNode().post(path + "fetch", stored).expectProblem(409, "fenced", "unknown");

    selectNode().post(path + "acknowledge", resumed).expectStatus(200);
    assertThat(fetchValues(path, selectNode().post(path + "claim", "").text()))
        .containsExactly("2");
    assertThat(
            selectNode()
                .post("/v1/outputs/notes/subscriptions/other/fetch", resumed)
                .expectProblem(400, "invalid-request", "not_applied"))
        .contains("not issued for");
    selectNode().post(path + "claim", "{\"partitions\":[9]}").expectStatus(400);
    selectNode().send("DELETE", "/v1/outputs/notes/subscriptions/reader", "").expectStatus(200);
    assertThat(selectNode().get("/v1/cluster").getJson().findValuesAsString("subscription"))
        .doesNotContain("reader");
  }

  @Test
  void previewsArriveAsServerSentEvents() throws IOException {
    var response = selectNode().openStream("/v1/outputs/notes/previews?key=watched");
    assertThat(response.headers().firstValue("Content-Type")).contains("text/event-stream");
    try (BufferedReader reader =
        new BufferedReader(new InputStreamReader(response.body(), UTF_8))) {
      var line = CompletableFuture.supplyAsync(() -> reader.lines().findFirst().orElseThrow());
      waitUntil(
          "a preview arrives",
          () -> {
            cluster.runScript("unwatched", PREVIEW.with("no"));
            cluster.runScript("watched", PREVIEW.with("a\nb"));
            return line.isDone();
          });
      assertThat(line.join())
          .isEqualTo("data: {\"key_type\":\"script\",\"key\":\"watched\",\"value\":\"a\\nb\"}");
    }
  }

  @Test
  void clusterAndApplicationAreDescribed() {
    JsonNode status = selectNode().get("/v1/cluster").expectStatus(200);
    assertThat(status.get("serving").asBoolean()).isTrue();
    assertThat(status.get("partitions").findValues("leader_id")).hasSize(3);
    assertThat(selectNode().get("/v1/application").getJson().get("key_types").toString())
        .isEqualTo("[\"mailbox\",\"script\"]");
  }

  private static List<String> fetchValues(String path, String cursor) {
    return selectNode().post(path + "fetch", cursor).expectStatus(200).findValuesAsString("value");
  }
}
