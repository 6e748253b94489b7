package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicInteger;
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
@SuppressWarnings("ByteBufferBackingArray") // ImmutableFile allocates every buffer.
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

  /** The key hashes of the rows. Row {@code n} lies between the offsets {@code n} and the next. */
  record Footer(int[] hashes, int[] offsets) {}

  final long number;

  private final SegmentDirectory directory;
  private final ImmutableFile file;
  private final AtomicInteger referenceCount = new AtomicInteger(1);
  private final int rowCount;
  private final long totalRowBytes;
  private final int footerChecksum;

  /** That of the {@link RowCompressor}. */
  private final byte[] dictionary;

  /**
   * Opens a segment with one reference, and reads nothing per row. Before any row is read, {@link
   * #readFooter} or a known {@link #computeFingerprint} must verify what this has read.
   */
  RowSegment(SegmentDirectory directory, long number) {
    this.directory = directory;
    this.number = number;
    file = directory.openFile(directory.getPath(number));
    long trailerOffset = file.getSize() - TRAILER_BYTES;
    ByteBuffer trailer = file.readBytes(trailerOffset, TRAILER_BYTES);
    int dictionaryBytes = trailer.getInt();
    rowCount = trailer.getInt();
    footerChecksum = trailer.getInt();
    file.checkIntact(
        rowCount > 0
            && rowCount <= MAX_ROW_COUNT
            && dictionaryBytes > 0
            && dictionaryBytes <= RowCompressor.MAX_DICTIONARY_BYTES,
        "has an invalid footer length");
    dictionary = file.readBytes(trailerOffset - dictionaryBytes, dictionaryBytes).array();
    totalRowBytes = trailerOffset - dictionaryBytes - (long) rowCount * FOOTER_BYTES_PER_ROW;
  }

  int getRowCount() {
    return rowCount;
  }

  long getTotalRowBytes() {
    return totalRowBytes;
  }

  /** Returns a number that identifies the footer, and all that the constructor has read. */
  long computeFingerprint() {
    byte[] summary =
        ByteBuffer.allocate(Long.BYTES + Integer.BYTES + dictionary.length)
            .putLong(totalRowBytes)
            .putInt(rowCount)
            .put(dictionary)
            .array();
    return (long) footerChecksum << Integer.SIZE
        | Integer.toUnsignedLong(ImmutableFile.computeChecksum(summary, 0, summary.length));
  }

  Footer readFooter() {
    int listBytes = rowCount * FOOTER_BYTES_PER_ROW;
    ByteBuffer bytes =
        file.readCheckedBytes(
            totalRowBytes,
            listBytes + dictionary.length + TRAILER_BYTES,
            "has a footer that does not match its checksum");
    file.checkIntact(
        Arrays.equals(
            bytes.array(),
            listBytes,
            listBytes + dictionary.length,
            dictionary,
            0,
            dictionary.length),
        "has a dictionary that differs between two reads");
    Footer footer = new Footer(new int[rowCount], new int[rowCount + 1]);
    bytes.asIntBuffer().get(footer.hashes).get(footer.offsets, 1, rowCount);
    return footer;
  }

  /** Reads a row with one system call. */
  PointRow readRow(int offset, int rowBytes, int hash) {
    return decodeRow(file.readBytes(offset, rowBytes), 0, rowBytes, hash);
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

  private PointRow decodeRow(ByteBuffer buffer, int offset, int rowBytes, int hash) {
    byte[] bytes = buffer.array();
    file.checkIntact(
        buffer.getInt(offset)
            == ImmutableFile.computeChecksum(bytes, offset + Integer.BYTES, offset + rowBytes),
        "has a row that does not match its checksum");

    int keyLength = buffer.getInt(offset + Integer.BYTES);
    int valueLength = buffer.getInt(offset + 2 * Integer.BYTES);
    byte[] row =
        RowCompressor.decompress(
            dictionary, bytes, offset + ROW_HEADER_BYTES, keyLength + valueLength);
    return new PointRow(hash, row, 0, keyLength, valueLength, /* isStored= */ true);
  }

  /** Reads some of the rows in ordinal order, with few system calls. */
  final class Cursor {
    private final BitSet ordinals;
    private @Nullable Footer footer;
    private ByteBuffer window = ByteBuffer.allocate(0);
    private int windowOffset;
    private int ordinal = -1;
    private int rowBytes;

    Cursor(BitSet ordinals) {
      this.ordinals = (BitSet) ordinals.clone();
    }

    RowSegment getSegment() {
      return RowSegment.this;
    }

    /** Returns the location of the last row read, given the {@code usage} of this segment. */
    RowLocation getLocation(SegmentUsage usage) {
      int hash = requireNonNull(footer).hashes[ordinal];
      return new RowLocation(hash, usage, ordinal, footer.offsets[ordinal], rowBytes);
    }

    /** Returns the next row, or null after the last one. */
    @Nullable PointRow readNextRow() {
      int next = ordinals.nextSetBit(ordinal + 1);
      if (next < 0) {
        return null;
      }
      if (footer == null) {
        footer = readFooter();
      }
      ordinal = next;
      int offset = footer.offsets[ordinal];
      rowBytes = footer.offsets[ordinal + 1] - offset;
      if (offset + rowBytes > windowOffset + window.limit()) {
        windowOffset = offset;
        window =
            file.readBytes(
                offset, Math.clamp(READ_AHEAD_BYTES, rowBytes, footer.offsets[rowCount] - offset));
      }
      return decodeRow(window, offset - windowOffset, rowBytes, footer.hashes[ordinal]);
    }
  }
}
