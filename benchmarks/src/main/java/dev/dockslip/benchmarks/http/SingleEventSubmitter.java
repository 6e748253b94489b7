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
import org.jspecify.annotations.Nullable;

/**
 * Sends one request, with an idempotency key, for each event. A request takes an idle connection,
 * unless its key has unanswered ones: it is then pipelined behind them, and names the latest in
 * {@code Previous-Idempotency-Key}. After a transient error, the key's unacknowledged events are
 * all sent again.
 */
public final class SingleEventSubmitter implements EventSubmitter {
  private static final int CONNECTION_COUNT = 512;

  private record PendingEvent(int sequence, byte[] event, CompletableFuture<Outcome> result) {
    String getIdempotencyKey() {
      return "event-" + sequence;
    }
  }

  private final HttpClientLoop loop;
  private final List<HttpClientLoop.Connection> connections = new ArrayList<>();
  private final ArrayDeque<HttpClientLoop.Connection> idleConnections = new ArrayDeque<>();
  private final Map<String, KeyPipeline> pipelinesByKey = new HashMap<>();
  private int sharedConnectionIndex;

  public SingleEventSubmitter(List<URI> nodeUrls) {
    loop = new HttpClientLoop(nodeUrls);
  }

  @Override
  public CompletableFuture<Outcome> submitEvent(int sequence, String key, byte[] event) {
    PendingEvent pending = new PendingEvent(sequence, event, new CompletableFuture<>());
    loop.execute(() -> pipelinesByKey.computeIfAbsent(key, KeyPipeline::new).addEvent(pending));
    return pending.result();
  }

  @Override
  public void close() {
    loop.close();
  }

  private HttpClientLoop.Connection selectConnection() {
    if (!idleConnections.isEmpty()) {
      return idleConnections.remove();
    }
    if (connections.size() < CONNECTION_COUNT) {
      connections.add(loop.createConnection());
      return connections.getLast();
    }
    sharedConnectionIndex = (sharedConnectionIndex + 1) % CONNECTION_COUNT;
    return connections.get(sharedConnectionIndex);
  }

  /** The unacknowledged events of one key. */
  private final class KeyPipeline {
    private final String key;
    private final ArrayDeque<PendingEvent> events = new ArrayDeque<>(1);
    private HttpClientLoop.Connection connection = selectConnection();
    private int inFlightCount;
    private boolean needsResend;

    KeyPipeline(String key) {
      this.key = key;
    }

    void addEvent(PendingEvent pending) {
      PendingEvent previous = events.peekLast();
      events.add(pending);
      if (!needsResend) {
        sendEvent(pending, previous);
      }
    }

    private void sendEvent(PendingEvent pending, @Nullable PendingEvent previous) {
      String path = "/v1/keys/" + WorkloadApplication.SHIPMENTS.name() + "/" + key + "/events";
      FullHttpRequest request = connection.createRequest(path, "application/json", pending.event());
      request.headers().set("idempotency-key", pending.getIdempotencyKey());
      if (previous != null) {
        request.headers().set("previous-idempotency-key", previous.getIdempotencyKey());
      }
      inFlightCount++;
      connection.sendRequest(request, outcome -> handleOutcome(pending, outcome));
    }

    private void handleOutcome(PendingEvent pending, Outcome outcome) {
      inFlightCount--;
      if (connection.isIdle()) {
        idleConnections.add(connection);
      }
      if (outcome.status() == Outcome.Status.PROCESSED
          || outcome.status() == Outcome.Status.FAILED) {
        events.remove(pending);
        pending.result().complete(outcome);
      } else {
        needsResend = true;
      }
      if (events.isEmpty()) {
        pipelinesByKey.remove(key);
      } else if (inFlightCount == 0) {
        loop.scheduleRetry(this::resendEvents);
      }
    }

    private void resendEvents() {
      needsResend = false;
      connection = selectConnection();
      PendingEvent previous = null;
      for (PendingEvent pending : events) {
        sendEvent(pending, previous);
        previous = pending;
      }
    }
  }
}
