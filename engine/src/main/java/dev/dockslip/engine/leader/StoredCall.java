package dev.dockslip.engine.leader;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/**
 * A committed request without a result.
 *
 * @param deadline epoch milliseconds after which no node sends it
 */
record StoredCall(
    KeyId keyId,
    CallRequest request,
    boolean isAsync,
    long deadline,
    @Nullable TraceContext traceContext) {
  static StoredCall readFrom(ByteReader reader) {
    return new StoredCall(
        KeyId.readFrom(reader),
        CallRequest.readFrom(reader),
        reader.readBoolean(),
        reader.readVarint(),
        TraceContext.readNullable(reader));
  }

  StoredCall withDeadline(long newDeadline) {
    return new StoredCall(keyId, request, isAsync, newDeadline, traceContext);
  }

  ByteWriter writeTo(ByteWriter writer) {
    request.writeTo(keyId.writeTo(writer));
    return TraceContext.writeNullable(
        traceContext, writer.writeBoolean(isAsync).writeVarint(deadline));
  }
}
