package dev.dockslip.server.api;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.ProducerSettings;
import dev.dockslip.protocol.TraceContext;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.server.http.ApiRequest;
import dev.dockslip.server.http.ApiResponse;
import dev.dockslip.server.http.BodyHandler;
import dev.dockslip.server.http.MemoryReservation;
import dev.dockslip.server.ndjson.EventLineParser.Line;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One NDJSON batch whose lines have idempotency keys instead of a producer's positions. */
final class IdempotentBatchRequest implements BodyHandler {
  private final DockslipClient client;
  private final EventLoop loop;
  private final Semaphore waitingPermits;
  private final BatchParser parser;
  private final boolean awaitsProcessing;
  private final @Nullable TraceContext traceContext;
  private List<Line> lines = List.of();

  private final BodyStaging staging = new BodyStaging();

  /** Null until the request runs. */
  private @Nullable IdempotentBatchDelivery delivery;

  IdempotentBatchRequest(
      ApiContext context, EventLoop loop, Semaphore waitingPermits, ApiRequest request) {
    if (request.parameters().containsKey("previous_position")) {
      throw new IllegalArgumentException(
          "parameter 'previous_position' needs parameter 'producer'");
    }
    client = context.getClient();
    this.loop = loop;
    this.waitingPermits = waitingPermits;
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
  public int estimateObjectBytes() {
    return parser.estimateObjectBytes();
  }

  @Override
  public void announceBody() {
    staging.announceInputs(client);
  }

  @Override
  public void rejectBody() {
    staging.rejectInputs();
  }

  @Override
  public void finishBody(LongSupplier stallNanos) {
    lines = parser.finishBatch();
    staging.stageInputs(
        client,
        BatchParser.listSubmissions(lines, traceContext),
        () -> delivery == null ? stallNanos.getAsLong() : delivery.getStallNanos());
  }

  @Override
  public CompletableFuture<ApiResponse> finishRequest(MemoryReservation memory) {
    delivery =
        new IdempotentBatchDelivery(
            staging.getInputs()::submitEvent,
            loop,
            waitingPermits,
            lines,
            awaitsProcessing,
            memory);
    return delivery.start();
  }

  @Override
  public void releaseBody() {
    staging.releaseInputs();
  }
}
