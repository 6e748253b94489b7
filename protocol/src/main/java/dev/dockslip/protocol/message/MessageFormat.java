package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The tag and the field encoding of one message type. */
record MessageFormat<M extends Message>(
    int tag,
    Class<M> type,
    BiConsumer<M, ByteWriter> fieldWriter,
    Function<ByteReader, M> fieldReader) {
  void writeFields(Message message, ByteWriter writer) {
    fieldWriter.accept(type.cast(message), writer);
  }
}
