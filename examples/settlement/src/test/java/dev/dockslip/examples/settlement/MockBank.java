package dev.dockslip.examples.settlement;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.dockslip.api.Codec;
import dev.dockslip.api.Service;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A bank on loopback that records each distinct request, and can withhold payouts' results. */
final class MockBank implements AutoCloseable {
  static final String CLOSED_SUPPLIER_ID = "SUP-CLOSED";

  private record Request(String path, String idempotencyKey, String body) {}

  private final Set<Request> requests = ConcurrentHashMap.newKeySet();
  private final HttpServer server;
  private volatile boolean answeringPayouts;

  MockBank() throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 1024);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  /** Until this is called, a payout is executed but answered with status 500. */
  void startAnsweringPayouts() {
    answeringPayouts = true;
  }

  /** Returns one request per distinct pair of idempotency key and body. */
  <Q> List<Q> getRequests(Service<Q, ?> service) {
    return requests.stream()
        .filter(request -> request.path().equals("/" + service.name()))
        .map(request -> service.requestCodec().decode(request.body().getBytes(UTF_8)))
        .toList();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      String path = exchange.getRequestURI().getPath();
      String idempotencyKey = exchange.getRequestHeaders().getFirst("Idempotency-Key");
      String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      requests.add(new Request(path, idempotencyKey, body));

      int status = body.contains(CLOSED_SUPPLIER_ID) ? 422 : 200;
      byte[] response =
          Codec.json(Bank.Transaction.class).encode(new Bank.Transaction(idempotencyKey));
      exchange.sendResponseHeaders(
          path.equals("/payouts") && !answeringPayouts ? 500 : status, response.length);
      exchange.getResponseBody().write(response);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
