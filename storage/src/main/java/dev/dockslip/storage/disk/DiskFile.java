package dev.dockslip.storage.disk;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}, whose alignment rule applies. Thread-safe; methods block. */
public interface DiskFile extends Closeable {
  /** Returns the length of the file in bytes. */
  long getSize() throws IOException;

  /** Reads from {@code offset} until {@code target} is full or the file ends. */
  void read(long offset, ByteBuffer target) throws IOException;

  /** Writes the remaining bytes of {@code source} at {@code offset}, extending the file. */
  void write(long offset, ByteBuffer source) throws IOException;

  /** Makes all earlier writes durable. After a failure, their state is unknown. */
  void sync() throws IOException;
}
