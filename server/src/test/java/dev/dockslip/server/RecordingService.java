package dev.dockslip.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.LockSupport;

/**
 * An HTTP service that records every attempt. The first word of a request is its topic. It refuses
 * the topic {@code refuse}, answers 503 for unavailable topics, and otherwise echoes.
 */
public final class RecordingService implements AutoCloseable {
  public record Attempt(String callId, String request) {}

  private final Map<String, String> traceHeadersByTopic = new ConcurrentHashMap<>();

  private final HttpServer server;
  private final Map<String, List<Attempt>> attemptsByTopic = new ConcurrentHashMap<>();
  private final Set<String> unavailableTopics = ConcurrentHashMap.newKeySet();
  private volatile Duration latency = Duration.ZERO;

  RecordingService() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::handleExchange);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void setLatency(Duration latency) {
    this.latency = latency;
  }

  public void makeUnavailable(String topic) {
    unavailableTopics.add(topic);
  }

  public void makeAvailable(String topic) {
    unavailableTopics.remove(topic);
  }

  public List<Attempt> getAttempts(String topic) {
    return attemptsByTopic.computeIfAbsent(topic, _ -> new CopyOnWriteArrayList<>());
  }

  /** Returns the traceparent and tracestate headers of the latest attempt, or null without one. */
  public String getTraceHeaders(String topic) {
    return traceHeadersByTopic.get(topic);
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      String request = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
      String topic = request.split(" ", 2)[0];
      int status = topic.equals("refuse") ? 402 : unavailableTopics.contains(topic) ? 503 : 200;
      getAttempts(topic)
          .add(
              new Attempt(
                  exchange.getRequestHeaders().getFirst("Idempotency-Key").replace("\"", ""),
                  request));
      traceHeadersByTopic.put(
          topic,
          exchange.getRequestHeaders().getFirst("traceparent")
              + " "
              + exchange.getRequestHeaders().getFirst("tracestate"));
      LockSupport.parkNanos(latency.toNanos());
      byte[] body = ("re: " + request).getBytes(UTF_8);
      exchange.sendResponseHeaders(status, body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
