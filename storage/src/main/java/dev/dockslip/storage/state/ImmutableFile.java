package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Path;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;

/**
 * An open file of a {@link SegmentDirectory}. Thread-safe. Methods throw {@link
 * UncheckedIOException} and {@link CorruptSegmentException}.
 */
record ImmutableFile(Path path, AsynchronousFileChannel channel) {
  /** Bytes that cannot be read so many times are lost, and need the same repair as damaged ones. */
  private static final int MAX_READ_ATTEMPT_COUNT = 3;

  static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, startOffset, endOffset - startOffset);
    return (int) checksum.getValue();
  }

  long getSize() {
    try {
      return channel.size();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns a new heap buffer with {@code length} bytes. */
  ByteBuffer readBytes(long offset, int length) {
    checkIntact(offset >= 0, "is truncated");
    ByteBuffer buffer = ByteBuffer.allocate(length);
    int failureCount = 0;
    while (buffer.hasRemaining()) {
      Future<Integer> read = channel.read(buffer, offset + buffer.position());
      if (read.state() != Future.State.FAILED) {
        checkIntact(read.resultNow() >= 0, "is truncated");
      } else if (++failureCount == MAX_READ_ATTEMPT_COUNT) {
        throw new CorruptSegmentException(path, "cannot be read: " + read.exceptionNow());
      }
    }
    return buffer.flip();
  }

  /** Like {@link #readBytes}, for bytes that end with the checksum of the others. */
  @SuppressWarnings("ByteBufferBackingArray") // readBytes allocates the buffer.
  ByteBuffer readCheckedBytes(long offset, int length, String problem) {
    ByteBuffer buffer = readBytes(offset, length);
    int checksumOffset = length - Integer.BYTES;
    checkIntact(
        buffer.getInt(checksumOffset) == computeChecksum(buffer.array(), 0, checksumOffset),
        problem);
    return buffer;
  }

  void checkIntact(boolean isIntact, String problem) {
    if (!isIntact) {
      throw new CorruptSegmentException(path, problem);
    }
  }
}
