package dev.dockslip.engine.call;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The state of an evicted call whose refusal does not count yet. Its times are on the monotonic
 * clock of the leader that evicted it, so every other leader must ignore it.
 *
 * @param ambiguityNanos the time by which all attempts with an unknown outcome are abandoned
 */
public record RefusalWait(long ambiguityNanos, long firstRefusalNanos, long nextAttemptNanos) {
  public static RefusalWait readFrom(ByteReader reader) {
    return new RefusalWait(reader.readLong(), reader.readLong(), reader.readLong());
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeLong(ambiguityNanos)
        .writeLong(firstRefusalNanos)
        .writeLong(nextAttemptNanos);
  }
}
