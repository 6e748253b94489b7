package dev.dockslip.protocol.message;

import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/**
 * An event for one key.
 *
 * @param position positive, and increasing within its producer
 */
public record Input(
    long position,
    String keyType,
    String key,
    byte[] payload,
    @Nullable TraceContext traceContext) {
  /** Creates an input without trace context. */
  public Input(long position, String keyType, String key, byte[] payload) {
    this(position, keyType, key, payload, null);
  }

  /** Returns whether {@code other} has this input's key and key type. */
  public boolean hasSameKey(Input other) {
    return key.equals(other.key) && keyType.equals(other.keyType);
  }
}
