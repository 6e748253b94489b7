package dev.dockslip.engine.invocation;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/** The exact request of a call. Once it is journaled, nothing else is ever sent under its id. */
public record CallRequest(String callId, String name, String service, byte[] body) {
  public static CallRequest readFrom(ByteReader reader) {
    return new CallRequest(
        reader.readString(), reader.readString(), reader.readString(), reader.readBytes());
  }

  public void writeTo(ByteWriter writer) {
    writer.writeString(callId).writeString(name).writeString(service).writeBytes(body);
  }
}
