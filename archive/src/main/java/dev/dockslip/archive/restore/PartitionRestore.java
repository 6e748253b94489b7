package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.admin.RestoredErasures;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.call.LostCallPauses;
import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.journal.PartitionRows;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.message.OrphanMessages;
import dev.dockslip.protocol.Placement;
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
  private final Placement placement;
  private final PartitionReader reader;
  private final long maxDirtyBytes;
  private final Archive source;
  private final Archive destination;
  private final Executor readExecutor;

  PartitionRestore(
      RestorePlan plan,
      PartitionPlan partition,
      Placement placement,
      Archive source,
      Archive destination,
      Executor readExecutor,
      long maxDirtyBytes) {
    this.plan = plan;
    this.partition = partition;
    this.placement = placement;
    this.maxDirtyBytes = maxDirtyBytes;
    this.source = source;
    this.destination = destination;
    this.readExecutor = readExecutor;
    reader = new PartitionReader(plan, partition, source, readExecutor);
  }

  /** Returns the checkpoint of the new timeline, which takes the index after the cut. */
  Checkpoint restoreRows(StateStore stateStore) throws IOException {
    try (PartitionStore store = installCheckpoint(stateStore)) {
      RowCache rows = new RowCache(store, 2 * maxDirtyBytes, KeyId::isMainRowKey);
      Checkpoint applied = applyLog(store, rows);
      reader.checkSummary(PartitionSummary.loadFrom(rows));
      repeatErasures(rows, () -> writeCheckpointIfFull(applied, store, rows));
      LostCalls.readCalls(
          plan,
          partition,
          destination,
          call -> {
            LostCallPauses.putRow(new PartitionRows(rows), call);
            writeCheckpointIfFull(applied, store, rows);
          });
      requestOrphanSearches(rows);
      PartitionHeader.recordRestore(
          rows, plan.getRecoveryId(), partition.completeTimeMillis(), plan.isComplete());
      Checkpoint checkpoint =
          new Checkpoint(
              partition.point().entry().index() + 1, Terms.getFirstTerm(plan.getRecoveryId()));
      store.writeCheckpoint(checkpoint, rows.freezeChanges());
      return checkpoint;
    }
  }

  /** The cut can have received messages whose sending an earlier recovery has lost. */
  private void requestOrphanSearches(RowCache rows) {
    CutRules rules = new CutRules(plan.collectSummaries());
    partition
        .point()
        .summary()
        .getReceivedSequences()
        .forEach(
            (outboxId, receivedSequence) -> {
              long sentSequence = rules.getSentSequence(partition.partition(), outboxId);
              if (receivedSequence > sentSequence) {
                OrphanMessages.requestSearch(rows, outboxId, sentSequence, plan.getRecoveryId());
              }
            });
  }

  private void repeatErasures(RowCache rows, Runnable stepListener) throws IOException {
    LaterErasures erasures = new LaterErasures(plan, partition, source, readExecutor);
    int checksum =
        erasures.readInputs(
            rowKey -> {
              rows.put(rowKey, RowWriter.EMPTY_VALUE);
              stepListener.run();
            });
    if (checksum != plan.requireErasures().checksums().get(plan.partitions().indexOf(partition))) {
      throw new ArchiveException(
          "the erasures of partition %d differ from those of plan %s, because objects of %s have changed or expired since; empty all data directories, and run 'restore' without --plan"
              .formatted(partition.partition(), Timeline.formatId(plan.timelineId()), source));
    }
    RestoredErasures.applyToRows(
        rows, partition.partition(), placement, erasures.getKeys(), stepListener);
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
