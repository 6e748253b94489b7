package dev.dockslip.engine.key;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** Deletes a key from a partition that has no {@link KeyStore}, because it does not serve yet. */
public final class KeyDeletion {
  private static final List<Table> BUSY_KEY_TABLES =
      List.of(
          Table.RUNNABLE_KEY, Table.PAUSED_KEY, Table.UNFINISHED_RUN_COUNT, Table.VIOLATION_COUNT);

  private KeyDeletion() {}

  /**
   * Deletes the stored {@code row} with its data, timers and index rows. The caller has removed the
   * key's inputs and calls with {@link Journal#removeBacklog}.
   */
  public static void deleteKey(Journal journal, KeyRow row) {
    byte[] encodedId = row.id.writeTo(new ByteWriter()).toByteArray();
    if (row.hintTime != 0) {
      new TimeIndex(journal, Table.TIMER_HINT).remove(row.hintTime, encodedId);
    }
    new TimeIndex(journal, Table.BLOCKED_TIMER).remove(row.storedBlockedDueTime, encodedId);
    if (row.isBusy()) {
      BUSY_KEY_TABLES.forEach(table -> journal.delete(table.startKey(row.id).toByteArray()));
      journal.getHeader().pausedKeyCount -= row.isPaused() ? 1 : 0;
      // The excess of an inbox has never counted toward the backlog.
      journal.countBacklog(Table.INBOX.getPrefix(), row.excessInboxBytes);
    }

    row.hasOpenInvocation = false;
    row.inboxHead = row.inboxTail;
    row.isPausedUntilCommand = false;
    row.expiredCallCount = 0;
    row.data.clear();
    row.clearJournal();
    KeyIndex.updateRows(journal, row);
    row.data.getRows().applyTo(journal);
    journal.delete(row.id.getRowKey());
  }
}
