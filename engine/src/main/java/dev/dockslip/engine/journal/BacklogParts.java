package dev.dockslip.engine.journal;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * The bytes of each table that count toward the backlog quota. They are lower bounds, because rows
 * of format 1 were not counted by table.
 */
public final class BacklogParts {
  private final long[] byteCountsByTag = new long[Byte.MAX_VALUE];

  public long getBytes(Table table) {
    return byteCountsByTag[table.getPrefix()[0]];
  }

  void addBytes(byte[] rowKey, long byteCount) {
    byteCountsByTag[rowKey[0]] = Math.max(0, byteCountsByTag[rowKey[0]] + byteCount);
  }

  void readFrom(ByteReader reader) {
    for (int tag; reader.hasRemaining() && (tag = reader.readByte()) != 0; ) {
      byteCountsByTag[tag] = reader.readVarint();
    }
  }

  /** Returns pairs of a tag and a count, followed by tag 0. */
  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    for (int tag = 1; tag < byteCountsByTag.length; tag++) {
      if (byteCountsByTag[tag] != 0) {
        writer.writeByte(tag).writeVarint(byteCountsByTag[tag]);
      }
    }
    return writer.writeByte(0).toByteArray();
  }
}
