package dev.dockslip.storage.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of point rows, which are numbered from 0 by their <em>ordinals</em>.
 *
 * <pre>
 * file:   | row* | footer |
 * row:    | CRC32C of the rest (4) | key length (4) | value length (4) | compressed key and value |
 * footer: | key hash of each row (4) | end offset of each row (4) | dictionary |
 *         | dictionary length (4) | row count (4) | CRC32C (4) |
 * </pre>
 *
 * <p>The file does not say which rows are live; checkpoints do. It is deleted with the segment's
 * last reference. Methods throw {@link UncheckedIOException} and {@link CorruptSegmentException}.
 */
@SuppressWarnings("ByteBufferBackingArray") // readBytes allocates every buffer.
final class RowSegment {
  static final int ORDINAL_BITS = 17;
  static final int MAX_ROW_COUNT = 1 << ORDINAL_BITS;

  /** The size of its rows at which a segment ends. */
  static final int MAX_BYTES = 32 << 20;

  static final int ROW_HEADER_BYTES = 3 * Integer.BYTES;
  static final int FOOTER_BYTES_PER_ROW = 2 * Integer.BYTES;
  static final int TRAILER_BYTES = 3 * Integer.BYTES;

  /** The least that a {@link Cursor} reads at once. */
  private static final int READ_AHEAD_BYTES = 128 << 10;

  /** Bytes that cannot be read so many times are lost, and need the same repair as damaged ones. */
  private static final int MAX_READ_ATTEMPT_COUNT = 3;

  /** A segment that has just been opened, and the key hashes of its rows. */
  record Opened(RowSegment segment, int[] hashes) {}

  final long number;

  private final SegmentDirectory directory;
  private final AsynchronousFileChannel channel;
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  /** Row {@code n} lies between the offsets {@code n} and {@code n + 1}. */
  private int[] offsets = {0};

  /** That of the {@link RowCompressor}. */
  private byte[] dictionary = {};

  private RowSegment(SegmentDirectory directory, long number) throws IOException {
    this.directory = directory;
    this.number = number;
    channel = directory.openFile(number);
  }

  /** Opens a segment with one reference, and reads only its footer. */
  static Opened open(SegmentDirectory directory, long number) {
    try {
      RowSegment segment = new RowSegment(directory, number);
      return new Opened(segment, segment.readFooter());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static int computeChecksum(byte[] bytes, int startOffset, int endOffset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, startOffset, endOffset - startOffset);
    return (int) checksum.getValue();
  }

  int getRowCount() {
    return offsets.length - 1;
  }

  int getTotalRowBytes() {
    return offsets[getRowCount()];
  }

  int getRowBytes(int ordinal) {
    return offsets[ordinal + 1] - offsets[ordinal];
  }

  /** Reads a row with one system call. */
  PointRow readRow(int ordinal, KeyHasher hasher) {
    return decodeRow(ordinal, readBytes(offsets[ordinal], getRowBytes(ordinal)), 0, hasher);
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  /** Returns whether a snapshot holds a reference, besides that of the store. */
  boolean isRetained() {
    return referenceCount.get() > 1;
  }

  void release() {
    try {
      if (referenceCount.decrementAndGet() == 0) {
        directory.deleteFile(number);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private int[] readFooter() throws IOException {
    long trailerOffset = channel.size() - TRAILER_BYTES;
    ByteBuffer trailer = readBytes(trailerOffset, TRAILER_BYTES);
    int dictionaryBytes = trailer.getInt();
    int rowCount = trailer.getInt();
    checkIntact(
        rowCount > 0
            && rowCount <= MAX_ROW_COUNT
            && dictionaryBytes > 0
            && dictionaryBytes <= RowCompressor.MAX_DICTIONARY_BYTES,
        "has an invalid footer length");
    int listBytes = rowCount * FOOTER_BYTES_PER_ROW;
    ByteBuffer footer =
        readBytes(
            trailerOffset - dictionaryBytes - listBytes,
            listBytes + dictionaryBytes + TRAILER_BYTES);
    int checksumOffset = footer.limit() - Integer.BYTES;
    checkIntact(
        footer.getInt(checksumOffset) == computeChecksum(footer.array(), 0, checksumOffset),
        "has a footer that does not match its checksum");
    int[] hashes = new int[rowCount];
    offsets = new int[rowCount + 1];
    footer.asIntBuffer().get(hashes).get(offsets, 1, rowCount);
    dictionary = Arrays.copyOfRange(footer.array(), listBytes, listBytes + dictionaryBytes);
    return hashes;
  }

  private PointRow decodeRow(int ordinal, ByteBuffer buffer, int offset, KeyHasher hasher) {
    byte[] bytes = buffer.array();
    int endOffset = offset + getRowBytes(ordinal);
    checkIntact(
        buffer.getInt(offset) == computeChecksum(bytes, offset + Integer.BYTES, endOffset),
        "has a row that does not match its checksum");

    int keyLength = buffer.getInt(offset + Integer.BYTES);
    int valueLength = buffer.getInt(offset + 2 * Integer.BYTES);
    byte[] row =
        RowCompressor.decompress(
            dictionary, bytes, offset + ROW_HEADER_BYTES, keyLength + valueLength);
    return new PointRow(
        hasher.hashKey(row, 0, keyLength), row, 0, keyLength, valueLength, /* isStored= */ true);
  }

  private ByteBuffer readBytes(long offset, int length) {
    checkIntact(offset >= 0, "is truncated");
    ByteBuffer buffer = ByteBuffer.allocate(length);
    int failureCount = 0;
    while (buffer.hasRemaining()) {
      Future<Integer> read = channel.read(buffer, offset + buffer.position());
      if (read.state() != Future.State.FAILED) {
        checkIntact(read.resultNow() >= 0, "is truncated");
      } else if (++failureCount == MAX_READ_ATTEMPT_COUNT) {
        throw new CorruptSegmentException(
            directory.getPath(number), "cannot be read: " + read.exceptionNow());
      }
    }
    return buffer.flip();
  }

  private void checkIntact(boolean isIntact, String problem) {
    if (!isIntact) {
      throw new CorruptSegmentException(directory.getPath(number), problem);
    }
  }

  /** Reads some of the rows in ordinal order, with few system calls. */
  final class Cursor {
    private final BitSet ordinals;
    private final KeyHasher hasher;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private int windowOffset;
    private int ordinal = -1;

    Cursor(BitSet ordinals, KeyHasher hasher) {
      this.ordinals = (BitSet) ordinals.clone();
      this.hasher = hasher;
    }

    RowSegment getSegment() {
      return RowSegment.this;
    }

    /** Returns the ordinal of the last row read. */
    int getOrdinal() {
      return ordinal;
    }

    /** Returns the next row, or null after the last one. */
    @Nullable PointRow readNextRow() {
      int next = ordinals.nextSetBit(ordinal + 1);
      if (next < 0) {
        return null;
      }
      ordinal = next;
      if (offsets[ordinal + 1] > windowOffset + window.limit()) {
        windowOffset = offsets[ordinal];
        window =
            readBytes(
                windowOffset,
                Math.clamp(
                    READ_AHEAD_BYTES, getRowBytes(ordinal), getTotalRowBytes() - windowOffset));
      }
      return decodeRow(ordinal, window, offsets[ordinal] - windowOffset, hasher);
    }
  }
}
