package dev.dockslip.examples.freight.mock;

import static dev.dockslip.examples.freight.mock.ServiceName.PAYMENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MockServerTest {
  @TempDir Path directory;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private MockServer server;

  @BeforeEach
  void startServer() throws IOException {
    server = MockServer.start(0, directory, 7, Map.of());
  }

  @AfterEach
  void stopServer() throws IOException {
    server.close();
    client.close();
  }

  @Test
  void executesEachIdOnceAcrossRestarts() throws Exception {
    assertThat(sendCall("a", "{}").body()).isEqualTo("{\"id\":\"hold-1\"}");
    assertThat(sendCall("b", "{}").body()).isEqualTo("{\"id\":\"hold-2\"}");
    server.close();
    startServer();

    assertThat(sendCall("a", "{}").body()).isEqualTo("{\"id\":\"hold-1\"}");
    assertThat(sendCall("c", "line\nbreak").body()).isEqualTo("{\"id\":\"hold-3\"}");
    assertThat(readAttempts())
        .extracting(Attempt::executed)
        .containsExactly(true, true, false, true);
    assertThat(readAttempts().getLast().body()).isEqualTo("line\nbreak");
  }

  @Test
  void rejectsMissingIdAndChangedBody() throws Exception {
    sendCall("a", "{}");
    assertThat(sendCall("", "{}").statusCode()).isEqualTo(400);
    assertThat(sendCall("a", "{\"x\":1}").statusCode()).isEqualTo(422);
    assertThat(readAttempts()).filteredOn(Attempt::executed).hasSize(1);
  }

  @Test
  void droppedResponseIsExecutedButOutageIsNot() throws Exception {
    server.setBehavior(PAYMENTS, Behavior.DOWN);
    assertThatThrownBy(() -> sendCall("a", "{}")).isInstanceOf(IOException.class);
    server.setBehavior(PAYMENTS, Behavior.HEALTHY.withFaults(0, 0, 1));
    assertThatThrownBy(() -> sendCall("a", "{}")).isInstanceOf(IOException.class);
    server.setBehavior(PAYMENTS, Behavior.HEALTHY);

    assertThat(sendCall("a", "{}").statusCode()).isEqualTo(200);
    assertThat(readAttempts()).extracting(Attempt::executed).containsExactly(false, true, false);
  }

  @Test
  void heldResponseIsLoggedFirstAndSentOnRelease() throws Exception {
    server.setBehavior(PAYMENTS, Behavior.HOLD_RESPONSES);
    var response =
        client.sendAsync(
            createCall(server.getUri(), "a", "{}"), HttpResponse.BodyHandlers.ofString());
    assertThatThrownBy(() -> response.get(300, TimeUnit.MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    while (readAttempts().isEmpty()) {
      Thread.sleep(10);
    }
    server.setBehavior(PAYMENTS, Behavior.HEALTHY);
    assertThat(response.get().body()).isEqualTo(readAttempts().getFirst().response());
  }

  @Test
  void throttlesWithRetryAfter() throws Exception {
    server.setBehavior(PAYMENTS, Behavior.HEALTHY.withMaxRatePerSecond(1));
    List<HttpResponse<String>> responses = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      responses.add(sendCall("id-" + index, "{}"));
    }
    assertThat(responses)
        .filteredOn(response -> response.statusCode() == 429)
        .isNotEmpty()
        .allMatch(response -> response.headers().firstValue("Retry-After").isPresent());
  }

  @Test
  void seedDeterminesFaults() throws Exception {
    List<Integer> statuses = collectStatuses(directory.resolve("first"), 3);
    assertThat(statuses).containsOnly(200, 409, 500, 503, Attempt.NO_RESPONSE);
    assertThat(collectStatuses(directory.resolve("same"), 3)).isEqualTo(statuses);
    assertThat(collectStatuses(directory.resolve("other"), 4)).isNotEqualTo(statuses);
  }

  @Test
  void readerOmitsIncompleteLine() throws Exception {
    sendCall("a", "{}");
    Files.writeString(
        directory.resolve("payments.v1.jsonl"),
        "{\"time_ms\":1",
        java.nio.file.StandardOpenOption.APPEND);
    assertThat(readAttempts()).hasSize(1);
  }

  @Test
  void invalidBehaviorNamesItsField() throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(server.getUri().resolve("/payments/behavior"))
            .PUT(HttpRequest.BodyPublishers.ofString("{\"drop_probability\":2}"))
            .build();
    HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("drop_probability 2.0");
  }

  @Test
  void childProcessTakesBehaviorAtStartAndAtRunTime() throws Exception {
    try (MockProcess process =
        MockProcess.start(
            directory.resolve("child"),
            1,
            Map.of(PAYMENTS, Behavior.HEALTHY.withFaults(1, 0, 0)))) {
      HttpRequest call = createCall(process.getUri(), "a", "{}");
      assertThat(client.send(call, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(409);
      process.setBehavior(PAYMENTS, Behavior.HEALTHY);
      assertThat(client.send(call, HttpResponse.BodyHandlers.ofString()).statusCode())
          .isEqualTo(200);
    }
  }

  private static List<Integer> collectStatuses(Path logDirectory, long seed) throws IOException {
    try (MockService service =
        new MockService(PAYMENTS, logDirectory, new SplittableRandom(seed))) {
      service.setBehavior(Behavior.HEALTHY.withFaults(0.2, 0.4, 0.2));
      List<Integer> statuses = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        statuses.add(service.handleAttempt(0, "id-" + index, "{}").attempt().status());
      }
      return statuses;
    }
  }

  private List<Attempt> readAttempts() throws IOException {
    return AttemptLog.readAttempts(directory, PAYMENTS);
  }

  private HttpResponse<String> sendCall(String id, String body) throws Exception {
    return client.send(createCall(server.getUri(), id, body), HttpResponse.BodyHandlers.ofString());
  }

  private static HttpRequest createCall(URI baseUri, String id, String body) {
    return HttpRequest.newBuilder(baseUri.resolve("/payments"))
        .header("Idempotency-Key", id)
        .POST(HttpRequest.BodyPublishers.ofString(body))
        .build();
  }
}
