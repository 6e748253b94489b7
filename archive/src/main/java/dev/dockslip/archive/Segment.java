package dev.dockslip.archive;

import dev.dockslip.archive.store.ObjectStore;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive committed entries of a partition. An empty segment starts a stream, or shows that an
 * idle partition still had no further entry.
 *
 * <pre>
 * segment = ObjectFormat(header  count:varint  payloadLength:varint*)  entry*
 * entry   = term:long  type:byte  payload  checksum:int
 * </pre>
 *
 * <p>The lengths give each entry's offset, and its checksum covers its index. One entry can
 * therefore be read and verified by a ranged read.
 */
public record Segment(SegmentHeader header, List<Entry> entries) {
  /** Bounds an uploader's work on the event loop, and the search for an entry's segment. */
  public static final int MAX_ENTRY_COUNT = 16_384;

  private static final int ENTRY_OVERHEAD_BYTES = Long.BYTES + 1 + Integer.BYTES;

  /** Covers the header of a segment with a few thousand entries. */
  private static final int EXPECTED_HEADER_BYTES = 16 << 10;

  private static final Entry.Type[] ENTRY_TYPES = Entry.Type.values();

  static Segment decode(String name, byte[] contents) throws ArchiveException {
    ByteReader body = ObjectFormat.decode(name, contents);
    SegmentHeader header = SegmentHeader.readFrom(body);
    List<Integer> lengths = body.readList(ByteReader::readVarintAsInt);
    int offset = ObjectFormat.getEncodedBytes(name, contents);
    ObjectFormat.checkSize(
        name,
        contents,
        offset + lengths.stream().mapToLong(length -> length + ENTRY_OVERHEAD_BYTES).sum());
    ByteReader reader = new ByteReader(contents, offset, contents.length - offset);
    List<Entry> entries = new ArrayList<>();
    for (int length : lengths) {
      entries.add(
          readEntry(name, reader, header.getPrevious().index() + entries.size() + 1, length));
    }
    return new Segment(header, entries);
  }

  /** Reads the entry at {@code index} by ranged reads. Returns null if the object is missing. */
  static @Nullable Entry fetchEntry(ObjectStore store, String name, long index) throws IOException {
    byte[] start = store.getRange(name, 0, EXPECTED_HEADER_BYTES);
    if (start == null) {
      return null;
    }
    int offset = ObjectFormat.getEncodedBytes(name, start);
    if (offset > start.length) {
      start = Archive.checkPresent(name, store.getRange(name, 0, offset));
    }
    ByteReader body = ObjectFormat.decode(name, start);
    int position = (int) (index - SegmentHeader.readFrom(body).getPrevious().index() - 1);
    List<Integer> lengths = body.readList(ByteReader::readVarintAsInt);
    for (int length : lengths.subList(0, position)) {
      offset += length + ENTRY_OVERHEAD_BYTES;
    }
    int length = lengths.get(position);
    byte[] contents =
        Archive.checkPresent(name, store.getRange(name, offset, length + ENTRY_OVERHEAD_BYTES));
    if (contents.length < length + ENTRY_OVERHEAD_BYTES) {
      throw ArchiveException.forObject(name, "is truncated: it lacks entry " + index);
    }
    return readEntry(name, new ByteReader(contents), index, length);
  }

  public SegmentRange getRange() {
    long previousIndex = header.getPrevious().index();
    return new SegmentRange(previousIndex, previousIndex + entries.size());
  }

  /** Returns the state before the first entry, and then that after each one. */
  public List<LogPoint> listPoints() {
    List<LogPoint> points = new ArrayList<>();
    points.add(header.start());
    entries.forEach(entry -> points.add(points.getLast().advancePast(List.of(entry))));
    return points;
  }

  public LogPoint computeEndPoint() {
    return header.start().advancePast(entries);
  }

  byte[] encode(String name, int formatVersion) {
    ByteWriter body = new ByteWriter();
    header.writeTo(body);
    body.writeList(entries, (entry, target) -> target.writeVarint(entry.payload().length));
    int entryBytes =
        entries.stream().mapToInt(entry -> entry.payload().length + ENTRY_OVERHEAD_BYTES).sum();
    ByteWriter writer =
        ObjectFormat.encode(name, ObjectFormat.getSegmentVersion(formatVersion), body, entryBytes);
    for (Entry entry : entries) {
      writer
          .writeLong(entry.term())
          .writeEnum(entry.type())
          .writeRaw(entry.payload())
          .writeInt(ArchivedEntry.computeChecksum(entry));
    }
    return writer.toByteArray();
  }

  private static Entry readEntry(String name, ByteReader reader, long index, int length)
      throws ArchiveException {
    long term = reader.readLong();
    int type = reader.readByte();
    int offset = reader.skip(length);
    if (type < ENTRY_TYPES.length) {
      byte[] payload = Arrays.copyOfRange(reader.getBuffer(), offset, offset + length);
      Entry entry = new Entry(index, term, ENTRY_TYPES[type], payload);
      if (reader.readInt() == ArchivedEntry.computeChecksum(entry)) {
        return entry;
      }
    }
    throw ArchiveException.forObject(
        name, "is damaged: entry %d does not match its checksum".formatted(index));
  }
}
