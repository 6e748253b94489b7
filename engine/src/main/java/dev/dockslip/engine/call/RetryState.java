package dev.dockslip.engine.call;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/**
 * What a planned successor needs to continue the attempts of a call, none of which is in flight.
 *
 * @param retryTime the epoch milliseconds until which the service has asked to wait, or 0
 * @param ambiguityAgeMillis the time since the last attempt with an unknown outcome was abandoned,
 *     or null if there was none. It is negative if that time lies ahead
 */
public record RetryState(long retryTime, @Nullable Long ambiguityAgeMillis) {
  public static RetryState readFrom(ByteReader reader) {
    return new RetryState(reader.readVarint(), reader.readBoolean() ? reader.readLong() : null);
  }

  public void writeTo(ByteWriter writer) {
    writer.writeVarint(retryTime).writeBoolean(ambiguityAgeMillis != null);
    if (ambiguityAgeMillis != null) {
      writer.writeLong(ambiguityAgeMillis);
    }
  }
}
