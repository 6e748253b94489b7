package dev.dockslip.engine.trace;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.TraceContext;

/**
 * A sampled invocation whose record has committed. Its parent is the context of its trigger.
 *
 * @param context has the span's own ids, and is the parent of its calls, messages and emits
 */
public record InvocationSpan(
    KeyId keyId, Invocation invocation, TraceContext context, boolean isDeadLetter) {}
