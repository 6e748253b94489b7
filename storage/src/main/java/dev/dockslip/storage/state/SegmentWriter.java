package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;

/** Writes the file of one {@link RowSegment}. Methods throw {@link UncheckedIOException}. */
final class SegmentWriter {
  private static final int BUFFER_BYTES = 256 << 10;

  /** Bounds the writes behind which an fsync of the write-ahead log can queue. */
  private static final int MAX_UNSYNCED_BYTES = 2 << 20;

  final long number;

  private final SegmentDirectory directory;
  private final FileChannel channel;
  private final IntStream.Builder hashes = IntStream.builder();
  private final IntStream.Builder endOffsets = IntStream.builder();
  private final RowCompressor compressor = new RowCompressor();
  private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private int rowCount;
  private int totalRowBytes;
  private int unsyncedBytes;

  SegmentWriter(SegmentDirectory directory) {
    this.directory = directory;
    number = directory.allocateNumber();
    try {
      channel =
          FileChannel.open(
              directory.getPath(number), StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isFull() {
    return rowCount == RowSegment.MAX_ROW_COUNT || totalRowBytes >= RowSegment.MAX_BYTES;
  }

  /** Appends {@code row}, which is no tombstone. The segment must not be full. */
  void addRow(PointRow row) {
    int contentBytes = row.keyLength() + row.valueLength();
    int offset =
        reserveBytes(
            RowSegment.ROW_HEADER_BYTES + RowCompressor.getMaxCompressedLength(contentBytes));
    buffer.putInt(0).putInt(row.keyLength()).putInt(row.valueLength());
    compressor.compress(row.buffer(), row.keyOffset(), contentBytes, buffer);
    buffer.putInt(offset, computeChecksumFrom(offset + Integer.BYTES));
    rowCount++;
    totalRowBytes += buffer.position() - offset;
    hashes.add(row.hash());
    endOffsets.add(totalRowBytes);
  }

  /** Completes, syncs and closes the file, which must have a row. */
  void finish() {
    try (channel) {
      byte[] dictionary = compressor.copyDictionary();
      int offset =
          reserveBytes(
              rowCount * RowSegment.FOOTER_BYTES_PER_ROW
                  + dictionary.length
                  + RowSegment.TRAILER_BYTES);
      IntStream.concat(hashes.build(), endOffsets.build()).forEachOrdered(buffer::putInt);
      buffer.put(dictionary).putInt(dictionary.length).putInt(rowCount);
      buffer.putInt(computeChecksumFrom(offset));
      writeBuffer();
      channel.force(/* metaData= */ false);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Deletes the file, finished or not. */
  void discard() {
    try (channel) {
      directory.deleteFile(number);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int computeChecksumFrom(int offset) {
    return RowSegment.computeChecksum(buffer.array(), offset, buffer.position());
  }

  /** Returns the buffer's position, after which {@code byteCount} bytes fit. */
  private int reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      writeBuffer();
      if (buffer.capacity() < byteCount) {
        buffer = ByteBuffer.allocate(byteCount);
      }
    }
    return buffer.position();
  }

  private void writeBuffer() {
    try {
      for (buffer.flip(); buffer.hasRemaining(); ) {
        unsyncedBytes += channel.write(buffer);
      }
      buffer.clear();
      if (unsyncedBytes >= MAX_UNSYNCED_BYTES) {
        channel.force(/* metaData= */ false);
        unsyncedBytes = 0;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
