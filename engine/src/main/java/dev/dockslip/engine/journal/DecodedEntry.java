package dev.dockslip.engine.journal;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.storage.state.PointKeyBatch;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.ValueView;
import java.util.ArrayList;
import java.util.List;

/** A committed entry of another leader, decompressed so that its rows can be loaded in advance. */
public final class DecodedEntry {
  private static final byte[] DATA_PREFIX = Table.KEY_DATA.getPrefix();

  private final byte[] operations;
  private final PointKeyBatch patchedKeys;
  private final List<byte[]> bundleKeys = new ArrayList<>();

  public DecodedEntry(byte[] command) {
    operations = EntryFormat.decompress(command);
    patchedKeys = new PointKeyBatch(operations);
    for (EntryCursor cursor = new EntryCursor(operations); cursor.advance(); ) {
      if (cursor.isPatch()) {
        cursor.addKeyTo(patchedKeys);
      } else if (cursor.hasKeyPrefix(DATA_PREFIX)) {
        bundleKeys.add(requireNonNull(PartitionRows.findBundleKey(cursor.copyKey())));
      }
    }
  }

  public int getByteCount() {
    return operations.length;
  }

  public EntryCursor openCursor() {
    return new EntryCursor(operations);
  }

  /**
   * Adds the point rows that {@link #applyTo} reads, and {@code cache} may lack, to {@code keys}.
   */
  public void collectReadKeys(RowCache cache, List<byte[]> keys) {
    cache.collectMissingKeys(patchedKeys, keys);
    keys.addAll(bundleKeys);
  }

  /** Applies the row changes. {@code cache} must reflect exactly the preceding entries. */
  public void applyTo(RowCache cache) {
    PartitionRows rows = new PartitionRows(cache);
    ByteWriter scratch = new ByteWriter();
    int patchCount = 0;
    for (EntryCursor cursor = new EntryCursor(operations); cursor.advance(); ) {
      switch (cursor.getOperation()) {
        case EntryFormat.PATCH -> {
          if (patchCount % RowCache.PREFETCH_BATCH_SIZE == 0) {
            cache.prefetchRows(patchedKeys, patchCount);
          }
          applyPatch(cache, patchCount++, cursor.readValue(), scratch);
        }
        case EntryFormat.PUT -> rows.put(cursor.copyKey(), cursor.copyValue());
        case EntryFormat.INSERT -> cache.insert(cursor.copyKey(), cursor.copyValue());
        case EntryFormat.DELETE -> rows.delete(cursor.copyKey());
        case EntryFormat.DELETE_PREFIX -> rows.deletePrefix(cursor.copyKey());
        case EntryFormat.BEGIN_RECORD, EntryFormat.END_RECORD -> {}
        default ->
            throw new MalformedDataException(
                "unknown log entry operation " + cursor.getOperation());
      }
    }
  }

  /** Stores the result of a patch. A row that it has left as it was needs no checkpoint. */
  static void storePatchedRow(RowCache rows, byte[] key, SectionedRow before, SectionedRow after) {
    storePatchedRow(
        rows,
        key,
        new ValueView(before.bytes(), 0, before.getLength()),
        after.bytes(),
        after.getLength());
  }

  private static void storePatchedRow(
      RowCache rows, byte[] key, ValueView before, byte[] after, int length) {
    if (length == 0) {
      rows.delete(key);
    } else if (!before.hasBytes(after, length)) {
      rows.put(key, after, 0, length);
    }
  }

  private void applyPatch(RowCache rows, int keyIndex, ByteReader patch, ByteWriter scratch) {
    int previousHeadLength = patch.readVarintAsInt();
    int headLength = patch.readVarintAsInt();
    // A row without a head may stay as it was, and must then not count as changed.
    ValueView value =
        headLength == 0
            ? null
            : rows.editPointRow(patchedKeys, keyIndex, headLength - previousHeadLength);
    if (value == null) {
      byte[] key = patchedKeys.copyKey(keyIndex);
      patch.transferTo(scratch.clear(), headLength);
      finishPatch(rows, key, rows.viewPointRow(key), previousHeadLength, patch, scratch);
      return;
    }
    ByteReader source = new ByteReader(value.buffer(), value.offset(), value.length());
    System.arraycopy(
        patch.getBuffer(),
        patch.skip(headLength),
        value.buffer(),
        source.skip(headLength),
        headLength);
    Delta.applyInPlace(patch, source);
    if (patch.hasRemaining()) {
      int patchedLength = source.getOffset() - value.offset();
      scratch.clear().writeRaw(value.buffer(), value.offset(), patchedLength);
      finishPatch(rows, patchedKeys.copyKey(keyIndex), value, patchedLength, patch, scratch);
    } else {
      Delta.checkConsumed(source);
    }
  }

  /**
   * Applies the remaining {@code deltas} to the bytes of {@code before} that follow the first
   * {@code consumedLength}, and stores the result after what {@code target} has already.
   */
  private static void finishPatch(
      RowCache rows,
      byte[] key,
      ValueView before,
      int consumedLength,
      ByteReader deltas,
      ByteWriter target) {
    ByteReader source = new ByteReader(before.buffer(), before.offset(), before.length());
    source.skip(consumedLength);
    while (deltas.hasRemaining()) {
      Delta.apply(deltas, source, target);
    }
    Delta.checkConsumed(source);
    storePatchedRow(rows, key, before, target.getBuffer(), target.getSize());
  }
}
