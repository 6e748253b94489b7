package dev.dockslip.verification.chaos.restore;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** The services of {@link TallyApplication}. They remember the call ids of each position. */
final class CallRecorder implements AutoCloseable {
  private static final int ACCEPT_BACKLOG = 4096;

  private final HttpServer server;
  private final Map<Long, Set<String>> holdIdsByPosition = new ConcurrentHashMap<>();
  private final AtomicLong holdAttemptCount = new AtomicLong();
  private final AtomicLong textAttemptCount = new AtomicLong();

  CallRecorder(int port) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), ACCEPT_BACKLOG);
    server.createContext("/", this::recordCall);
    server.start();
  }

  URI getUri() {
    return URI.create("http://127.0.0.1:%d/".formatted(server.getAddress().getPort()));
  }

  Set<String> getHoldIds(long position) {
    return holdIdsByPosition.getOrDefault(position, Set.of());
  }

  long getHoldAttemptCount() {
    return holdAttemptCount.get();
  }

  long getTextAttemptCount() {
    return textAttemptCount.get();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void recordCall(HttpExchange exchange) throws IOException {
    try (exchange) {
      long position = Long.parseLong(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
      if (exchange.getRequestURI().getPath().endsWith(TallyApplication.HOLDS.name())) {
        holdAttemptCount.incrementAndGet();
        holdIdsByPosition
            .computeIfAbsent(position, _ -> ConcurrentHashMap.newKeySet())
            .add(exchange.getRequestHeaders().getFirst("Idempotency-Key"));
      } else {
        textAttemptCount.incrementAndGet();
      }
      exchange.sendResponseHeaders(200, -1);
    }
  }
}
