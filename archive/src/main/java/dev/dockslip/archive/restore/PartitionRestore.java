package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.Segment;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.engine.journal.DecodedEntry;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.PartitionStore;
import dev.dockslip.storage.state.RowCache;
import dev.dockslip.storage.state.SnapshotWriter;
import dev.dockslip.storage.state.StateStore;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;

/** Rebuilds one partition's rows: it installs a checkpoint, and applies the log as a follower. */
final class PartitionRestore {
  private final RestorePlan plan;
  private final PartitionPlan partition;
  private final ArchiveStream stream;
  private final Executor readExecutor;
  private final long maxDirtyBytes;

  PartitionRestore(
      RestorePlan plan,
      PartitionPlan partition,
      Archive source,
      Executor readExecutor,
      long maxDirtyBytes) {
    this.plan = plan;
    this.partition = partition;
    this.readExecutor = readExecutor;
    this.maxDirtyBytes = maxDirtyBytes;
    stream = source.getStream(plan.source().id(), partition.partition(), partition.recoveryId());
  }

  /** Returns the checkpoint of the new timeline, which takes the index after the cut. */
  Checkpoint restoreRows(StateStore stateStore) throws IOException {
    try (PartitionStore store = installCheckpoint(stateStore)) {
      RowCache rows = new RowCache(store, 2 * maxDirtyBytes, KeyId::isMainRowKey);
      applyLog(store, rows);
      PartitionSummary summary = PartitionSummary.loadFrom(rows);
      if (!summary.equals(partition.point().summary())) {
        throw ArchiveException.forObject(
            stream.getCheckpointName(partition.checkpointIndex()),
            "is foreign: with the log after it, it gives the state '%s' instead of '%s'"
                .formatted(summary, partition.point().summary()));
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
    CheckpointManifest manifest = stream.readCheckpoint(partition.checkpointIndex());
    ReadAhead<byte[]> chunks =
        new ReadAhead<>(
            manifest.chunkCount(), number -> stream.readChunk(manifest, number), readExecutor);
    try (SnapshotWriter writer = stateStore.createSnapshotWriter(partition.partition())) {
      while (chunks.hasNext()) {
        writer.writeChunk(chunks.readNext());
      }
      return writer.install(manifest.checkpoint());
    }
  }

  private void applyLog(PartitionStore store, RowCache rows) throws IOException {
    Checkpoint applied = store.getCheckpoint();
    ArchivedEntry target = partition.point().entry();
    List<SegmentRange> chain = stream.listChain(applied.index(), partition.segment());
    ReadAhead<Segment> segments =
        new ReadAhead<>(
            chain.size(), number -> stream.readSegment(chain.get(number)), readExecutor);
    Segment previous = null;
    while (segments.hasNext()) {
      Segment segment = segments.readNext();
      if (previous != null) {
        stream.checkFollows(segment, previous);
      }
      previous = segment;
      for (Entry entry : segment.entries()) {
        if (entry.index() == target.index() && !target.matches(entry)) {
          throw ArchiveException.forObject(
              stream.getSegmentName(segment.getRange()),
              "is foreign: entry %d differs from the planned one".formatted(entry.index()));
        }
        if (entry.index() > applied.index() && entry.index() <= target.index()) {
          applied = applied.advanceTo(entry);
          applyEntry(entry, applied, store, rows);
        }
      }
    }
  }

  private void applyEntry(Entry entry, Checkpoint applied, PartitionStore store, RowCache rows) {
    if (entry.type() == Entry.Type.COMMAND) {
      new DecodedEntry(entry.payload()).applyTo(rows);
    }
    if (rows.getActiveBytes() >= maxDirtyBytes || rows.hasManyTombstones()) {
      store.writeCheckpoint(applied, rows.freezeChanges());
      rows.releaseFrozenChanges();
    }
  }
}
