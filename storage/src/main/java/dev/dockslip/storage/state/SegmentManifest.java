package dev.dockslip.storage.state;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The ordinals of the live rows, by segment number: all that a partition has, or those that one
 * checkpoint changes. RocksDB stores one row for each segment, after the checkpoint row and before
 * the ordered rows, so that one atomic write commits all three.
 */
record SegmentManifest(SortedMap<Long, BitSet> liveRows) {
  SegmentManifest() {
    this(new TreeMap<>());
  }

  static SegmentManifest readFrom(RowScanner rows) {
    SegmentManifest manifest = new SegmentManifest();
    rows.scan(
        RowKeys.CHECKPOINT_KEY,
        createKey(0),
        (key, value) -> {
          manifest.liveRows.put(ByteBuffer.wrap(key).getLong(1), BitSet.valueOf(value));
          return true;
        });
    return manifest;
  }

  /** Writes the manifest's rows. That of a segment without live rows is deleted. */
  void writeTo(RowSink sink) {
    liveRows.forEach(
        (number, ordinals) -> {
          if (ordinals.isEmpty()) {
            sink.deleteRow(createKey(number));
          } else {
            sink.putRow(
                ByteBuffer.wrap(createKey(number)), ByteBuffer.wrap(ordinals.toByteArray()));
          }
        });
  }

  private static byte[] createKey(long number) {
    return ByteBuffer.allocate(1 + Long.BYTES).put(RowKeys.CHECKPOINT_KEY).putLong(number).array();
  }
}
