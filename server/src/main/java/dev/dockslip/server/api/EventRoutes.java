package dev.dockslip.server.api;

import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.Concurrency;
import dev.dockslip.server.http.Json;
import dev.dockslip.server.http.Role;
import dev.dockslip.server.http.Route;
import java.util.List;
import java.util.concurrent.Semaphore;

/** Submits events: one with an idempotency key, or a batch with positions or such keys. */
final class EventRoutes {
  private static final int MAX_BATCH_BYTES = 32 << 20;

  private final ApiContext context;
  private final EventLoop loop;
  private final Semaphore waitingPermits = new Semaphore(IdempotentBatchDelivery.MAX_WAITING_COUNT);
  private final OpenProducers producers;

  EventRoutes(ApiContext context, EventLoop loop) {
    producers = new OpenProducers(loop);
    this.context = context;
    this.loop = loop;
  }

  List<Route> createRoutes() {
    return List.of(
        Route.post("/v1/keys/{type}/{key}/events", Role.PRODUCE)
            .acceptQuery(ApiContext.WAIT_PARAMETER)
            .acceptBody(Limits.MAX_PAYLOAD_BYTES, Json.MEDIA_TYPE, "application/octet-stream")
            .allowConcurrency(EventRoutes::classifyEvent)
            .handleChunks(request -> new EventRequest(context, request)),
        Route.post("/v1/events", Role.PRODUCE)
            .acceptQuery("producer", "previous_position", "acknowledgement")
            .acceptBody(MAX_BATCH_BYTES, "application/x-ndjson", "application/jsonl")
            .allowConcurrency(EventRoutes::classifyBatch)
            .handleChunks(
                request ->
                    request.parameters().containsKey("producer")
                        ? new BatchRequest(context, producers, request)
                        : new IdempotentBatchRequest(context, loop, waitingPermits, request)));
  }

  private static Concurrency classifyBatch(ApiRequest request) {
    String producer = request.parameters().get("producer");
    return producer == null ? new Concurrency.Exclusive() : new Concurrency.Batch(producer);
  }

  private static Concurrency classifyEvent(ApiRequest request) {
    return new Concurrency.Write(
        request.getParameter("type"),
        request.getParameter("key"),
        request.headers().contains(EventRequest.PREVIOUS_KEY_HEADER));
  }
}
