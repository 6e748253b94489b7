package dev.dockslip.engine.trace;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.TraceContext;
import java.util.HexFormat;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each sampled invocation a span. Its ids follow from the invocation, so that every run and
 * every leader derives the same ones without storing them. Thread-safe.
 */
public final class InvocationTracer {
  /** Passes each input's context on unchanged. */
  public static final InvocationTracer OFF = new InvocationTracer(0, null);

  private static final HexFormat HEX = HexFormat.of();

  private final double sampleRatio;
  private final @Nullable Consumer<InvocationSpan> exporter;

  /**
   * Creates a tracer that follows the sampled flag of an input's context.
   *
   * @param sampleRatio the share of the invocations without a context that start a trace
   * @param exporter must not block; null turns tracing off
   */
  public InvocationTracer(double sampleRatio, @Nullable Consumer<InvocationSpan> exporter) {
    this.sampleRatio = sampleRatio;
    this.exporter = exporter;
  }

  /** Returns the context for the calls, messages and emits of {@code invocation}. */
  public @Nullable TraceContext deriveContext(KeyId keyId, Invocation invocation) {
    TraceContext parent = invocation.trigger().traceContext();
    if (exporter == null || (parent != null && !parent.isSampled())) {
      return parent;
    }
    long keyHash = Placement.hashKey(keyId.getKey()) * 31 + keyId.getKeyType().hashCode();
    long seed = mixBits(mixBits(keyHash + invocation.id()) + invocation.time());
    SplittableRandom random = new SplittableRandom(seed);
    if (parent == null && random.nextDouble() >= sampleRatio) {
      return null;
    }
    String traceId = parent == null ? createId(random) + createId(random) : parent.extractTraceId();
    String spanId = createId(invocation.redriven() ? random.split() : random);
    return TraceContext.createSampled(traceId, spanId, parent == null ? "" : parent.tracestate());
  }

  /** Exports the span with the result of {@link #deriveContext}, once the open entry commits. */
  public void exportAfterCommit(
      Journal journal,
      KeyId keyId,
      Invocation invocation,
      @Nullable TraceContext context,
      boolean isDeadLetter) {
    if (exporter != null && context != null && context.isSampled()) {
      InvocationSpan span = new InvocationSpan(keyId, invocation, context, isDeadLetter);
      journal.afterCommit(() -> exporter.accept(span));
    }
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }

  /** An id of zeros is invalid. */
  private static String createId(SplittableRandom random) {
    return HEX.toHexDigits(random.nextLong() | 1);
  }
}
