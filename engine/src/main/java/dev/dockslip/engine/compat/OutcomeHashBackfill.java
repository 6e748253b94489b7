package dev.dockslip.engine.compat;

import dev.dockslip.engine.admin.PurgePage;
import dev.dockslip.engine.input.InputResultRows;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteReader;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/**
 * Finds the owners of the waiting inputs' outcomes of formats 1 to 3. Those lack their key's hash,
 * so a split gives them to both sides, and only the key's owner ever finishes its copy.
 *
 * <p>It adds the hash to the outcome of each input that waits in this partition, and then deletes
 * the waiting outcomes that still have none. It runs only once a listing has met such an outcome.
 */
public final class OutcomeHashBackfill {
  /** In the order in which an input passes them, so that none evades the scan. */
  private static final List<Table> TABLES =
      List.of(Table.INBOX, Table.OPEN_INVOCATION, Table.INPUT_RESULT);

  private final LeaderContext context;
  private final Queue<Table> remainingTables = new ArrayDeque<>();
  private byte[] position = RowWriter.EMPTY_VALUE;

  public OutcomeHashBackfill(LeaderContext context) {
    this.context = context;
  }

  public void startIfIdle() {
    if (!hasWork()) {
      remainingTables.addAll(TABLES);
    }
  }

  public boolean hasWork() {
    return !remainingTables.isEmpty();
  }

  public void convertNextPage() {
    Table table = remainingTables.element();
    PurgePage.Slice slice = new PurgePage(context).readRows(table.getPrefix(), position);
    for (PurgePage.Row row : slice.rows()) {
      ByteReader value = new ByteReader(row.value());
      if (table == Table.INBOX) {
        addKeyHash(row.key(), KeyStore.readInboxItem(value).invocation());
      } else if (table == Table.OPEN_INVOCATION) {
        addKeyHash(row.key(), Invocation.readRowFrom(value));
      } else if (InputResultRows.isWaitingWithoutHash(row.value())) {
        context.journal().delete(row.key());
      }
    }
    if (slice.nextPosition() == null) {
      remainingTables.remove();
    }
    position = slice.nextPosition() == null ? RowWriter.EMPTY_VALUE : slice.nextPosition();
  }

  private void addKeyHash(byte[] rowKey, Invocation invocation) {
    if (invocation.trigger() instanceof Trigger.Event event) {
      InputResultRows.addKeyHash(
          context.journal(), KeyId.readFrom(Table.readFields(rowKey)), event);
    }
  }
}
