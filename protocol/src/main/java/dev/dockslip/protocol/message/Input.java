package dev.dockslip.protocol.message;

import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/**
 * An event for one key.
 *
 * @param position positive, and increasing within its producer
 * @param submitNanos when the client took the event, on the clock of its {@link Request.Ping}. For
 *     a message between keys, when it has committed, since the epoch. If that is unknown, a negated
 *     upper bound or 0
 */
public record Input(
    long position,
    String keyType,
    String key,
    byte[] payload,
    @Nullable TraceContext traceContext,
    long submitNanos) {
  /** Creates an input for a connection without pings, which therefore has no submit time. */
  public Input(
      long position,
      String keyType,
      String key,
      byte[] payload,
      @Nullable TraceContext traceContext) {
    this(position, keyType, key, payload, traceContext, 0);
  }

  /** Creates an input without trace context or submit time. */
  public Input(long position, String keyType, String key, byte[] payload) {
    this(position, keyType, key, payload, null);
  }

  /** Returns whether {@code other} has this input's key and key type. */
  public boolean hasSameKey(Input other) {
    return key.equals(other.key) && keyType.equals(other.keyType);
  }
}
