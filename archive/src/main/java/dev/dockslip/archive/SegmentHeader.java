package dev.dockslip.archive;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * What precedes the entries of a {@link Segment}.
 *
 * @param start the point before the first entry, by which a reader verifies that segments connect
 * @param completeTimeMillis the segment and its predecessors have all entries committed before then
 * @param endOffset the replay cost of the stream up to the segment's end, in bytes
 */
public record SegmentHeader(LogPoint start, long completeTimeMillis, long endOffset) {
  static SegmentHeader readFrom(ByteReader reader) {
    return new SegmentHeader(LogPoint.readFrom(reader), reader.readVarint(), reader.readVarint());
  }

  /** Returns the entry before the first one. */
  public ArchivedEntry getPrevious() {
    return start.entry();
  }

  void writeTo(ByteWriter writer) {
    start.writeTo(writer);
    writer.writeVarint(completeTimeMillis).writeVarint(endOffset);
  }
}
