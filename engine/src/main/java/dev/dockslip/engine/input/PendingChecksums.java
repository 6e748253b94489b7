package dev.dockslip.engine.input;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/** The start of a producer's next row in {@link InputChecksumRows}. */
final class PendingChecksums {
  private ByteWriter row = new ByteWriter(0);
  private long lastPosition;

  /** The length of the prefix that the {@link ProducerUpdateLog} has. */
  private int loggedBytes;

  /** Returns the bytes that the checksum takes. */
  int addChecksum(long position, int checksum) {
    int previousSize = row.getSize();
    row.writeVarint(position - lastPosition).writeInt(checksum);
    lastPosition = position;
    return row.getSize() - previousSize;
  }

  int getSize() {
    return row.getSize();
  }

  int getUnloggedBytes() {
    return row.getSize() - loggedBytes;
  }

  long getLastPosition() {
    return lastPosition;
  }

  /** Writes the checksums that were added since the last update. */
  void writeUpdate(ByteWriter writer) {
    writer
        .writeVarint(getUnloggedBytes())
        .writeRaw(row.getBuffer(), loggedBytes, getUnloggedBytes());
    loggedBytes = row.getSize();
  }

  /** Adds the checksums that an earlier leader has passed to {@link #writeUpdate}. */
  void restoreUpdate(byte[] checksums) {
    for (ByteReader reader = new ByteReader(checksums); reader.hasRemaining(); ) {
      addChecksum(lastPosition + reader.readVarint(), reader.readInt());
    }
    loggedBytes = row.getSize();
  }

  /** Returns the row, and starts the next one. An idle producer retains no buffer. */
  byte[] takeRow() {
    byte[] value = row.toByteArray();
    row = new ByteWriter(0);
    lastPosition = 0;
    loggedBytes = 0;
    return value;
  }
}
