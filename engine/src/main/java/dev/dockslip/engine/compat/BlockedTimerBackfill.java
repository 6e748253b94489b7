package dev.dockslip.engine.compat;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.RowDictionary;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;

/** Adds the {@link Table#BLOCKED_TIMER} rows that format 1 lacks, once per partition. */
public final class BlockedTimerBackfill {
  /** Each key may cost a read from the disk. */
  private static final int PAGE_KEY_COUNT = 64;

  private final Journal journal;
  private final TimeIndex blockedTimers;
  private final int pageSize;

  /** Every busy key is in one of these. */
  private final Queue<Table> remainingTables =
      new ArrayDeque<>(List.of(Table.RUNNABLE_KEY, Table.PAUSED_KEY, Table.OPEN_INVOCATION));

  private byte[] nextKey = remainingTables.element().getPrefix();

  public BlockedTimerBackfill(Journal journal, TimeIndex blockedTimers, int maxPageSize) {
    this.journal = journal;
    this.blockedTimers = blockedTimers;
    pageSize = Math.min(maxPageSize, PAGE_KEY_COUNT);
  }

  /** Requires that the header does not have the index yet. */
  public void indexNextPage() {
    List<byte[]> rowKeys = new ArrayList<>();
    journal.scan(
        remainingTables.element().getPrefix(),
        nextKey,
        (key, _) -> rowKeys.add(key) && rowKeys.size() < pageSize);
    for (byte[] rowKey : rowKeys) {
      KeyId keyId = KeyId.readFrom(Table.readFields(rowKey));
      // Due times need no dictionary.
      KeyRow row = new KeyRow(keyId, journal.get(keyId.getRowKey()), journal, RowDictionary.EMPTY);
      blockedTimers.addIfAbsent(
          row.getBlockedDueTime(), keyId.writeTo(new ByteWriter()).toByteArray());
      nextKey = Arrays.copyOf(rowKey, rowKey.length + 1);
    }
    if (rowKeys.size() < pageSize) {
      finishTable();
    }
  }

  private void finishTable() {
    remainingTables.remove();
    if (remainingTables.isEmpty()) {
      // The next entry stores this. Until then, a new leader repeats the scan.
      journal.getHeader().hasBlockedTimerIndex = true;
    } else {
      nextKey = remainingTables.element().getPrefix();
    }
  }
}
