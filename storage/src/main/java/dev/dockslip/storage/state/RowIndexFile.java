package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * An immutable index of the rows that were live in some segments, sorted by their position in a
 * listing. A look-up reads one page. See journal/row-index-file.md.
 *
 * <pre>
 * file:    | page* | footer |
 * page:    | entry count (4) | entry* | padding | CRC32C (4) |
 * entry:   | key hash (4) | segment index and ordinal (4) | row offset (4) | row size (4) |
 * footer:  | page count (4) | key hash of each page's last entry (4) | segment count (4) |
 *          | segment* | footer length (4) | CRC32C (4) |
 * segment: | number (8) | fingerprint (8) | bitmap length (4) | bitmap of the indexed ordinals |
 * </pre>
 *
 * <p>No checkpoint depends on the file. It is used for a segment only if it has indexed all of the
 * segment's live rows, so it may be missing, or older or newer than the checkpoint.
 */
final class RowIndexFile {
  static final int ENTRY_BYTES = 4 * Integer.BYTES;

  private static final int PAGE_BYTES = 1 << 10;
  private static final int PAGE_ENTRY_COUNT = (PAGE_BYTES - 2 * Integer.BYTES) / ENTRY_BYTES;
  private static final int TRAILER_BYTES = 2 * Integer.BYTES;

  private record IndexedSegment(int index, long fingerprint, BitSet ordinals) {}

  private final ImmutableFile file;
  private final int[] lastHashes;
  private final Map<Long, IndexedSegment> unattachedSegments = new HashMap<>();

  /** Null for the segments whose entries are ignored. */
  private final @Nullable SegmentUsage[] segments;

  /** Reads the footer. No entry is used before {@link #tryAttachSegment} accepts its segment. */
  RowIndexFile(ImmutableFile file) {
    this.file = file;
    long fileBytes = file.getSize();
    int footerBytes = file.readBytes(fileBytes - TRAILER_BYTES, Integer.BYTES).getInt();
    file.checkIntact(
        footerBytes > TRAILER_BYTES
            && footerBytes <= fileBytes
            && (fileBytes - footerBytes) % PAGE_BYTES == 0,
        "has an invalid footer length");
    ByteBuffer footer =
        file.readCheckedBytes(
            fileBytes - footerBytes, footerBytes, "has a footer that does not match its checksum");
    lastHashes = new int[footer.getInt()];
    Arrays.setAll(lastHashes, _ -> footer.getInt());
    segments = new SegmentUsage[footer.getInt()];
    for (int index = 0; index < segments.length; index++) {
      long number = footer.getLong();
      long fingerprint = footer.getLong();
      byte[] bitmap = new byte[footer.getInt()];
      footer.get(bitmap);
      unattachedSegments.put(
          number, new IndexedSegment(index, fingerprint, BitSet.valueOf(bitmap)));
    }
  }

  /** Returns whether the file indexes all live rows of {@code usage}, and if so, starts to. */
  boolean tryAttachSegment(SegmentUsage usage) {
    IndexedSegment indexed = unattachedSegments.remove(usage.segment.number);
    if (indexed == null || indexed.fingerprint != usage.segment.computeFingerprint()) {
      return false;
    }
    BitSet unindexedRows = (BitSet) usage.liveRows.clone();
    unindexedRows.andNot(indexed.ordinals);
    segments[indexed.index] = unindexedRows.isEmpty() ? usage : null;
    return unindexedRows.isEmpty();
  }

  /** Frees what only {@link #tryAttachSegment} needs. */
  void finishAttaching() {
    unattachedSegments.clear();
  }

  /** Returns a lower bound on the number of entries, live or not. */
  long getMinEntryCount() {
    return (lastHashes.length - 1L) * PAGE_ENTRY_COUNT;
  }

  /** Returns a cursor over the live rows from {@code firstPosition} to {@code lastPosition}. */
  Cursor openCursor(long firstPosition, long lastPosition) {
    return new Cursor(firstPosition, lastPosition);
  }

  /** Reads live rows in the order of their positions. */
  final class Cursor {
    private final long firstPosition;
    private final long lastPosition;
    private int nextPageIndex;
    private ByteBuffer page = ByteBuffer.allocate(0);

    private Cursor(long firstPosition, long lastPosition) {
      this.firstPosition = firstPosition;
      this.lastPosition = lastPosition;
      for (int endIndex = lastHashes.length; nextPageIndex < endIndex; ) {
        int middle = (nextPageIndex + endIndex) >>> 1;
        if (HashSlots.getPosition(lastHashes[middle]) < firstPosition) {
          nextPageIndex = middle + 1;
        } else {
          endIndex = middle;
        }
      }
    }

