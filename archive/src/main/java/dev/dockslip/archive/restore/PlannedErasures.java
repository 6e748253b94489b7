package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Fixes the {@link LaterErasures} of a plan, although the source may grow, expire or be repaired
 * between the restores of two nodes. It names no key, because a plan outlasts their deadline.
 *
 * @param streams those of the source's timeline and of later ones, the newest first
 * @param checksums for each partition of the plan, that of its erased keys and inputs
 */
public record PlannedErasures(List<StreamBounds> streams, List<Integer> checksums) {
  /** How far a stream's ledger and log reached when the plan was made. */
  record StreamBounds(
      long timelineId, int partition, int recoveryId, long lastItemIndex, long lastEntryIndex) {
    ArchiveStream openStream(Archive archive) {
      return archive.getStream(timelineId, partition, recoveryId);
    }
  }

  static PlannedErasures findErasures(
      RestorePlan plan, Archive source, Executor partitionExecutor, Executor readExecutor)
      throws IOException {
    List<StreamBounds> streams = listStreams(source, plan.source().id());
    List<CompletableFuture<Integer>> results =
        plan.partitions().stream()
            .map(
                partition ->
                    ReadAhead.startTask(
                        () ->
                            new LaterErasures(plan, partition, streams, source, readExecutor)
                                .readInputs(_ -> {}),
                        partitionExecutor))
            .toList();
    List<Integer> checksums = new ArrayList<>();
    for (CompletableFuture<Integer> result : results) {
      checksums.add(ReadAhead.awaitResult(result));
    }
    return new PlannedErasures(streams, checksums);
  }

  static PlannedErasures readFrom(ByteReader reader) {
    return new PlannedErasures(
        reader.readList(
            source ->
                new StreamBounds(
                    source.readLong(),
                    source.readVarintAsInt(),
                    source.readVarintAsInt(),
                    source.readVarint(),
                    source.readVarint())),
        reader.readList(ByteReader::readInt));
  }

  ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeList(
            streams,
            (bounds, target) ->
                target
                    .writeLong(bounds.timelineId)
                    .writeVarint(bounds.partition)
                    .writeVarint(bounds.recoveryId)
                    .writeVarint(bounds.lastItemIndex)
                    .writeVarint(bounds.lastEntryIndex))
        .writeList(checksums, (checksum, target) -> target.writeInt(checksum));
  }

  private static List<StreamBounds> listStreams(Archive source, long firstTimelineId)
      throws IOException {
    List<StreamBounds> streams = new ArrayList<>();
    for (long timelineId : source.listTimelineIds()) {
      if (timelineId < firstTimelineId) {
        continue;
      }
      for (int partition : source.listPartitionIds(timelineId)) {
        for (ArchiveStream stream : source.listStreams(timelineId, partition)) {
          List<ErasureLedger.Item> items = stream.getErasures().listItems();
          SegmentRange lastSegment = stream.findSegment(Long.MAX_VALUE);
          streams.add(
              new StreamBounds(
                  timelineId,
                  partition,
                  stream.getRecoveryId(),
                  items.isEmpty() ? 0 : items.getLast().index(),
                  lastSegment == null ? 0 : lastSegment.lastIndex()));
        }
      }
    }
    return List.copyOf(streams.reversed());
  }
}
