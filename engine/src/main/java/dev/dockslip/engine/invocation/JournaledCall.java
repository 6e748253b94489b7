package dev.dockslip.engine.invocation;

import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import org.jspecify.annotations.Nullable;

/** A synchronous call of an invocation. Its {@code result} is null while the call is open. */
public record JournaledCall(CallRequest request, AttemptResult.@Nullable Definite result) {
  static JournaledCall readFrom(ByteReader reader) {
    CallRequest request = CallRequest.readFrom(reader);
    return new JournaledCall(
        request,
        reader.readBoolean()
            ? new AttemptResult.Definite(reader.readVarintAsInt(), reader.readBytes())
            : null);
  }

  void writeTo(ByteWriter writer) {
    request.writeTo(writer);
    writer.writeBoolean(result != null);
    if (result != null) {
      writer.writeVarint(result.refusalStatus()).writeBytes(result.body());
    }
  }
}
