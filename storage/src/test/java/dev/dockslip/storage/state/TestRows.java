package dev.dockslip.storage.state;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Rows as strings of one character per byte, whose natural order is the order of row keys. */
final class TestRows {
  /** The prefix of point row keys. */
  static final String POINT = "\0";

  private TestRows() {}

  static byte[] toBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String toText(byte[] bytes) {
    return bytes == null ? null : new String(bytes, ISO_8859_1);
  }

  static String getValue(RowReader reader, String key) {
    return toText(reader.get(toBytes(key)));
  }

  static List<Map.Entry<String, String>> scanRows(
      RowReader reader, String prefix, String startKey, int maxRowCount) {
    List<Map.Entry<String, String>> rows = new ArrayList<>();
    reader.scan(
        toBytes(prefix),
        toBytes(startKey),
        (key, value) -> {
          rows.add(Map.entry(toText(key), toText(value)));
          return rows.size() < maxRowCount;
        });
    return rows;
  }

  static Map<String, String> readAllRows(PartitionStore store) {
    Map<String, String> rows = new LinkedHashMap<>();
    listPointKeys(new RowCache(store), 50_000).forEach(key -> rows.put(key, getValue(store, key)));
    assertThat(store.listPointKeys(0, Integer.MAX_VALUE).size())
        .as("stored point rows, including duplicates of a key")
        .isEqualTo(rows.size());
    scanRows(store, "", "", Integer.MAX_VALUE)
        .forEach(row -> rows.put(row.getKey(), row.getValue()));
    return rows;
  }

  static List<String> listPointKeys(RowCache cache, int pageSize) {
    List<String> keys = new ArrayList<>();
    long position = 0;
    do {
      PointKeyPage page = cache.listPointKeys(position, pageSize);
      page.keys().forEach(key -> keys.add(toText(key)));
      position = page.nextPosition();
    } while (position != 0);
    return keys;
  }

  static void writeRows(PartitionStore store, long index, Map<String, String> rows) {
    RowCache cache = new RowCache(store);
    rows.forEach((key, value) -> cache.put(toBytes(key), toBytes(value)));
    store.writeCheckpoint(new Checkpoint(index, 1), cache.freezeChanges());
  }

  static List<byte[]> readChunks(SnapshotReader reader, int maxBytes) {
    List<byte[]> chunks = new ArrayList<>();
    for (byte[] chunk; (chunk = reader.readChunk(maxBytes)) != null; ) {
      chunks.add(chunk);
    }
    return chunks;
  }

  /** Returns a snapshot of {@code rows} at term 1, with one row per chunk. */
  static List<byte[]> createChunks(long index, Map<String, String> rows) {
    PartitionStore source = new InMemoryStateStore().openPartition(0);
    writeRows(source, index, rows);
    return readChunks(source.openSnapshot(), 1);
  }

  static PartitionStore installRows(
      StateStore store, int partition, long index, Map<String, String> rows) {
    try (SnapshotWriter writer = store.createSnapshotWriter(partition)) {
      createChunks(index, rows).forEach(writer::writeChunk);
      return writer.install(new Checkpoint(index, 1));
    }
  }
}
