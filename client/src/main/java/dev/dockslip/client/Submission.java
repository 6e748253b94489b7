package dev.dockslip.client;

import dev.dockslip.api.KeyType;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/**
 * An encoded event for one key.
 *
 * @param payload must not be modified after submission
 * @param position the event's position in the caller's source, or {@link #NEXT_POSITION}
 */
public record Submission(
    String keyType,
    String key,
    byte[] payload,
    long position,
    @Nullable TraceContext traceContext) {
  /** Lets the producer assign a position above all that it, or an earlier instance, has used. */
  public static final long NEXT_POSITION = 0;

  public Submission {
    Limits.checkPayload("event", payload);
    if (position < 0) {
      throw new IllegalArgumentException("position is " + position + "; it must be positive");
    }
  }

  public static <E> Submission of(KeyType<E> keyType, String key, E event) {
    return ofBytes(keyType.name(), key, keyType.eventCodec().encode(event));
  }

  public static Submission ofBytes(String keyType, String key, byte[] payload) {
    return new Submission(keyType, key, payload, NEXT_POSITION, null);
  }

  /** Returns this event at {@code sourcePosition}, which is at least 1. */
  public Submission withPosition(long sourcePosition) {
    if (sourcePosition == NEXT_POSITION) {
      throw new IllegalArgumentException(
          "position is 0; positions start at 1, so add 1 to zero-based offsets");
    }
    return new Submission(keyType, key, payload, sourcePosition, traceContext);
  }

  /** Returns this event with {@code context}, which its calls, messages and emits will carry. */
  public Submission withTraceContext(@Nullable TraceContext context) {
    return new Submission(keyType, key, payload, position, context);
  }
}