    /** Returns the next row, or null after the last one. */
    @Nullable RowLocation readNextLocation() {
      while (page.hasRemaining() || readNextPage()) {
        int hash = page.getInt();
        long position = HashSlots.getPosition(hash);
        if (position < firstPosition) {
          page.position(page.position() + ENTRY_BYTES - Integer.BYTES);
          continue;
        }
        int reference = page.getInt();
        int offset = page.getInt();
        int rowBytes = page.getInt();
        if (position > lastPosition) {
          return null;
        }
        SegmentUsage usage = segments[reference >>> RowSegment.ORDINAL_BITS];
        int ordinal = reference & (RowSegment.MAX_ROW_COUNT - 1);
        if (usage != null && usage.liveRows.get(ordinal)) {
          return new RowLocation(hash, usage, ordinal, offset, rowBytes);
        }
      }
      return null;
    }

    private boolean readNextPage() {
      if (nextPageIndex == lastHashes.length) {
        return false;
      }
      page =
          file.readCheckedBytes(
              (long) nextPageIndex * PAGE_BYTES,
              PAGE_BYTES,
              "has a page that does not match its checksum");
      page.limit(Integer.BYTES + page.getInt() * ENTRY_BYTES);
      file.checkIntact(
          page.hasRemaining()
              && page.getInt(page.limit() - ENTRY_BYTES) == lastHashes[nextPageIndex++],
          "has a page that does not match its footer");
      return true;
    }
  }

  /** Writes a file for all live rows of some segments. */
  static final class Writer implements AutoCloseable {
    private final FileAppender file;
    private final List<SegmentUsage> segments;
    private final Map<SegmentUsage, Integer> segmentIndexes = new HashMap<>();
    private final IntStream.Builder lastHashes = IntStream.builder();
    private final List<RowLocation> pageRows = new ArrayList<>();

    Writer(Path path, List<SegmentUsage> segments) {
      file = new FileAppender(path);
      this.segments = segments;
      segments.forEach(usage -> segmentIndexes.put(usage, segmentIndexes.size()));
    }

    /** Adds a row whose position is not below that of the previous one. */
    void addRow(RowLocation location) {
      pageRows.add(location);
      if (pageRows.size() == PAGE_ENTRY_COUNT) {
        writePage();
      }
    }

    /** Completes and syncs the file. */
    void finish() {
      if (!pageRows.isEmpty()) {
        writePage();
      }
      int[] hashes = lastHashes.build().toArray();
      List<byte[]> bitmaps = segments.stream().map(usage -> usage.liveRows.toByteArray()).toList();
      int footerBytes =
          (hashes.length + 2) * Integer.BYTES
              + bitmaps.stream()
                  .mapToInt(bits -> 2 * Long.BYTES + Integer.BYTES + bits.length)
                  .sum()
              + TRAILER_BYTES;
      ByteBuffer buffer = file.reserveBytes(footerBytes);
      int offset = buffer.position();
      buffer.putInt(hashes.length);
      IntStream.of(hashes).forEachOrdered(buffer::putInt);
      buffer.putInt(segments.size());
      for (int index = 0; index < segments.size(); index++) {
        RowSegment segment = segments.get(index).segment;
        buffer.putLong(segment.number).putLong(segment.computeFingerprint());
        buffer.putInt(bitmaps.get(index).length).put(bitmaps.get(index));
      }
      buffer.putInt(footerBytes).putInt(file.computeChecksumFrom(offset));
      file.sync();
    }

    @Override
    public void close() {
      file.close();
    }

    private void writePage() {
      ByteBuffer buffer = file.reserveBytes(PAGE_BYTES);
      int offset = buffer.position();
      buffer.putInt(pageRows.size());
      for (RowLocation row : pageRows) {
        int segmentIndex = requireNonNull(segmentIndexes.get(row.usage()));
        buffer.putInt(row.hash()).putInt((segmentIndex << RowSegment.ORDINAL_BITS) | row.ordinal());
        buffer.putInt(row.offset()).putInt(row.rowBytes());
      }
      buffer.put(new byte[offset + PAGE_BYTES - Integer.BYTES - buffer.position()]);
      buffer.putInt(file.computeChecksumFrom(offset));
      lastHashes.add(pageRows.getLast().hash());
      pageRows.clear();
    }
  }
}
