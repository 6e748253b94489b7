package dev.dockslip.benchmarks.http;

import dev.dockslip.benchmarks.load.EventSubmitter;
import dev.dockslip.benchmarks.workload.WorkloadApplication;
import dev.dockslip.client.Outcome;
import io.netty.handler.codec.http.FullHttpRequest;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends one request, with an idempotency key, for each event. A request takes an idle connection.
 * It is pipelined only if no connection is idle, or, with {@code pipelinesKey}, behind an
 * unanswered request of its own key. The latter keeps the key's order only while the partition
 * keeps its leader; without it, an event waits for the outcome of its key's previous one.
 */
public final class SingleEventSubmitter implements EventSubmitter {
  private static final int CONNECTION_COUNT = 512;

  /** The latest unanswered request of a key. */
  private record OpenRequest(int sequence, HttpClientLoop.Connection connection) {}

  private final HttpClientLoop loop;
  private final List<HttpClientLoop.Connection> connections = new ArrayList<>();
  private final ArrayDeque<HttpClientLoop.Connection> idleConnections = new ArrayDeque<>();
  private final Map<String, OpenRequest> openRequestsByKey = new HashMap<>();
  private final Map<String, CompletableFuture<Outcome>> latestResultsByKey = new HashMap<>();
  private final boolean pipelinesKey;

  public SingleEventSubmitter(List<URI> nodeUrls, boolean pipelinesKey) {
    this.pipelinesKey = pipelinesKey;
    loop = new HttpClientLoop(nodeUrls);
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    CompletableFuture<Outcome> result = new CompletableFuture<>();
    Runnable send = () -> sendEvent(sequence, key, event, result);
    loop.execute(pipelinesKey ? send : () -> sendAfterPrevious(key, result, send));
    return result;
  }

  @Override
  public void close() {
    loop.close();
  }

  private void sendAfterPrevious(String key, CompletableFuture<Outcome> result, Runnable send) {
    CompletableFuture<Outcome> previous = latestResultsByKey.put(key, result);
    var _ = result.thenRun(() -> latestResultsByKey.remove(key, result));
    if (previous == null) {
      send.run();
    } else {
      var _ = previous.thenRun(send);
    }
  }

  private void sendEvent(
      int sequence, String key, byte[] event, CompletableFuture<Outcome> result) {
    OpenRequest previous = openRequestsByKey.get(key);
    HttpClientLoop.Connection connection =
        previous != null ? previous.connection() : selectConnection(sequence);
    OpenRequest open = new OpenRequest(sequence, connection);
    openRequestsByKey.put(key, open);
    FullHttpRequest request =
        connection.createRequest(
            "/v1/keys/"
                + WorkloadApplication.SHIPMENTS.name()
                + "/"
                + key
                + "/events?wait_ms=60000",
            "application/json",
            event);
    request.headers().set("idempotency-key", "event-" + sequence);
    connection.sendRequest(
        request,
        outcome -> {
          openRequestsByKey.remove(key, open);
          if (connection.isIdle()) {
            idleConnections.add(connection);
          }
          result.complete(outcome);
        });
  }

  private HttpClientLoop.Connection selectConnection(int sequence) {
    if (!idleConnections.isEmpty()) {
      return idleConnections.remove();
    }
    if (connections.size() < CONNECTION_COUNT) {
      connections.add(loop.createConnection());
      return connections.getLast();
    }
    return connections.get(sequence % CONNECTION_COUNT);
  }
}
