package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.TraceContext;
import org.jspecify.annotations.Nullable;

/**
 * What follows the payload of an {@link Emit} or an {@link Input}: a byte of flags, and the trace
 * context if there is one. Before data format 4, that byte was only {@link #HAS_TRACE}.
 */
record PayloadTrailer(@Nullable TraceContext traceContext, boolean isLegacy) {
  private static final int HAS_TRACE = 1;
  private static final int IS_MARKED = 2;

  static PayloadTrailer readFrom(ByteReader reader) {
    int flags = reader.readByte();
    if ((flags & ~(HAS_TRACE | IS_MARKED)) != 0) {
      throw new MalformedDataException("unknown payload flags " + flags);
    }
    return new PayloadTrailer(
        (flags & HAS_TRACE) == 0 ? null : TraceContext.readFrom(reader), (flags & IS_MARKED) == 0);
  }

  void writeTo(ByteWriter writer) {
    writer.writeByte((traceContext == null ? 0 : HAS_TRACE) | (isLegacy ? 0 : IS_MARKED));
    if (traceContext != null) {
      traceContext.writeTo(writer);
    }
  }
}
