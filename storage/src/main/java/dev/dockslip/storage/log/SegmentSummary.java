package dev.dockslip.storage.log;

import dev.dockslip.raft.Entry;
import dev.dockslip.storage.disk.Disk;
import dev.dockslip.storage.disk.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records of one segment without their commands. A start reads this instead of a complete
 * segment, unless a program has changed or copied the segment's file since. The summary is derived
 * data: it is not synced, and one that is missing or damaged only prolongs the start.
 *
 * <pre>
 * file   = checksum:int  length:int  version:int  startAddress:long  endAddress:long
 *          inode:long  changeTime:long  position:long  record*
 * record = address:long  {@link LogRecord}, without the payload if that is a command
 * </pre>
 */
final class SegmentSummary {
  /** A shorter segment takes about as long to read as a file of its own. */
  static final int MIN_SEGMENT_BYTES = 4 << 20;

  static final String FILE_PREFIX = "summary-";

  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentSummary.class);
  private static final int VERSION = 1;
  private static final int DESCRIPTION_OFFSET = 2 * Integer.BYTES;
  private static final int POSITION_OFFSET = DESCRIPTION_OFFSET + Integer.BYTES + 4 * Long.BYTES;
  private static final int HEADER_BYTES = POSITION_OFFSET + Long.BYTES;

  /** Receives a record whose header starts at {@code start} of {@code buffer}. */
  interface RecordVisitor {
    void visitRecord(ByteBuffer buffer, int start, long address);
  }

  /** The file's contents, up to the buffer's position. */
  private ByteBuffer contents;

  SegmentSummary() {
    this(ByteBuffer.allocate(HEADER_BYTES).position(HEADER_BYTES));
  }

  private SegmentSummary(ByteBuffer contents) {
    this.contents = contents;
  }

  static String formatName(SegmentFile file) {
    return FILE_PREFIX + file.number();
  }

  /** Reads the existing summary file of {@code segment}. Returns null unless it is still valid. */
  static @Nullable SegmentSummary readFile(Disk disk, Segment segment, long endAddress)
      throws IOException {
    ByteBuffer contents;
    try (Arena arena = Arena.ofConfined();
        DiskFile file = disk.openFile(formatName(segment.file))) {
      int fileBytes = (int) Math.min(file.getSize(), Integer.MAX_VALUE / 2);
      ByteBuffer buffer = Blocks.allocateBuffer(arena, fileBytes, disk.getBlockBytes());
      file.read(0, buffer);
      contents = ByteBuffer.allocate(buffer.flip().limit()).put(buffer);
    }
    int length = contents.limit() < HEADER_BYTES ? 0 : contents.getInt(Integer.BYTES);
    boolean isValid =
        length >= HEADER_BYTES
            && length <= contents.limit()
            && contents.getInt(0) == Blocks.computeChecksum(contents, Integer.BYTES, length)
            && contents
                .slice(DESCRIPTION_OFFSET, POSITION_OFFSET - DESCRIPTION_OFFSET)
                .equals(describeSegment(disk, segment, endAddress));
    return isValid ? new SegmentSummary(contents.position(length)) : null;
  }

  /** Deletes the summary of {@code file}, if it has one. */
  static void deleteFile(Disk disk, SegmentFile file) throws IOException {
    if (disk.listFiles().contains(formatName(file))) {
      disk.deleteFile(formatName(file));
      disk.syncDirectory();
    }
  }

  /** Adds the records of the valid batch that {@code batch} starts with. */
  void addBatch(ByteBuffer batch, BatchHeader header) {
    for (int start = BatchHeader.BYTES;
        start < header.batchBytes();
        start += LogRecord.readEncodedBytes(batch, start)) {
      int byteCount = getSummaryBytes(batch, start);
      if (contents.remaining() < Long.BYTES + byteCount) {
        int capacity = 2 * contents.position() + Long.BYTES + byteCount;
        contents = ByteBuffer.allocate(capacity).put(contents.flip());
      }
      contents.putLong(header.address() + start).put(batch.slice(start, byteCount));
    }
    contents.putLong(POSITION_OFFSET, Math.max(getPosition(), header.position()));
  }

  /** Returns the highest position of the segment's batches. */
  long getPosition() {
    return contents.getLong(POSITION_OFFSET);
  }

  void visitRecords(RecordVisitor visitor) {
    for (int offset = HEADER_BYTES; offset < contents.position(); ) {
      int start = offset + Long.BYTES;
      visitor.visitRecord(contents, start, contents.getLong(offset));
      offset = start + getSummaryBytes(contents, start);
    }
  }

  /** Writes this summary of the complete and durable {@code segment}, and only logs a failure. */
  void writeFile(Disk disk, Segment segment) {
    int length = contents.position();
    try (Arena arena = Arena.ofConfined();
        DiskFile file = disk.openFile(formatName(segment.file))) {
      ByteBuffer description = describeSegment(disk, segment, segment.endAddress);
      contents.putInt(Integer.BYTES, length);
      contents.put(DESCRIPTION_OFFSET, description, 0, description.limit());
      contents.putInt(0, Blocks.computeChecksum(contents, Integer.BYTES, length));
      ByteBuffer buffer = Blocks.allocateBuffer(arena, length, disk.getBlockBytes());
      file.write(0, buffer.put(0, contents, 0, length));
    } catch (IOException | UncheckedIOException failure) {
      LOGGER.debug("Cannot write the summary of {}", segment.file.getName(), failure);
    }
  }

  private static ByteBuffer describeSegment(Disk disk, Segment segment, long endAddress)
      throws IOException {
    Disk.FileIdentity identity = disk.getIdentity(segment.file.getName());
    return ByteBuffer.allocate(POSITION_OFFSET - DESCRIPTION_OFFSET)
        .putInt(VERSION)
        .putLong(segment.startAddress)
        .putLong(endAddress)
        .putLong(identity.inode())
        .putLong(identity.changeTimeNanos())
        .flip();
  }

  private static int getSummaryBytes(ByteBuffer buffer, int start) {
    return LogRecord.readType(buffer, start) == Entry.Type.COMMAND
        ? LogRecord.HEADER_BYTES
        : LogRecord.readEncodedBytes(buffer, start);
  }
}
