package dev.dockslip.engine.message;

import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link Table#MESSAGE_ORIGINS} row: the messages that one log entry has admitted from an outbox.
 * Each replaces its predecessor, which stays in the log.
 *
 * @param estimatedIndex a lower bound on the record index of that entry
 * @param previousIndex that of the predecessor, or 0
 */
record OriginList(long estimatedIndex, long previousIndex, List<Item> items) {
  /** An upper bound on the encoding of an item. */
  static final int MAX_ITEM_BYTES = 18;

  record Item(long position, long origin) {}

  static byte[] createRowKey(long outboxId) {
    return Table.MESSAGE_ORIGINS.startKey().writeLong(outboxId).toByteArray();
  }

  static OriginList decode(byte[] value) {
    ByteReader reader = new ByteReader(value);
    OriginList list = new OriginList(reader.readVarint(), reader.readVarint(), new ArrayList<>());
    for (long position = 0; reader.hasRemaining(); ) {
      position += reader.readVarint();
      list.items.add(new Item(position, reader.readLong()));
    }
    return list;
  }

  ByteWriter writeTo(ByteWriter writer) {
    writer.writeVarint(estimatedIndex).writeVarint(previousIndex);
    long position = 0;
    for (Item item : items) {
      writer.writeVarint(item.position - position).writeLong(item.origin);
      position = item.position;
    }
    return writer;
  }
}
