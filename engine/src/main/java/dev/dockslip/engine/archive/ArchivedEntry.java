package dev.dockslip.engine.archive;

import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.raft.Entry;
import java.util.zip.CRC32C;

/**
 * Identifies an entry of the archive.
 *
 * @param checksum {@link #UNKNOWN_CHECKSUM} if the archive has only a checkpoint at this entry
 * @param timeMillis the partition's time at this entry, or 0 before its first command
 */
public record ArchivedEntry(long index, long term, int checksum, long timeMillis) {
  public static final int UNKNOWN_CHECKSUM = 0;

  /** Returns the CRC32C of the index, term, type and payload of {@code entry}. */
  public static int computeChecksum(Entry entry) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        new ByteWriter()
            .writeLong(entry.index())
            .writeLong(entry.term())
            .writeEnum(entry.type())
            .toByteArray());
    checksum.update(entry.payload());
    return (int) checksum.getValue();
  }

  public boolean matches(Entry entry) {
    return entry.index() == index
        && entry.term() == term
        && (checksum == UNKNOWN_CHECKSUM || checksum == computeChecksum(entry));
  }

  /** Returns whether both can be the same entry. */
  public boolean matches(ArchivedEntry other) {
    return other.index == index
        && other.term == term
        && (checksum == UNKNOWN_CHECKSUM
            || other.checksum == UNKNOWN_CHECKSUM
            || checksum == other.checksum);
  }
}
