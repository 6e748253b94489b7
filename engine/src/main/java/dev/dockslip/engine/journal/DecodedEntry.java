package dev.dockslip.engine.journal;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.storage.state.RowCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** A committed entry of another leader, decompressed so that its rows can be loaded in advance. */
public final class DecodedEntry {
  private static final byte[] DATA_PREFIX = Table.KEY_DATA.getPrefix();

  private final byte[] operations;
  private final List<byte[]> patchedKeys = new ArrayList<>();

  private final List<byte[]> bundleKeys = new ArrayList<>();

  public DecodedEntry(byte[] command) {
    operations = EntryFormat.decompress(command);
    for (EntryCursor cursor = new EntryCursor(operations); cursor.advance(); ) {
      if (cursor.isPatch()) {
        patchedKeys.add(cursor.copyKey());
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

  /** Adds the keys of the point rows that {@link #applyTo} reads to {@code keys}. */
  public void collectReadKeys(List<byte[]> keys) {
    keys.addAll(patchedKeys);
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
            cache.prefetchRows(patchedKeys.subList(patchCount, patchedKeys.size()), key -> key);
          }
          applyPatch(cache, patchedKeys.get(patchCount++), cursor.readValue(), scratch.clear());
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
        ByteBuffer.wrap(before.bytes(), 0, before.getLength()),
        after.bytes(),
        after.getLength());
  }

  private static void storePatchedRow(
      RowCache rows, byte[] key, ByteBuffer before, byte[] after, int length) {
    if (length == 0) {
      rows.delete(key);
    } else if (!before.equals(ByteBuffer.wrap(after, 0, length))) {
      rows.put(key, after, 0, length);
    }
  }

  @SuppressWarnings("ByteBufferBackingArray") // The view wraps a whole array.
  private static void applyPatch(RowCache rows, byte[] key, ByteReader patch, ByteWriter target) {
    int previousHeadLength = patch.readVarintAsInt();
    int headLength = patch.readVarintAsInt();
    // A row without a head may stay as it was, and must then not count as changed.
    boolean isInPlace = headLength > 0 && headLength == previousHeadLength;
    ByteBuffer before = isInPlace ? rows.editPointRow(key) : rows.viewPointRow(key);
    ByteReader source = new ByteReader(before.array(), before.position(), before.remaining());
    source.skip(previousHeadLength);
    if (isInPlace) {
      System.arraycopy(
          patch.getBuffer(), patch.skip(headLength), before.array(), before.position(), headLength);
      Delta.applyInPlace(patch, source);
      if (!patch.hasRemaining()) {
        Delta.checkConsumed(source);
        return;
      }
      target.writeRaw(before.array(), before.position(), source.getOffset() - before.position());
    } else {
      patch.transferTo(target, headLength);
    }
    while (patch.hasRemaining()) {
      Delta.apply(patch, source, target);
    }
    Delta.checkConsumed(source);
    storePatchedRow(rows, key, before, target.getBuffer(), target.getSize());
  }
}
