package dev.dockslip.engine.call;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * The state of an evicted call whose refusal does not count yet. Its times are on the monotonic
 * clock of the leader that evicted it, so every other leader must ignore it.
 *
 * @param ambiguityNanos the time by which all attempts with an unknown outcome are abandoned, or
 *     null if there was none
 */
public record RefusalWait(
    @Nullable Long ambiguityNanos, long firstRefusalNanos, long nextAttemptNanos) {
  private static final long NO_AMBIGUITY = Long.MIN_VALUE;

  public static RefusalWait readFrom(ByteReader reader) {
    long ambiguityNanos = reader.readLong();
    return new RefusalWait(
        ambiguityNanos == NO_AMBIGUITY ? null : ambiguityNanos,
        reader.readLong(),
        reader.readLong());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeLong(ambiguityNanos == null ? NO_AMBIGUITY : ambiguityNanos)
        .writeLong(firstRefusalNanos)
        .writeLong(nextAttemptNanos);
  }
}
