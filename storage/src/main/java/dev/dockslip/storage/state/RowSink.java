package dev.dockslip.storage.state;

import java.nio.ByteBuffer;

/** Receives puts and deletions in strictly ascending key order. */
interface RowSink {
  /** Sets a row. The sink may consume both buffers, and must not keep them. */
  void putRow(ByteBuffer key, ByteBuffer value);

  /** Deletes a row, which need not exist. */
  void deleteRow(byte[] key);

  /** Consumes {@code buffer} into a new array. */
  static byte[] readRemaining(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
