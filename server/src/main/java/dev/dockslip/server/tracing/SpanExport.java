package dev.dockslip.server.tracing;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.spi.ServiceTransport;
import dev.dockslip.engine.trace.InvocationSpan;
import dev.dockslip.engine.trace.InvocationTracer;
import dev.dockslip.protocol.TraceContext;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.exporter.otlp.http.trace.OtlpHttpSpanExporter;
import io.opentelemetry.sdk.resources.Resource;
import io.opentelemetry.sdk.trace.IdGenerator;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.BatchSpanProcessor;
import io.opentelemetry.sdk.trace.samplers.Sampler;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** A node's OpenTelemetry SDK. Spans wait in a bounded queue, and are dropped when it is full. */
public final class SpanExport implements AutoCloseable {
  private static final int MAX_QUEUED_SPAN_COUNT = 16_384;
  private static final int MAX_BATCH_SPAN_COUNT = 2048;
  private static final Duration EXPORT_INTERVAL = Duration.ofSeconds(1);
  private static final long CLOSE_TIMEOUT_SECONDS = 2;

  /** The SDK takes no ids from a span's builder, so its generator reads the derived ones here. */
  private static final ScopedValue<TraceContext> DERIVED_CONTEXT = ScopedValue.newInstance();

  private final double sampleRatio;
  private final SdkTracerProvider provider;
  private final Tracer tracer;

  public SpanExport(TracingSettings settings, UUID clusterId, int nodeId) {
    sampleRatio = settings.sampleRatio();
    OtlpHttpSpanExporter exporter =
        OtlpHttpSpanExporter.builder()
            .setEndpoint(settings.endpoint().toString())
            .setHeaders(settings::headers)
            .build();
    Attributes node =
        Attributes.builder()
            .put("service.name", "dockslip")
            .put("service.namespace", clusterId.toString())
            .put("service.instance.id", Integer.toString(nodeId))
            .build();
    provider =
        SdkTracerProvider.builder()
            .setResource(Resource.getDefault().merge(Resource.create(node)))
            .setSampler(Sampler.alwaysOn())
            .setIdGenerator(new DerivedIds())
            .addSpanProcessor(
                BatchSpanProcessor.builder(exporter)
                    .setMaxQueueSize(MAX_QUEUED_SPAN_COUNT)
                    .setMaxExportBatchSize(MAX_BATCH_SPAN_COUNT)
                    .setScheduleDelay(EXPORT_INTERVAL)
                    .build())
            .build();
    tracer = provider.get("dev.dockslip");
  }

  public InvocationTracer createInvocationTracer() {
    return new InvocationTracer(sampleRatio, this::exportInvocation);
  }

  /** Returns a transport that records a span for each sampled attempt of {@code transport}. */
  public ServiceTransport traceAttempts(ServiceTransport transport) {
    return new TracingTransport(transport, tracer);
  }

  @Override
  public void close() {
    provider.shutdown().join(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  private void exportInvocation(InvocationSpan committed) {
    Invocation invocation = committed.invocation();
    String kind =
        switch (invocation.trigger()) {
          case Trigger.Event _ -> "event";
          case Trigger.Timer _ -> "timer";
          case Trigger.AsyncResult _ -> "call_result";
        };
    Span span =
        ScopedValue.where(DERIVED_CONTEXT, committed.context())
            .call(
                tracer
                        .spanBuilder(committed.keyId().getKeyType() + " " + kind)
                        .setSpanKind(SpanKind.CONSUMER)
                        .setParent(
                            TraceContexts.convertToParent(invocation.trigger().traceContext()))
                        .setStartTimestamp(
                            Math.min(invocation.time(), System.currentTimeMillis()),
                            TimeUnit.MILLISECONDS)
                        .setAttribute("dockslip.key", committed.keyId().getKey())
                        .setAttribute("dockslip.invocation_id", invocation.id())
                        .setAttribute("dockslip.failed_run_count", invocation.failureCount())
                    ::startSpan);
    if (committed.isDeadLetter()) {
      span.setStatus(StatusCode.ERROR, "dead letter");
    }
    span.end();
  }

  private static final class DerivedIds implements IdGenerator {
    @Override
    public String generateSpanId() {
      return DERIVED_CONTEXT.isBound()
          ? DERIVED_CONTEXT.get().extractSpanId()
          : IdGenerator.random().generateSpanId();
    }

    @Override
    public String generateTraceId() {
      return DERIVED_CONTEXT.isBound()
          ? DERIVED_CONTEXT.get().extractTraceId()
          : IdGenerator.random().generateTraceId();
    }
  }
}
