package dev.dockslip.archive;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * What precedes the entries of a {@link Segment}.
 *
 * @param previous the entry before the first one, by which a reader verifies that segments connect
 * @param startSummary the partition's summary at {@code previous}
 * @param completeTimeMillis the segment and its predecessors have all entries committed before then
 * @param endOffset the replay cost of the stream up to the segment's end, in bytes
 */
public record SegmentHeader(
    ArchivedEntry previous,
    PartitionSummary startSummary,
    long completeTimeMillis,
    long endOffset) {
  static SegmentHeader readFrom(ByteReader reader) {
    long index = reader.readVarint();
    long term = reader.readVarint();
    int checksum = reader.readInt();
    PartitionSummary summary = PartitionSummary.readFrom(reader);
    return new SegmentHeader(
        new ArchivedEntry(index, term, checksum, summary.getTimeMillis()),
        summary,
        reader.readVarint(),
        reader.readVarint());
  }

  void writeTo(ByteWriter writer) {
    writer.writeVarint(previous.index()).writeVarint(previous.term()).writeInt(previous.checksum());
    startSummary.writeTo(writer);
    writer.writeVarint(completeTimeMillis).writeVarint(endOffset);
  }
}
