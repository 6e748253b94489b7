package dev.dockslip.engine.compat;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.key.KeyIndex;
import dev.dockslip.storage.state.PointKeyPage;

/**
 * Adds the {@link KeyIndex} rows that formats 1 to 3 lack, once per partition. Each node lists its
 * point rows in an order of its own, so a new leader starts again.
 */
public final class KeyIndexBackfill {
  private final Journal journal;
  private final int pageRowCount;
  private long position;

  public KeyIndexBackfill(Journal journal, int pageRowCount) {
    this.journal = journal;
    this.pageRowCount = pageRowCount;
  }

  public boolean hasWork() {
    return !journal.getHeader().hasKeyIndex;
  }

  public void indexNextPage() {
    PointKeyPage page = journal.listPointKeys(position, pageRowCount);
    for (byte[] rowKey : page.keys()) {
      KeyId keyId = KeyId.fromMainRowKey(rowKey);
      if (keyId != null) {
        journal.put(KeyIndex.createRowKey(keyId), RowWriter.EMPTY_VALUE);
      }
    }
    position = page.nextPosition();
    if (position == 0) {
      journal.getHeader().hasKeyIndex = true;
      journal.markHeaderDirty();
    }
  }
}
