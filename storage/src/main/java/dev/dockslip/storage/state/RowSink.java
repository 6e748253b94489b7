package dev.dockslip.storage.state;

import java.nio.ByteBuffer;

/** Receives puts and deletions in strictly ascending key order. */
interface RowSink {
  /** Sets a row. The sink may consume both buffers, and must not keep them. */
  void putRow(ByteBuffer key, ByteBuffer value);

  /** Deletes a row, which need not exist. */
  void deleteRow(byte[] key);
}
