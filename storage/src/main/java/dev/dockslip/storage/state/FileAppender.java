package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Writes a new file through a buffer. Methods throw {@link UncheckedIOException}. */
final class FileAppender implements AutoCloseable {
  /**
   * Every write but the last is a multiple of this, so that the page cache can allocate its memory
   * in pieces of that size. See journal/replica-costs.md.
   */
  static final int CHUNK_BYTES = 256 << 10;

  /** Bounds the writes behind which an fsync of the write-ahead log can queue. */
  private static final int MAX_UNSYNCED_BYTES = 2 << 20;

  private final FileChannel channel;
  private ByteBuffer buffer = ByteBuffer.allocate(CHUNK_BYTES + CHUNK_BYTES / 4);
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
    if (buffer.position() >= CHUNK_BYTES) {
      writeBytes(buffer.position() - buffer.position() % CHUNK_BYTES, MAX_UNSYNCED_BYTES);
    }
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(CHUNK_BYTES + byteCount).put(buffer.flip());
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
    writeBytes(buffer.position(), /* minBytesToSync= */ 0);
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the buffer's first {@code byteCount} bytes, and keeps the others. */
  private void writeBytes(int byteCount, int minBytesToSync) {
    try {
      for (ByteBuffer bytes = buffer.slice(0, byteCount); bytes.hasRemaining(); ) {
        unsyncedBytes += channel.write(bytes);
      }
      buffer.flip().position(byteCount).compact();
      if (unsyncedBytes >= minBytesToSync) {
        channel.force(/* metaData= */ false);
        unsyncedBytes = 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
