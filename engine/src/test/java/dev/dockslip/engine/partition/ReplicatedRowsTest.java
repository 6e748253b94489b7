package dev.dockslip.engine.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.SectionedRow;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.replication.Replica;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.InMemoryStateStore;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.RowLoad;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class ReplicatedRowsTest {
  private static final int MAX_DIRTY_BYTES = 1 << 20;
  private static final int VALUE_BYTES = 100_000;

  /** These patches fill neither the cache nor the log, but a restart would apply all of them. */
  @Test
  void smallPatchesOfOneLargeRowCauseACheckpoint() {
    PartitionStore store = new InMemoryStateStore().openPartition(0);
    ReplicatedRows rows = new ReplicatedRows(store, MAX_DIRTY_BYTES, 0, new InlineListener());
    Journal journal = createJournal();
    byte[] key = new KeyId("item", "a").createValueRowKey("document");

    for (int index = 1; index <= 2000; index++) {
      journal.patch(
          key,
          SectionedRow.of(journal.get(key)),
          SectionedRow.of(createValue(index)),
          Integer.MAX_VALUE);
      rows.applyEntries(
          List.of(new Entry(index, 1, Entry.Type.COMMAND, journal.sealEntry().get())));
    }

    assertThat(store.getCheckpoint().index()).isGreaterThan(100);
    assertThat(store.get(key)).isEqualTo(createValue((int) store.getCheckpoint().index()));
  }

  @Test
  void manyDeletionsCauseACheckpoint() {
    PartitionStore store = new InMemoryStateStore().openPartition(0);
    ReplicatedRows rows =
        new ReplicatedRows(store, /* maxDirtyBytes= */ 1 << 30, 0, new InlineListener());
    Journal journal = createJournal();

    for (int index = 1; index <= 30; index++) {
      for (int rowIndex = 0; rowIndex < 10_000; rowIndex++) {
        journal.delete(
            Table.TIMER_HINT.startKey().writeLong(index).writeLong(rowIndex).toByteArray());
      }
      rows.applyEntries(
          List.of(new Entry(index, 1, Entry.Type.COMMAND, journal.sealEntry().get())));
    }

    assertThat(store.getCheckpoint().index()).isPositive();
  }

  private static Journal createJournal() {
    return new Journal(
        new RowCache(new InMemoryStateStore().openPartition(0)),
        0,
        EngineLimits.DEFAULT,
        new MemoryBudgets(1 << 30).openAccount(MemoryUse.UNCOMMITTED_ENTRIES));
  }

  private static byte[] createValue(int index) {
    byte[] value = new byte[VALUE_BYTES];
    value[index] = 1;
    return value;
  }

  /** Writes the first checkpoint on the calling thread. */
  private static final class InlineListener implements ReplicatedRows.Listener {
    @Override
    public void onProposalCommitted(long index) {}

    @Override
    public void notifyReplica(PartitionStore store, Consumer<Replica> action) {}

    @Override
    public Runnable runInBackground(Runnable task, Runnable completion) {
      task.run();
      return () -> {};
    }

    @Override
    public long getNanoTime() {
      return 0;
    }

    @Override
    public boolean loadsRowsInAdvance() {
      return false;
    }

    @Override
    public boolean runLoad(RowLoad load, Runnable completion) {
      throw new UnsupportedOperationException();
    }
  }
}
