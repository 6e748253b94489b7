package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * A payment service that follows Stripe's documentation of idempotent requests, a text service
 * without idempotency keys like Twilio's, an echo service, and their token endpoint.
 */
final class MockProviders implements AutoCloseable {
  /** Every credential and secret that the providers know starts with this. */
  static final String SECRET = "zq8Secret4xw";

  static final String API_KEY = SECRET + "-key";
  static final String CLIENT_SECRET = SECRET + " +:/ü";

  enum Fault {
    DROP_RESPONSE,
    THROTTLE,
    REVOKE_TOKEN
  }

  private record Response(int status, String body) {}

  private record StoredResponse(String request, Response response) {}

  /** Each payment or text that took effect. */
  final List<String> effects = new CopyOnWriteArrayList<>();

  /** Each hits one request to the payment or text service. */
  final Queue<Fault> faults = new ConcurrentLinkedQueue<>();

  volatile boolean acceptsClient = true;

  private final HttpServer server;
  private final Map<String, StoredResponse> responsesByKey = new HashMap<>();
  private int tokenGeneration;

  MockProviders() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String path = exchange.getRequestURI().getRawPath();
      Fault fault = path.equals("/token") ? null : faults.poll();
      tokenGeneration += fault == Fault.REVOKE_TOKEN ? 1 : 0;
      Response response;
      if (fault == Fault.THROTTLE) {
        response = new Response(429, "{\"code\":20429,\"status\":429}");
      } else if (path.equals("/token")) {
        response = issueToken(exchange, body);
      } else if (path.startsWith("/v1/")) {
        response = handlePayment(exchange, body);
      } else if (!getHeader(exchange, "Authorization").equals("Bearer " + formatToken())) {
        response = new Response(401, "{\"code\":20003,\"status\":401}");
      } else if (path.equals("/2010-04-01/Accounts/AC1/Messages.json")) {
        response = createMessage(parseForm(exchange, body));
      } else {
        response =
            new Response(
                200,
                "%s %s %s %s %s"
                    .formatted(
                        exchange.getRequestMethod(),
                        exchange.getRequestURI(),
                        getHeader(exchange, "If-Match"),
                        getHeader(exchange, "Content-Type"),
                        body));
      }
      if (fault != Fault.DROP_RESPONSE) {
        byte[] bytes = response.body().getBytes(UTF_8);
        exchange.sendResponseHeaders(response.status(), bytes.length);
        exchange.getResponseBody().write(bytes);
      }
    }
  }

  private Response issueToken(HttpExchange exchange, String body) {
    Map<String, List<String>> form = parseForm(exchange, body);
    String pair = "client:" + SECRET + "%20%2B%3A%2F%C3%BC";
    boolean isAuthenticated =
        List.of(CLIENT_SECRET).equals(form.get("client_secret"))
            || (List.of("docks").equals(form.get("scope"))
                && getHeader(exchange, "Authorization")
                    .equals("Basic " + Base64.getEncoder().encodeToString(pair.getBytes(UTF_8))));
    return acceptsClient
            && isAuthenticated
            && List.of("client_credentials").equals(form.get("grant_type"))
        ? new Response(
            200,
            "{\"access_token\":\"%s\",\"token_type\":\"bearer\",\"expires_in\":\"3600\"}"
                .formatted(formatToken()))
        : new Response(
            401, "{\"error\":\"invalid_client\",\"error_description\":\"" + SECRET + "\"}");
  }

  private Response handlePayment(HttpExchange exchange, String body) {
    if (!getHeader(exchange, "Authorization").equals("Bearer " + API_KEY)) {
      return new Response(401, "{\"error\":{\"type\":\"invalid_request_error\"}}");
    }
    if (exchange.getRequestMethod().equals("GET")) {
      return new Response(404, "{\"error\":{\"code\":\"resource_missing\"}}");
    }
    String key = getHeader(exchange, "Idempotency-Key");
    String request = exchange.getRequestURI() + " " + parseForm(exchange, body);
    StoredResponse stored = responsesByKey.get(key);
    if (stored == null) {
      stored = new StoredResponse(request, executePayment(request));
      responsesByKey.put(key, stored);
    } else if (stored.request().equals(request)) {
      exchange.getResponseHeaders().set("Idempotent-Replayed", "true");
    } else {
      return new Response(400, "{\"error\":{\"type\":\"idempotency_error\"}}");
    }
    return stored.response();
  }

  private Response executePayment(String request) {
    String intent = "{\"id\":\"pi_1\",\"client_secret\":\"pi_1_" + SECRET + "\",\"status\":\"%s\"}";
    if (request.contains("pm_card_chargeDeclined")) {
      return new Response(
          402,
          "{\"error\":{\"code\":\"card_declined\",\"payment_intent\":"
              + intent.formatted("requires_payment_method")
              + "}}");
    }
    effects.add(request);
    return new Response(
        200, intent.formatted(request.contains("/capture") ? "succeeded" : "requires_capture"));
  }

  private Response createMessage(Map<String, List<String>> form) {
    if (!form.getOrDefault("To", List.of("")).getFirst().matches("\\+[0-9]+")) {
      return new Response(400, "{\"code\":21211,\"status\":400}");
    }
    effects.add("text " + form.get("Body"));
    return new Response(201, "{\"sid\":\"SM1\"}");
  }

  private String formatToken() {
    return SECRET + "-token-" + tokenGeneration;
  }

  private static Map<String, List<String>> parseForm(HttpExchange exchange, String body) {
    return getHeader(exchange, "Content-Type").equals("application/x-www-form-urlencoded")
        ? new QueryStringDecoder(body, /* hasPath= */ false).parameters()
        : Map.of();
  }

  private static String getHeader(HttpExchange exchange, String name) {
    return exchange.getRequestHeaders().getOrDefault(name, List.of("-")).getFirst();
  }
}
