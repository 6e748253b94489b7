package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** A table with a count for each of a few keys, all in memory. A count of 0 has no row. */
final class StoredCounts {
  private final Journal journal;
  private final Table table;
  private final Map<KeyId, Integer> counts = new LinkedHashMap<>();

  StoredCounts(Journal journal, Table table) {
    this.journal = journal;
    this.table = table;
    byte[] prefix = table.getPrefix();
    journal.scan(
        prefix,
        prefix,
        (key, value) -> {
          counts.put(
              KeyId.readFrom(Table.readFields(key)), new ByteReader(value).readVarintAsInt());
          return true;
        });
  }

  int getCount(KeyId keyId) {
    return counts.isEmpty() ? 0 : counts.getOrDefault(keyId, 0);
  }

  List<KeyId> listKeysWithCount(int count) {
    return counts.keySet().stream().filter(keyId -> getCount(keyId) == count).toList();
  }

  void addToCount(KeyId keyId, int difference) {
    setCount(keyId, getCount(keyId) + difference);
  }

  void setCount(KeyId keyId, int count) {
    if (count == getCount(keyId)) {
      return;
    }
    byte[] rowKey = table.startKey(keyId).toByteArray();
    if (count == 0) {
      counts.remove(keyId);
      journal.delete(rowKey);
    } else {
      counts.put(keyId, count);
      journal.put(rowKey, new ByteWriter().writeVarint(count).toByteArray());
    }
  }
}
