package dev.dockslip.engine.call;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What decides whether a refusal of an evicted call counts. Its times are on the monotonic clock of
 * the leader that evicted it, so another leader may use only the absence of an ambiguity.
 *
 * @param ambiguityNanos the time by which all attempts with an unknown outcome are abandoned, or
 *     null if there was none
 * @param firstRefusalNanos null unless a refusal does not count yet
 */
public record RefusalWait(
    @Nullable Long ambiguityNanos, @Nullable Long firstRefusalNanos, long nextAttemptNanos) {
  private static final long NO_TIME = Long.MIN_VALUE;

  public static RefusalWait readFrom(ByteReader reader) {
    return new RefusalWait(readOptionalTime(reader), readOptionalTime(reader), reader.readLong());
  }

  private static @Nullable Long readOptionalTime(ByteReader reader) {
    long nanos = reader.readLong();
    return nanos == NO_TIME ? null : nanos;
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeLong(ambiguityNanos == null ? NO_TIME : ambiguityNanos)
        .writeLong(firstRefusalNanos == null ? NO_TIME : firstRefusalNanos)
        .writeLong(nextAttemptNanos);
  }
}
