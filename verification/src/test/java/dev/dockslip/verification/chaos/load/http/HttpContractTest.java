package dev.dockslip.verification.chaos.load.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dockslip.server.cluster.LoopbackPorts;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.load.EventSequence;
import dev.dockslip.verification.chaos.load.RepeatedTask;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each test runs a client against a server with one bug, which the client must report. */
class HttpContractTest {
  private static final int MAX_STEP_COUNT = 200;
  private static final Response PROCESSED = new Response(200, "{'outcome':'processed'}");

  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral(LoopbackPorts.HOST), 0), 0);
  private final HistoryRecorder recorder = new HistoryRecorder(0);
  private final URI url =
      URI.create("http://" + LoopbackPorts.HOST + ":" + server.getAddress().getPort());
  private final HttpCluster http = new HttpCluster(List.of(url), recorder);
  private final SplittableRandom random = new SplittableRandom(1);
  private final EventSequence sequence =
      new EventSequence(
          "test", (inputId, _, _) -> Event.of(inputId, 1, Operation.COUNT, 0), recorder, random);

  private record Request(String idempotencyKey, String body) {}

  /** {@code body} is JSON with single quotes. */
  private record Response(int status, String body) {}

  HttpContractTest() throws IOException {}

  @AfterEach
  void stopServer() {
    http.close();
    server.stop(0);
  }

  @Test
  void detectsStatusThatContradictsOutcome() {
    startServer(_ -> new Response(503, "{'outcome':'unknown'}"));
    assertReported(
        new HttpEventSender(http, sequence, recorder, random)::sendNextEvent, "does not fit");
  }

  @Test
  void detectsReusedIdempotencyKeyThatSucceeds() {
    startServer(_ -> PROCESSED);
    assertReported(
        new HttpEventSender(http, sequence, recorder, random)::sendNextEvent, "another body");
  }

  @Test
  void detectsForgottenOutcome() {
    Map<String, String> bodiesByKey = new HashMap<>();
    startServer(
        request -> {
          String firstBody = bodiesByKey.putIfAbsent(request.idempotencyKey(), request.body());
          if (firstBody == null) {
            return PROCESSED;
          }
          return firstBody.equals(request.body())
              ? new Response(202, "{'outcome':'accepted'}")
              : new Response(422, "{'type':'urn:dockslip:problem:idempotency-key-reused'}");
        });
    assertReported(
        new HttpEventSender(http, sequence, recorder, random)::sendNextEvent, "only accepted");
  }

  @Test
  void detectsForgottenPosition() {
    startServer(
        _ ->
            new Response(
                409, "{'type':'urn:dockslip:problem:position-gap','outcome':'not_applied'}"));
    var sender = new HttpBatchSender(http, sequence, recorder, random);
    assertReported(() -> sender.sendEvents(1), "position-gap");
  }

  @Test
  void detectsAcceptedBatchThatReusesPositions() {
    startServer(_ -> new Response(200, "{'outcome':'processed','duplicate_count':0,'results':[]}"));
    var sender = new HttpBatchSender(http, sequence, recorder, random);
    assertReported(() -> sender.sendEvents(1), "reuse positions");
  }

  @Test
  void detectsConflictOfAnUnusedPosition() {
    startServer(
        _ ->
            new Response(
                409,
                "{'type':'urn:dockslip:problem:position-conflict','outcome':'not_applied','conflicting_lines':[1]}"));
    var sender = new HttpBatchSender(http, sequence, recorder, random);
    assertReported(() -> sender.sendEvents(1), "the lines [] reuse positions");
  }

  @Test
  void detectsSupersededCursorThatFetches() {
    startServer(
        _ ->
            new Response(
                200,
                "{'cursor':'c','emits':[{'value':{'key':1,'ledger':{'version':1,'checksum':0},"
                    + "'invocation':{'trigger':'EVENT','inputId':0,'nowMs':0,'dueTimeMs':0,'result':0}}}]}"));
    assertReported(new HttpSubscriber(http, recorder, random)::consumePage, "after the claim");
  }

  @Test
  @Timeout(30)
  void recordsIncompleteResponseBody() throws InterruptedException {
    server.createContext(
        "/",
        exchange -> {
          exchange.sendResponseHeaders(200, 2);
          exchange.getResponseBody().write('{');
          exchange.getResponseBody().flush();
        });
    server.start();

    try (HttpCluster target = new HttpCluster(List.of(url), recorder, Duration.ofMillis(100))) {
      // An attempt may time out before the head arrives.
      while (recorder.copyHistory().interfaces().stalledResponses().isEmpty()) {
        assertThat(target.sendCall(HttpCall.createGet("/"), random)).isSameAs(HttpAnswer.NONE);
      }
    }
  }

  @Test
  void detectsInternalError() {
    startServer(_ -> new Response(500, "{}"));
    assertReported(new HttpKeyReader(http, recorder, random)::readState, "status=500");
  }

  private void startServer(Function<Request, Response> handler) {
    server.createContext("/", exchange -> answerRequest(exchange, handler));
    server.start();
  }

  private static void answerRequest(HttpExchange exchange, Function<Request, Response> handler)
      throws IOException {
    try (exchange) {
      Response response =
          handler.apply(
              new Request(
                  String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")),
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
      byte[] body = response.body().replace('\'', '"').getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length);
      exchange.getResponseBody().write(body);
    }
  }

  private static void assertReported(RepeatedTask.Step step, String expectedText) {
    assertThatThrownBy(
            () -> {
              for (int count = 0; count < MAX_STEP_COUNT; count++) {
                step.runStep();
              }
            })
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining(expectedText);
  }
}
