package dev.dockslip.server.tracing;

import dev.dockslip.protocol.TraceContext;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Context;
import org.jspecify.annotations.Nullable;

/** Converts between the journaled contexts of sampled traces and those of the SDK. */
final class TraceContexts {
  private TraceContexts() {}

  static Context convertToParent(@Nullable TraceContext context) {
    return context == null
        ? Context.root()
        : Context.root()
            .with(
                Span.wrap(
                    SpanContext.createFromRemoteParent(
                        context.extractTraceId(),
                        context.extractSpanId(),
                        TraceFlags.getSampled(),
                        TraceState.getDefault())));
  }
}
