package dev.dockslip.server.tracing;

import dev.dockslip.api.Application;
import dev.dockslip.api.CallResult;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.ResponseReceiver;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.protocol.TraceContext;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Records a span for each attempt of a sampled call. No span holds a request, body or reason. */
record TracingTransport(ServiceTransport transport, Tracer tracer) implements ServiceTransport {
  @Override
  public void send(
      Application.ServiceBinding service,
      String callId,
      byte[] request,
      @Nullable TraceContext parent,
      ResponseReceiver callback) {
    if (parent == null || !parent.isSampled()) {
      transport.send(service, callId, request, parent, callback);
      return;
    }
    Span span =
        tracer
            .spanBuilder("call " + service.name())
            .setSpanKind(SpanKind.CLIENT)
            .setParent(TraceContexts.convertToParent(parent))
            .setAttribute("dockslip.call_id", callId)
            .startSpan();
    TraceContext context =
        TraceContext.createSampled(
            parent.extractTraceId(), span.getSpanContext().getSpanId(), parent.tracestate());
    transport.send(service, callId, request, context, new SpanReceiver(span, callback));
  }

  private static String describeResult(AttemptResult result) {
    return switch (result) {
      case AttemptResult.Definite definite when definite.refusalStatus() == 0 -> "succeeded";
      case AttemptResult.Definite definite
          when definite.refusalStatus() == CallResult.UNKNOWN_OUTCOME ->
          "unknown";
      case AttemptResult.Definite _, AttemptResult.Refused _, AttemptResult.ProvisionalRefusal _ ->
          "refused";
      case AttemptResult.NotProcessed _ -> "not_processed";
      case AttemptResult.Ambiguous _, AttemptResult.Unusable _, AttemptResult.Violated _ ->
          "unknown";
    };
  }

  /** Ends {@code span} with the attempt's result, and forwards everything to {@code receiver}. */
  record SpanReceiver(Span span, ResponseReceiver receiver) implements ResponseReceiver {
    @Override
    public void accept(AttemptResult result) {
      String outcome = describeResult(result);
      span.setAttribute("dockslip.outcome", outcome)
          .setStatus(outcome.equals("succeeded") ? StatusCode.UNSET : StatusCode.ERROR)
          .end();
      receiver.accept(result);
    }

    @Override
    public void markQueued() {
      receiver.markQueued();
    }

    @Override
    public boolean tryStartSending() {
      return receiver.tryStartSending();
    }

    @Override
    public CompletableFuture<?> reserveMemory() {
      return receiver.reserveMemory();
    }

    @Override
    public boolean tryReservePartially(int byteCount) {
      return receiver.tryReservePartially(byteCount);
    }

    @Override
    public void limitReservation(int byteCount) {
      receiver.limitReservation(byteCount);
    }

    @Override
    public OptionalLong findTimeMillis() {
      return receiver.findTimeMillis();
    }

    @Override
    public boolean hasMemory() {
      return receiver.hasMemory();
    }

    @Override
    public boolean isTrial() {
      return receiver.isTrial();
    }

    @Override
    public boolean hasRateLimit() {
      return receiver.hasRateLimit();
    }

    @Override
    public CompletableFuture<?> renewRatePermit() {
      return receiver.renewRatePermit();
    }
  }
}
