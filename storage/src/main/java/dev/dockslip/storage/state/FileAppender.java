package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes a new file through a buffer. Methods throw {@link UncheckedIOException}. */
final class FileAppender implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the writes behind which an fsync of the write-ahead log can queue. */
  private static final int MAX_UNSYNCED_BYTES = 2 << 20;

  private final FileChannel channel;
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private int unsyncedBytes;

  FileAppender(Path path) {
    try {
      channel = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the buffer, to which {@code byteCount} bytes may be appended until the next call. */
  ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      writeBuffer(MAX_UNSYNCED_BYTES);
      if (buffer.capacity() < byteCount) {
        buffer = ByteBuffer.allocate(byteCount);
      }
    }
    return buffer;
  }

  /** Returns the checksum of the buffer, from {@code offset} to its position. */
  @SuppressWarnings("ByteBufferBackingArray") // This class allocates the buffer.
  int computeChecksumFrom(int offset) {
    return ImmutableFile.computeChecksum(buffer.array(), offset, buffer.position());
  }

  /** Makes all appended bytes durable. */
  void sync() {
    writeBuffer(0);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void writeBuffer(int minBytesToSync) {
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        unsyncedBytes += channel.write(buffer);
      }
      buffer.clear();
      if (unsyncedBytes >= minBytesToSync) {
        channel.force(/* metaData= */ false);
        unsyncedBytes = 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
