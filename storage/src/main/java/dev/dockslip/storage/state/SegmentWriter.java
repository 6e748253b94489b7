package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Writes the file of one {@link RowSegment}. Methods throw {@link UncheckedIOException}. */
final class SegmentWriter {
  final long number;

  private final SegmentDirectory directory;
  private final FileAppender file;
  private final IntStream.Builder hashes = IntStream.builder();
  private final IntStream.Builder endOffsets = IntStream.builder();
  private final RowCompressor compressor = new RowCompressor();
  private int rowCount;
  private int totalRowBytes;

  SegmentWriter(SegmentDirectory directory) {
    this.directory = directory;
    number = directory.allocateNumber();
    file = new FileAppender(directory.getPath(number));
  }

  int getRowCount() {
    return rowCount;
  }

  boolean isSmall() {
    return SegmentUsage.isSmall(rowCount, totalRowBytes);
  }

  boolean isFull() {
    return rowCount == RowSegment.MAX_ROW_COUNT || totalRowBytes >= RowSegment.MAX_BYTES;
  }

  /** Appends {@code row}, which is no tombstone. The segment must not be full. */
  @SuppressWarnings("ByteBufferBackingArray") // FileAppender allocates the buffer.
  void addRow(PointRow row) {
    int contentBytes = row.keyLength() + row.valueLength();
    ByteBuffer buffer =
        file.reserveBytes(
            RowSegment.ROW_HEADER_BYTES + RowCompressor.getMaxCompressedLength(contentBytes));
    int offset = buffer.position();
    buffer.putInt(0).putInt(row.keyLength()).putInt(row.valueLength());
    buffer.position(
        compressor.compress(
            row.buffer(), row.keyOffset(), contentBytes, buffer.array(), buffer.position()));
    buffer.putInt(offset, file.computeChecksumFrom(offset + Integer.BYTES));
    rowCount++;
    totalRowBytes += buffer.position() - offset;
    hashes.add(row.hash());
    endOffsets.add(totalRowBytes);
  }

  /** Completes, syncs and closes the file, which must have a row. */
  void finish() {
    try (file) {
      byte[] dictionary = compressor.copyDictionary();
      ByteBuffer buffer =
          file.reserveBytes(
              rowCount * RowSegment.FOOTER_BYTES_PER_ROW
                  + dictionary.length
                  + RowSegment.TRAILER_BYTES);
      int offset = buffer.position();
      IntStream.concat(hashes.build(), endOffsets.build()).forEachOrdered(buffer::putInt);
      buffer.put(dictionary).putInt(dictionary.length).putInt(rowCount);
      buffer.putInt(file.computeChecksumFrom(offset));
      file.sync();
    }
  }

  /** Deletes the file, finished or not. */
  void discard() {
    try (file) {
      directory.deleteFile(number);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
