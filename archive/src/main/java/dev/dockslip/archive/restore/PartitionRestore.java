package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.engine.admin.ErasureRequest;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.SnapshotWriter;
import dev.dockslip.storage.state.StateStore;
import java.io.IOException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;

/** Rebuilds one partition's rows: it installs a checkpoint, and applies the log as a follower. */
final class PartitionRestore {
  private final RestorePlan plan;
  private final PartitionPlan partition;
  private final PartitionReader reader;
  private final long maxDirtyBytes;
  private final Archive source;
  private final Executor readExecutor;

  PartitionRestore(
      RestorePlan plan,
      PartitionPlan partition,
      Archive source,
      Executor readExecutor,
      long maxDirtyBytes) {
    this.plan = plan;
    this.partition = partition;
    this.maxDirtyBytes = maxDirtyBytes;
    this.source = source;
    this.readExecutor = readExecutor;
    reader = new PartitionReader(plan, partition, source, readExecutor);
  }

  /** Returns the checkpoint of the new timeline, which takes the index after the cut. */
  Checkpoint restoreRows(StateStore stateStore) throws IOException {
    try (PartitionStore store = installCheckpoint(stateStore)) {
      RowCache rows = new RowCache(store, 2 * maxDirtyBytes, KeyId::isMainRowKey);
      Checkpoint applied = applyLog(store, rows);
      reader.checkSummary(PartitionSummary.loadFrom(rows));
      LaterErasures erasures = new LaterErasures(plan, partition, source);
      erasures.readInputs(
          readExecutor,
          rowKey -> {
            rows.put(rowKey, RowWriter.EMPTY_VALUE);
            writeCheckpointIfFull(applied, store, rows);
          });
      for (KeyId keyId : erasures.getKeys()) {
        rows.put(
            new ErasureRequest(keyId, ErasureRequest.RESTORED_COMMAND_ID).createRowKey(),
            RowWriter.EMPTY_VALUE);
      }
      PartitionHeader.recordRestore(
          rows, plan.getRecoveryId(), partition.completeTimeMillis(), plan.isComplete());
      Checkpoint checkpoint =
          new Checkpoint(
              partition.point().entry().index() + 1, Terms.getFirstTerm(plan.getRecoveryId()));
      store.writeCheckpoint(checkpoint, rows.freezeChanges());
      return checkpoint;
    }
  }

  private PartitionStore installCheckpoint(StateStore stateStore) throws IOException {
    try (SnapshotWriter writer = stateStore.createSnapshotWriter(partition.partition())) {
      return writer.install(reader.readChunks(writer::writeChunk));
    }
  }

  private Checkpoint applyLog(PartitionStore store, RowCache rows) throws IOException {
    AtomicReference<Checkpoint> applied = new AtomicReference<>(store.getCheckpoint());
    reader.readEntries(
        entry ->
            applyEntry(
                entry, applied.updateAndGet(previous -> previous.advanceTo(entry)), store, rows));
    return applied.get();
  }

  private void applyEntry(Entry entry, Checkpoint applied, PartitionStore store, RowCache rows) {
    if (entry.type() == Entry.Type.COMMAND) {
      new DecodedEntry(entry.payload()).applyTo(rows);
    }
    writeCheckpointIfFull(applied, store, rows);
  }

  private void writeCheckpointIfFull(Checkpoint applied, PartitionStore store, RowCache rows) {
    if (rows.getActiveBytes() >= maxDirtyBytes || rows.hasManyTombstones()) {
      store.writeCheckpoint(applied, rows.freezeChanges());
      rows.releaseFrozenChanges();
    }
  }
}
