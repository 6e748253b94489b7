package dev.dockslip.benchmarks.http;

import dev.dockslip.client.Outcome;
import dev.dockslip.client.Submission;
import io.netty.handler.codec.http.FullHttpRequest;
import java.net.URI;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * A fixed number of callers, each with one event at a time, which it repeats after a transient
 * error. Further events wait for a free caller. The events of a key have no order.
 */
public final class ConcurrentCallers implements AutoCloseable {
  private record Event(
      Submission submission, boolean isRepeated, CompletableFuture<Outcome> result) {}

  private final HttpClientLoop loop;
  private final String name;
  private final ArrayDeque<Event> waitingEvents = new ArrayDeque<>();

  /** Holds a connection once for each of its callers that is free. */
  private final ArrayDeque<HttpClientLoop.Connection> freeCallers = new ArrayDeque<>();

  private long sentCount;

  /** {@code name} makes the idempotency keys unique. */
  public ConcurrentCallers(
      List<URI> nodeUrls, String name, int connectionCount, int callersPerConnection) {
    this.name = name;
    loop = new HttpClientLoop(nodeUrls);
    var connections = Stream.generate(loop::createConnection).limit(connectionCount).toList();
    for (int index = 0; index < callersPerConnection; index++) {
      freeCallers.addAll(connections);
    }
  }

  /** Without {@code isRepeated}, a transient error gives the outcome {@code UNKNOWN}. */
  public CompletableFuture<Outcome> submitEvent(Submission submission, boolean isRepeated) {
    Event event = new Event(submission, isRepeated, new CompletableFuture<>());
    loop.execute(
        () -> {
          waitingEvents.add(event);
          startNextEvent();
        });
    return event.result();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void startNextEvent() {
    if (!waitingEvents.isEmpty() && !freeCallers.isEmpty()) {
      sendEvent(freeCallers.remove(), waitingEvents.remove(), name + "-" + sentCount++);
    }
  }

  private void sendEvent(HttpClientLoop.Connection connection, Event event, String idempotencyKey) {
    Submission submission = event.submission();
    FullHttpRequest request =
        connection.createRequest(
            "/v1/keys/" + submission.keyType() + "/" + submission.key() + "/events",
            "application/octet-stream",
            submission.payload());
    request.headers().set("idempotency-key", idempotencyKey);
    connection.sendRequest(
        request,
        outcome -> {
          if (outcome.status() == Outcome.Status.UNKNOWN && event.isRepeated()) {
            loop.scheduleRetry(() -> sendEvent(connection, event, idempotencyKey));
          } else {
            freeCallers.add(connection);
            startNextEvent();
            event.result().complete(outcome);
          }
        });
  }
}
