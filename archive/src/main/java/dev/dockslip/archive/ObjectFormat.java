package dev.dockslip.archive;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.zip.CRC32C;

/**
 * The start of every object. It includes the object's own name, so a copy from another cluster,
 * timeline, partition or index is detected.
 *
 * <pre>
 * | magic (4) | version (1) | length of name and body (4) | name | body | CRC32C (4) |
 * </pre>
 */
final class ObjectFormat {
  static final int PREFIX_BYTES = 9;

  private static final int MAGIC = 0x44534152; // "DSAR"
  private static final int VERSION = 1;

  /** Plans have it, since a release without it would restore other rows than its peers. */
  static final int PLAN_VERSION = 2;

  /** The first cluster format whose entries a release with only {@link #VERSION} cannot apply. */
  private static final int PLAN_FORMAT_VERSION = 5;

  private ObjectFormat() {}

  /** Returns the version of a segment of a cluster at {@code formatVersion}. */
  static int getSegmentVersion(int formatVersion) {
    return formatVersion < PLAN_FORMAT_VERSION ? VERSION : PLAN_VERSION;
  }

  /** Returns a writer that holds the encoding, and has room for {@code extraBytes} after it. */
  static ByteWriter encode(String name, ByteWriter body, int extraBytes) {
    return encode(name, VERSION, body, extraBytes);
  }

  static ByteWriter encode(String name, int version, ByteWriter body, int extraBytes) {
    byte[] encodedName = new ByteWriter().writeString(name).toByteArray();
    int length = encodedName.length + body.getSize();
    ByteWriter writer =
        new ByteWriter(PREFIX_BYTES + length + Integer.BYTES + extraBytes)
            .writeInt(MAGIC)
            .writeByte(version)
            .writeInt(length)
            .writeRaw(encodedName)
            .writeRaw(body.getBuffer(), 0, body.getSize());
    return writer.writeInt(computeChecksum(writer.getBuffer(), writer.getSize()));
  }

  /** Returns the size of the encoding whose first {@link #PREFIX_BYTES} are in {@code contents}. */
  static int getEncodedBytes(String name, byte[] contents) throws ArchiveException {
    checkSize(name, contents, PREFIX_BYTES);
    ByteReader reader = new ByteReader(contents);
    if (reader.readInt() != MAGIC) {
      throw ArchiveException.forObject(name, "is not in the format of an archive");
    }
    int version = reader.readByte();
    if (version < VERSION || version > PLAN_VERSION) {
      throw ArchiveException.forObject(
          name,
          "has format version %d; this release reads up to %d".formatted(version, PLAN_VERSION));
    }
    int byteCount = PREFIX_BYTES + reader.readInt() + Integer.BYTES;
    if (byteCount <= PREFIX_BYTES + Integer.BYTES) {
      throw ArchiveException.forObject(name, "is damaged: it states an invalid length");
    }
    return byteCount;
  }

  /** Verifies the encoding at the start of {@code contents}, and returns a reader of its body. */
  static ByteReader decode(String name, byte[] contents) throws ArchiveException {
    int byteCount = getEncodedBytes(name, contents);
    checkSize(name, contents, byteCount);
    int checksumOffset = byteCount - Integer.BYTES;
    if (new ByteReader(contents, checksumOffset, Integer.BYTES).readInt()
        != computeChecksum(contents, checksumOffset)) {
      throw ArchiveException.forObject(name, "is damaged: it does not match its checksum");
    }
    ByteReader reader = new ByteReader(contents, PREFIX_BYTES, checksumOffset - PREFIX_BYTES);
    String storedName = reader.readString();
    if (!storedName.equals(name)) {
      throw ArchiveException.forObject(name, "is foreign: it was written as " + storedName);
    }
    return reader;
  }

  static void checkSize(String name, byte[] contents, long minBytes) throws ArchiveException {
    if (contents.length < minBytes) {
      throw ArchiveException.forObject(
          name,
          "is truncated: it has %d bytes, expected at least %d"
              .formatted(contents.length, minBytes));
    }
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
