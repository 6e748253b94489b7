package dev.dockslip.server.api;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.BodyHandler;
import dev.dockslip.server.http.MemoryReservation;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One NDJSON batch whose lines have idempotency keys instead of a producer's positions. */
final class IdempotentBatchRequest implements BodyHandler {
  private final DockslipClient client;
  private final EventLoop loop;
  private final BatchParser parser;
  private final boolean awaitsProcessing;
  private final @Nullable TraceContext traceContext;

  IdempotentBatchRequest(ApiContext context, EventLoop loop, ApiRequest request) {
    if (request.parameters().containsKey("previous_position")) {
      throw new IllegalArgumentException(
          "parameter 'previous_position' needs parameter 'producer'");
    }
    client = context.getClient();
    this.loop = loop;
    parser = new BatchParser(context.application().keyTypes().keySet(), /* hasProducer= */ false);
    awaitsProcessing =
        BatchRequest.parseAcknowledgement(request) == ProducerSettings.Acknowledgement.PROCESSED;
    traceContext = request.findTraceContext();
  }

  @Override
  public void addChunk(ByteBuf chunk) {
    parser.addChunk(chunk);
  }

  @Override
  public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
    IdempotentBatchDelivery.Submitter submitter =
        (event, idempotencyKey, previousKeys, maxWait) ->
            client.submitEventAfter(
                event.withTraceContext(traceContext), idempotencyKey, previousKeys, maxWait);
    return new IdempotentBatchDelivery(
            submitter, loop, parser.finishBatch(), awaitsProcessing, memory)
        .start();
  }
}
