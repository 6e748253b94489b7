package dev.dockslip.storage.log;

import dev.dockslip.storage.log.LogStore.Condition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The list of the log's segments, and what is known to be durable in them. It is written when the
 * log is opened, after each batch's fsync, before the first write to a segment, and before a
 * segment is recycled.
 *
 * <pre>
 * | magic | format version | checksum of both | length | the components below | checksum of all |
 * </pre>
 *
 * The first three fields are the same in every format version. Their own checksum tells an unknown
 * version from a damaged one.
 *
 * @param generation grows with each manifest
 * @param fingerprint the identity of the directory's files, which a copy does not share
 * @param nonce the nonce of every batch from {@code sealedAddress} on
 * @param sealedAddress the address before which every batch is durable, so damage is corruption
 * @param position the store's position at {@code sealedAddress}
 * @param condition the condition to report, as of {@code sealedAddress}
 * @param segments in address order; each ends where the next starts
 */
record Manifest(
    long generation,
    long fingerprint,
    long nonce,
    long sealedAddress,
    long position,
    Condition condition,
    List<SegmentReference> segments) {
  private static final int FIRST_VERSION = 1;

  /**
   * The version that is written. The manifest, batch and record layouts equal those of version 1.
   * It locks out the releases before format 4, which cannot read the entries.
   */
  private static final int FORMAT_VERSION = 3;

  private static final int MAGIC = 0x44_57_41_4c; // "DWAL"
  private static final int VERSION_OFFSET = 4;
  private static final int PREAMBLE_CHECKSUM_OFFSET = 8;
  private static final int LENGTH_OFFSET = 12;
  private static final int FIXED_BYTES = 4 * Integer.BYTES + 5 * Long.BYTES + 1 + Integer.BYTES;
  private static final int SEGMENT_BYTES = 2 * Long.BYTES;

  /** The stored code of a condition is its index in this list. */
  private static final List<Condition> CONDITIONS =
      List.of(Condition.INTACT, Condition.EMPTY, Condition.CORRUPT, Condition.COPIED);

  record SegmentReference(long fileNumber, long startAddress) {}

  /** Returns the manifest that follows this one in the same process. */
  Manifest createSuccessor(
      long sealedAddress, long position, Condition condition, List<SegmentReference> segments) {
    return new Manifest(
        generation + 1, fingerprint, nonce, sealedAddress, position, condition, segments);
  }

  Manifest incrementGeneration() {
    return createSuccessor(sealedAddress, position, condition, segments);
  }

  int getEncodedBytes() {
    return FIXED_BYTES + segments.size() * SEGMENT_BYTES;
  }

  /** Writes this manifest at the start of {@code buffer}. */
  void encode(ByteBuffer buffer) {
    buffer.putInt(MAGIC).putInt(FORMAT_VERSION);
    buffer.putInt(Blocks.computeChecksum(buffer, 0, PREAMBLE_CHECKSUM_OFFSET));
    buffer.putInt(getEncodedBytes()).putLong(generation).putLong(fingerprint).putLong(nonce);
    buffer.putLong(sealedAddress).putLong(position).put((byte) CONDITIONS.indexOf(condition));
    for (SegmentReference segment : segments) {
      buffer.putLong(segment.fileNumber()).putLong(segment.startAddress());
    }
    buffer.putInt(Blocks.computeChecksum(buffer, 0, buffer.position())).rewind();
  }

  /**
   * Returns the manifest at the start of {@code buffer}, or null if it is torn or damaged.
   *
   * @param source names the file in an error message
   * @throws IOException if the manifest has another format version
   */
  static @Nullable Manifest decode(ByteBuffer buffer, String source) throws IOException {
    if (buffer.limit() < FIXED_BYTES
        || buffer.getInt(0) != MAGIC
        || !hasChecksumAt(buffer, PREAMBLE_CHECKSUM_OFFSET)) {
      return null;
    }
    int version = buffer.getInt(VERSION_OFFSET);
    if (version < FIRST_VERSION || version > FORMAT_VERSION) {
      throw new IOException(
          "%s has log format version %d, but this release reads versions up to %d"
              .formatted(source, version, FORMAT_VERSION));
    }
    int length = buffer.position(LENGTH_OFFSET).getInt();
    if (length < FIXED_BYTES
        || length > buffer.limit()
        || !hasChecksumAt(buffer, length - Integer.BYTES)) {
      return null;
    }
    return new Manifest(
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        buffer.getLong(),
        CONDITIONS.get(buffer.get()),
        decodeSegments(buffer, (length - FIXED_BYTES) / SEGMENT_BYTES));
  }

  private static List<SegmentReference> decodeSegments(ByteBuffer buffer, int segmentCount) {
    List<SegmentReference> segments = new ArrayList<>();
    for (int i = 0; i < segmentCount; i++) {
      segments.add(new SegmentReference(buffer.getLong(), buffer.getLong()));
    }
    return segments;
  }

  private static boolean hasChecksumAt(ByteBuffer buffer, int offset) {
    return buffer.getInt(offset) == Blocks.computeChecksum(buffer, 0, offset);
  }
}
