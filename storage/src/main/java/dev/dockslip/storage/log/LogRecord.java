package dev.dockslip.storage.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.raft.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * One write to the log. Integers are big-endian, and fields that a kind does not use are zero.
 *
 * <pre>
 * 0          4                8      9            10          14      22     30
 * | checksum | payload length | kind | entry type | partition | index | term | payload
 * </pre>
 *
 * The checksum is the CRC32C of the rest of the record.
 */
final class LogRecord {
  static final int HEADER_BYTES = 30;

  /** The address of a record that is not yet written. */
  static final long NO_ADDRESS = -1;

  private static final int LENGTH_OFFSET = 4;
  private static final int KIND_OFFSET = 8;
  private static final int TYPE_OFFSET = 9;
  private static final int PARTITION_OFFSET = 10;
  private static final int INDEX_OFFSET = 14;
  private static final int TERM_OFFSET = 22;
  private static final byte[] NO_PAYLOAD = {};
  private static final Kind[] KINDS = Kind.values();
  private static final Entry.Type[] TYPES = Entry.Type.values();

  /** The effect of a record. The ordinal is stored, so new kinds go last. */
  enum Kind {
    /** Discards the partition's entries from this index on, and adds this entry. */
    APPEND,
    /** Repeats a retained entry, so that its old segment can be recycled. Discards nothing. */
    RELOCATE,
    /** Discards all of the partition's entries, and sets its base index and term. */
    RESET,
    /** Discards the partition's entries up to this index, and sets its base index and term. */
    BASE,
    /** Sets a named value. The payload is a 4-byte name length, the UTF-8 name and the value. */
    METADATA,
    /** Sets the store's condition to {@code INTACT}. */
    INTACT
  }

  final Kind kind;
  final int partition;
  final Entry entry;

  /** The store's position once this record is durable. */
  long position;

  /** The number of log bytes before this record, counted from the creation of the log. */
  long address = NO_ADDRESS;

  LogRecord(Kind kind, int partition, Entry entry) {
    this.kind = kind;
    this.partition = partition;
    this.entry = entry;
  }

  /** Creates a record without a payload. */
  static LogRecord createMarker(Kind kind, int partition, long index, long term) {
    return new LogRecord(kind, partition, new Entry(index, term, Entry.Type.NO_OP, NO_PAYLOAD));
  }

  static LogRecord createMetadata(String name, byte[] value) {
    byte[] nameBytes = name.getBytes(UTF_8);
    ByteBuffer payload = ByteBuffer.allocate(Integer.BYTES + nameBytes.length + value.length);
    payload.putInt(nameBytes.length).put(nameBytes).put(value);
    return new LogRecord(Kind.METADATA, 0, new Entry(0, 0, Entry.Type.NO_OP, payload.array()));
  }

  String getMetadataName() {
    return new String(entry.payload(), Integer.BYTES, getMetadataNameLength(), UTF_8);
  }

  byte[] getMetadataValue() {
    byte[] payload = entry.payload();
    return Arrays.copyOfRange(payload, Integer.BYTES + getMetadataNameLength(), payload.length);
  }

  private int getMetadataNameLength() {
    return ByteBuffer.wrap(entry.payload()).getInt();
  }

  int getEncodedBytes() {
    return HEADER_BYTES + entry.payload().length;
  }

  /** Writes this record at the position of {@code buffer}, and returns its checksum. */
  int encode(ByteBuffer buffer) {
    int start = buffer.position();
    buffer.putInt(0).putInt(entry.payload().length);
    buffer.put((byte) kind.ordinal()).put((byte) entry.type().ordinal());
    buffer.putInt(partition).putLong(entry.index()).putLong(entry.term()).put(entry.payload());
    int checksum = Blocks.computeChecksum(buffer, start + LENGTH_OFFSET, buffer.position());
    buffer.putInt(start, checksum);
    return checksum;
  }

  /** Returns whether a whole, undamaged record starts at {@code start} and ends by {@code end}. */
  static boolean isValid(ByteBuffer buffer, int start, int end) {
    if (end - start < HEADER_BYTES) {
      return false;
    }
    int length = buffer.getInt(start + LENGTH_OFFSET);
    return length >= 0
        && length <= end - start - HEADER_BYTES
        && Byte.toUnsignedInt(buffer.get(start + KIND_OFFSET)) < KINDS.length
        && Byte.toUnsignedInt(buffer.get(start + TYPE_OFFSET)) < TYPES.length
        && readChecksum(buffer, start)
            == Blocks.computeChecksum(buffer, start + LENGTH_OFFSET, start + HEADER_BYTES + length);
  }

  static int readChecksum(ByteBuffer buffer, int start) {
    return buffer.getInt(start);
  }

  static int readEncodedBytes(ByteBuffer buffer, int start) {
    return HEADER_BYTES + buffer.getInt(start + LENGTH_OFFSET);
  }

  static Kind readKind(ByteBuffer buffer, int start) {
    return KINDS[buffer.get(start + KIND_OFFSET)];
  }

  static Entry.Type readType(ByteBuffer buffer, int start) {
    return TYPES[buffer.get(start + TYPE_OFFSET)];
  }

  static int readPartition(ByteBuffer buffer, int start) {
    return buffer.getInt(start + PARTITION_OFFSET);
  }

  static long readIndex(ByteBuffer buffer, int start) {
    return buffer.getLong(start + INDEX_OFFSET);
  }

  static long readTerm(ByteBuffer buffer, int start) {
    return buffer.getLong(start + TERM_OFFSET);
  }

  /** Decodes the valid record at {@code start}, which was written at {@code address}. */
  static LogRecord decode(ByteBuffer buffer, int start, long address) {
    byte[] payload = new byte[buffer.getInt(start + LENGTH_OFFSET)];
    buffer.get(start + HEADER_BYTES, payload);
    Entry entry =
        new Entry(
            readIndex(buffer, start), readTerm(buffer, start), readType(buffer, start), payload);
    LogRecord record = new LogRecord(readKind(buffer, start), readPartition(buffer, start), entry);
    record.address = address;
    return record;
  }
}
