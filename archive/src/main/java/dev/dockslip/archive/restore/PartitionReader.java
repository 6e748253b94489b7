package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.Segment;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.PartitionSummary;
import dev.dockslip.raft.Entry;
import dev.dockslip.storage.state.Checkpoint;
import dev.dockslip.storage.state.SnapshotChunk;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Reads and checks the objects of a {@link PartitionPlan}, for a restore or for its dry run. */
final class PartitionReader {
  private final PartitionPlan partition;
  private final ArchiveStream stream;
  private final Executor readExecutor;

  PartitionReader(
      RestorePlan plan, PartitionPlan partition, Archive source, Executor readExecutor) {
    this.partition = partition;
    this.readExecutor = readExecutor;
    stream = source.getStream(plan.source().id(), partition.partition(), partition.recoveryId());
  }

  /** Reads everything that a restore reads, and keeps only the rows of the summary. */
  PartitionSummary verifyObjects() throws IOException {
    PartitionSummary summary = new PartitionSummary();
    var _ = readChunks(chunk -> SnapshotChunk.visitRows(chunk, summary::applyRow));
    readEntries(summary::applyEntry);
    checkSummary(summary);
    return summary;
  }

  /** Passes the chunks of the planned checkpoint to {@code consumer}, and returns it. */
  Checkpoint readChunks(Consumer<byte[]> consumer) throws IOException {
    CheckpointManifest manifest = stream.readCheckpoint(partition.checkpointIndex());
    ReadAhead<byte[]> chunks =
        new ReadAhead<>(
            manifest.chunkCount(), number -> stream.readChunk(manifest, number), readExecutor);
    while (chunks.hasNext()) {
      consumer.accept(chunks.readNext());
    }
    return manifest.checkpoint();
  }

  /** Passes the entries after that checkpoint, up to the planned point, to {@code consumer}. */
  void readEntries(Consumer<Entry> consumer) throws IOException {
    ArchivedEntry target = partition.point().entry();
    List<SegmentRange> chain = stream.listChain(partition.checkpointIndex(), partition.segment());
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
        if (entry.index() > partition.checkpointIndex() && entry.index() <= target.index()) {
          consumer.accept(entry);
        }
      }
    }
  }

  /** Refuses rebuilt rows whose {@code summary} differs from the planned one. */
  void checkSummary(PartitionSummary summary) throws ArchiveException {
    if (!summary.equals(partition.point().summary())) {
      throw ArchiveException.forObject(
          stream.getCheckpointName(partition.checkpointIndex()),
          "is foreign: with the log after it, it gives the state '%s' instead of '%s'"
              .formatted(summary, partition.point().summary()));
    }
  }
}
