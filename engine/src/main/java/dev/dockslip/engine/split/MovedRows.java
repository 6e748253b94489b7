package dev.dockslip.engine.split;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.call.CallTable;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowChange;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.storage.state.RowCache;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a parent still stores for the keys of its children. They are hidden from its scans,
 * and deleted a page per commit.
 */
final class MovedRows {
  private final Journal journal;
  private final RowCache rows;
  private final long lastOwnHash;
  private final RowPager pager;
  private boolean isPageUncommitted;

  MovedRows(Journal journal, RowCache rows, long lastOwnHash, int pageRowCount) {
    this.journal = journal;
    this.rows = rows;
    this.lastOwnHash = lastOwnHash;
    pager = new RowPager(rows, pageRowCount);
    journal.setRowFilter((key, value) -> !isMoved(key, value));
  }

  boolean canDeletePage() {
    return !isPageUncommitted;
  }

  /** Returns whether no moved row is left. */
  boolean deletePage() {
    List<RowChange> page = new ArrayList<>();
    pager.visitPage(
        key -> isMoved(key, null),
        (key, value) ->
            !isMoved(key, value) || page.add(new RowChange(key, value, /* isPrefix= */ false)));
    page.forEach(row -> deleteRow(row.key(), requireNonNull(row.value())));
    isPageUncommitted = true;
    journal.afterCommit(() -> isPageUncommitted = false);
    if (pager.isDone()) {
      journal.setRowFilter(null);
    }
    return pager.isDone();
  }

  private boolean isMoved(byte[] key, byte @Nullable [] value) {
    return RowOwners.findOwnerHash(key, value, rows) > lastOwnHash;
  }

  private void deleteRow(byte[] key, byte[] value) {
    KeyRow row = RowOwners.decodeMainRow(key, value);
    if (row != null) {
      // A leader of an earlier release may have deleted inbox rows without discounting them.
      journal.countBacklog(Table.INBOX.getPrefix(), row.excessInboxBytes - row.inboxBytes);
    } else if (Table.PAUSED_KEY.hasRow(key)) {
      journal.getHeader().pausedKeyCount--;
    } else if (Table.INBOX.hasRow(key)) {
      discountInboxItem(KeyId.readFrom(Table.readFields(key)), key.length + value.length);
    } else if (RowOwners.isBacklogRow(key)) {
      journal.countBacklog(key, -RowOwners.measureBacklog(key, value));
    }
    if (Table.CALL.hasRow(key)) {
      journal.delete(CallTable.createMarkerKey(key));
    }
    journal.delete(key);
  }

  /** Only the main row tells how much of an inbox counts, so it follows each deletion. */
  private void discountInboxItem(KeyId keyId, int byteCount) {
    byte[] rowKey = keyId.getRowKey();
    KeyRow row = requireNonNull(RowOwners.decodeMainRow(rowKey, journal.getExisting(rowKey)));
    journal.countBacklog(Table.INBOX.getPrefix(), -row.removeInboxBytes(byteCount));
    journal.patch(rowKey, row.stored, row.encodeWithStoredData(), Integer.MAX_VALUE);
  }
}
