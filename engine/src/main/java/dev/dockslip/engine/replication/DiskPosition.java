package dev.dockslip.engine.replication;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * A durable position of a node's log store, within one boot (one run of the process).
 *
 * @param bootNumber counts the boots that the store has seen, and passes those that it lost
 * @param bootId random, because a rolled-back store repeats boot numbers
 */
record DiskPosition(long bootNumber, long bootId, long position) {
  static final DiskPosition UNKNOWN = new DiskPosition(0, 0, 0);

  static DiskPosition read(ByteReader reader) {
    return new DiskPosition(reader.readVarint(), reader.readLong(), reader.readVarint());
  }

  void write(ByteWriter writer) {
    writer.writeVarint(bootNumber).writeLong(bootId).writeVarint(position);
  }

  DiskPosition withPosition(long newPosition) {
    return new DiskPosition(bootNumber, bootId, newPosition);
  }
}
