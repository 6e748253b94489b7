package dev.dockslip.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.server.Conditions;
import dev.dockslip.server.Step;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Sends requests to one node, and checks each response against the OpenAPI document. */
public final class ApiClient {
  public static final JsonMapper JSON = new JsonMapper();
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** A response. */
  public record Answer(int status, java.net.http.HttpHeaders headers, String text) {
    public JsonNode getJson() {
      return JSON.readTree(text);
    }

    public JsonNode expectStatus(int expectedStatus) {
      assertThat(status).as(text).isEqualTo(expectedStatus);
      return getJson();
    }

    /** Checks that this is a problem document, and returns its detail. */
    public String expectProblem(int expectedStatus, String type, String outcome) {
      JsonNode problem = expectStatus(expectedStatus);
      assertThat(headers.firstValue("Content-Type")).contains("application/problem+json");
      assertThat(problem.get("type").asString()).isEqualTo("urn:dockslip:problem:" + type);
      assertThat(problem.get("status").asInt()).isEqualTo(expectedStatus);
      assertThat(problem.get("outcome").asString()).isEqualTo(outcome);
      assertThat(headers.firstValue("Retry-After").isPresent())
          .isEqualTo(Set.of(429, 503, 504).contains(status));
      return problem.get("detail").asString();
    }
  }

  private final URI baseUrl;

  public ApiClient(URI baseUrl) {
    this.baseUrl = baseUrl;
  }

  public Answer get(String path) {
    return send("GET", path, "");
  }

  public Answer post(String path, String json) {
    return send("POST", path, json, "Content-Type", "application/json");
  }

  public Answer submitScript(String keyAndQuery, String idempotencyKey, Step... steps) {
    String path = "/v1/keys/script/" + keyAndQuery.replaceFirst("\\?|$", "/events$0");
    return send(
        "POST",
        path,
        JSON.writeValueAsString(steps),
        "Content-Type",
        "application/json",
        "Idempotency-Key",
        idempotencyKey);
  }

  public Answer submitBatch(String query, String... lines) {
    return send(
        "POST",
        "/v1/events?" + query,
        String.join("\n", lines),
        "Content-Type",
        "application/x-ndjson");
  }

  public static String createLine(long position, String key, Step... steps) {
    return JSON.writeValueAsString(
        Map.of("position", position, "key_type", "script", "key", key, "event", steps));
  }

  /** Repeats a command that needs a precondition with the entity tag of its first response. */
  public Answer send(String method, String path, String body, String... headers) {
    Answer answer = sendOnce(method, path, body, headers);
    return answer.status() != 428
        ? answer
        : sendOnce(
            method,
            path,
            body,
            Stream.concat(
                    Stream.of(headers),
                    Stream.of("If-Match", answer.headers().firstValue("ETag").orElseThrow()))
                .toArray(String[]::new));
  }

  public Answer sendOnce(String method, String path, String body, String... headers) {
    return sendBytes(method, path, body.getBytes(UTF_8), headers);
  }

  public Answer sendBytes(String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder request =
        startRequest(path).method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    if (headers.length > 0) {
      request.headers(headers);
    }
    HttpResponse<String> response =
        Conditions.awaitResult(
            HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()));
    Answer answer = new Answer(response.statusCode(), response.headers(), response.body());
    OpenApiDocument.checkResponse(method, path, answer);
    return answer;
  }

  public HttpResponse<InputStream> openStream(String path) {
    return Conditions.awaitResult(
        HTTP.sendAsync(startRequest(path).build(), HttpResponse.BodyHandlers.ofInputStream()));
  }

  private HttpRequest.Builder startRequest(String path) {
    return HttpRequest.newBuilder(URI.create(baseUrl + path));
  }
}
