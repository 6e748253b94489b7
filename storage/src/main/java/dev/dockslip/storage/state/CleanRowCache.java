package dev.dockslip.storage.state;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Point rows that are already checkpointed, kept so that a leader rarely reads the store.
 *
 * <p>The table of each checkpoint is merged into one long-lived table, a few rows at a time, and is
 * then reused. At its limit, the long-lived table evicts its oldest rows. Those of active keys
 * return with the next checkpoint.
 */
final class CleanRowCache {
  /** Each step merges at most this many rows, whose cache misses overlap. */
  private static final int MERGE_STEP_SLOT_COUNT = 64;

  /** At two to eight slots per row, a merge ends before the next table has as many rows. */
  private static final int PUTS_PER_MERGE_STEP = 8;

  private @Nullable PointRowTable mergedTable;

  /** Newer than {@link #mergedTable}, into which its slots below {@link #mergeIndex} are copied. */
  private @Nullable PointRowTable mergingTable;

  private @Nullable PointRowTable spareTable;
  private long maxBytes;
  private int mergeIndex;
  private int putCount;

  /** Sets the size to which merges reduce the long-lived table. */
  void setMaxBytes(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /**
   * Takes the rows of a checkpoint. The previous merge must have ended in {@link #takeSpareTable}.
   */
  void addTable(PointRowTable table) {
    if (mergedTable == null) {
      mergedTable = table;
    } else {
      mergedTable.evictOldestRows(maxBytes);
      mergedTable.reserveSlots(table);
      mergingTable = table;
      mergeIndex = 0;
    }
  }

  /**
   * Drops all rows, which the checkpoint of {@code table} has made stale, and reuses that table.
   */
  void invalidate(PointRowTable table) {
    mergedTable = null;
    spareTable = table;
  }

  /** Adds a row of the store, which no newer layer has. */
  void addRow(byte[] key, byte[] value) {
    if (mergedTable == null) {
      mergedTable = new PointRowTable();
    }
    mergedTable.put(key, 0, key.length, value, 0, value.length);
  }

  long getUsedBytes() {
    return mergedTable == null ? 0 : mergedTable.getUsedBytes();
  }

  /** Returns an empty table. */
  PointRowTable takeSpareTable() {
    while (mergingTable != null) {
      mergeRows(mergingTable);
    }
    PointRowTable table = spareTable == null ? new PointRowTable() : spareTable;
    spareTable = null;
    table.clear();
    return table;
  }

  /** Advances the merge in proportion to the writes, so that no single operation stalls. */
  void onRowPut() {
    if (mergingTable != null && ++putCount % PUTS_PER_MERGE_STEP == 0) {
      mergeRows(mergingTable);
    }
  }

  @Nullable PointRowTable getMergingTable() {
    return mergingTable;
  }

  @Nullable PointRowTable getMergedTable() {
    return mergedTable;
  }

  private void mergeRows(PointRowTable source) {
    boolean hasMore =
        source.copySlotsTo(requireNonNull(mergedTable), mergeIndex, MERGE_STEP_SLOT_COUNT);
    mergedTable.evictOldestRows(maxBytes);
    mergeIndex += MERGE_STEP_SLOT_COUNT;
    if (!hasMore) {
      spareTable = source;
      mergingTable = null;
    }
  }
}
