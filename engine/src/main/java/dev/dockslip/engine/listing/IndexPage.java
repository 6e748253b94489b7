package dev.dockslip.engine.listing;

import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.KeyScan;
import dev.dockslip.storage.state.RowKeys;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of a key type's index.
 *
 * @param nextPosition null if no row follows
 * @param lastHash the highest hash of the scan that the partition owns
 */
record IndexPage(List<KeyIndex.Row> rows, byte @Nullable [] nextPosition, long lastHash) {

  /** Visits up to {@code maxRowCount} rows from {@code position} on. */
  static IndexPage readPage(
      LeaderContext context,
      KeyScan scan,
      KeyFilter.Range range,
      byte[] position,
      int maxRowCount) {
    if (!context.journal().getHeader().hasKeyIndex) {
      throw new RequestException(
          ErrorCode.OVERLOADED,
          "partition %d is still indexing the keys of an earlier data format"
              .formatted(context.partition()));
    }

    long lastHash = Math.min(scan.lastHash(), context.getLastHash());

    byte[] prefix = KeyIndex.createPrefix(scan.keyType(), range.attribute());
    byte[] startKey =
        new ByteWriter()
            .writeRaw(prefix)
            .writeRaw(RowKeys.getGreaterKey(position, range.start()))
            .toByteArray();
    List<KeyIndex.Row> rows = new ArrayList<>();
    // The journal's filter would pass all rows that a split has moved, without a bound.
    context
        .journal()
        .scanUnfiltered(
            prefix,
            startKey,
            (rowKey, _) -> {
              KeyIndex.Row row = KeyIndex.decodeRow(rowKey);
              boolean isPastEnd =
                  scan.isInHashOrder() ? row.hash() > lastHash : !range.contains(row.position());
              return !isPastEnd && rows.add(row) && rows.size() <= maxRowCount;
            });
    byte[] nextPosition = rows.size() > maxRowCount ? rows.removeLast().position() : null;
    rows.removeIf(row -> row.hash() < scan.firstHash() || row.hash() > lastHash);
    return new IndexPage(rows, nextPosition, lastHash);
  }

  List<KeyId> listKeyIds(String keyType) {
    return rows.stream().map(row -> new KeyId(keyType, row.key())).toList();
  }
}
