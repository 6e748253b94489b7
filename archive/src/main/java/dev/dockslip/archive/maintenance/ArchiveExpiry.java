package dev.dockslip.archive.maintenance;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CallRecordStore;
import dev.dockslip.archive.ErasureLedger;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.Timeline;
import dev.dockslip.archive.restore.FirstBackup;
import dev.dockslip.archive.restore.LostCalls;
import dev.dockslip.archive.restore.PartitionPlan;
import dev.dockslip.archive.restore.RestorePlan;
import dev.dockslip.archive.restore.RestorePlanner;
import dev.dockslip.archive.restore.RestoreTarget;
import dev.dockslip.archive.restore.TimelineHistory;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * Finds the objects that no restore at a given time or later reads. It plans the restore at that
 * time: later cuts are no earlier in any partition, so they need nothing before its checkpoints.
 * The entries after that time, and so the journals' records, are among the objects that stay.
 */
public final class ArchiveExpiry {
  private ArchiveExpiry() {}

  /**
   * Returns the names of those objects, in an order of deletion that can be interrupted.
   *
   * @param partitionExecutor runs one long task per partition
   * @param readExecutor runs the requests that those wait for
   * @throws ArchiveException if a restore is in progress, or a restore at {@code time} or at the
   *     latest point cannot be planned, or the former would read a damaged object
   */
  public static List<String> listExpiredObjects(
      Archive archive, Instant time, Executor partitionExecutor, Executor readExecutor)
      throws IOException {
    var _ = RestorePlanner.previewPlan(archive, RestoreTarget.LATEST);
    long lastUsedId = archive.findLastUsedTimelineId();
    if (lastUsedId > archive.findLastTimelineId()) {
      throw new ArchiveException(
          "the restore by plan %s has not started its cluster, and may need old objects; finish it, or delete %s"
              .formatted(Timeline.formatId(lastUsedId), archive.getPlanName(lastUsedId)));
    }
    // A write that is in progress ends before the second listing, or else is repeated.
    List<String> names = new ArrayList<>(archive.listIncompleteUploads());
    List<String> expiredNames = listObjectsBefore(archive, time, partitionExecutor, readExecutor);
    if (!names.isEmpty()) {
      names.retainAll(archive.listIncompleteUploads());
    }
    names.addAll(expiredNames);
    return names;
  }

  private static List<String> listObjectsBefore(
      Archive archive, Instant time, Executor partitionExecutor, Executor readExecutor)
      throws IOException {
    List<Timeline> candidates = TimelineHistory.listCandidates(archive, time);
    if (candidates.isEmpty()) {
      return List.of();
    }
    Timeline kept = candidates.getFirst();
    new FirstBackup(archive, kept).checkComplete();
    RestorePlan plan =
        RestorePlanner.previewPlan(archive, new RestoreTarget(null, kept.id(), time));
    plan.verifyObjects(archive, partitionExecutor, readExecutor);

    long keptId = plan.source().id();
    List<String> names = listLostCallChunks(archive, keptId);
    names.addAll(archive.listObjectsBefore(keptId));
    long minRequiredEndTime = LostCalls.getMinEndTime(plan.getCompleteTime());
    long minRestorableEndTime = LostCalls.getMinEndTime(findFirstRestorableTime(archive, plan));
    long lastErasureTime = findLastCheckpointedErasureTime(archive, plan);
    // An erasure stays in its ledger while a kept object can have been opened before it.
    long minKeptErasureTime = Long.MAX_VALUE;
    for (CallRecordStore.Item item : archive.getCallRecords().listItems(keptId, 0)) {
      long minOpenTime = item.endTime() - CallRecordStore.OBJECT_WINDOW.multipliedBy(2).toMillis();
      // The points before the given time keep their records, unless those may name an erased key.
      if (item.endTime() < minRequiredEndTime
          && (item.endTime() < minRestorableEndTime || minOpenTime <= lastErasureTime)) {
        names.add(item.name());
      } else {
        minKeptErasureTime = Math.min(minKeptErasureTime, minOpenTime);
      }
    }
    for (PartitionPlan partition : plan.partitions()) {
      names.addAll(
          openStream(archive, plan, partition)
              .listObjectsBefore(partition.checkpointIndex(), minKeptErasureTime));
    }
    return names;
  }

  /**
   * Returns a lower bound on the points that the checkpoints of {@code plan} can restore. A child's
   * checkpoint is no bound, because a restore can go back before its split.
   */
  private static Instant findFirstRestorableTime(Archive archive, RestorePlan plan)
      throws IOException {
    long time = 0;
    for (PartitionPlan partition : plan.partitions()) {
      if (plan.source().partitions().stream()
          .anyMatch(range -> range.id() == partition.partition())) {
        LogPoint point =
            openStream(archive, plan, partition).findPoint(partition.checkpointIndex());
        time = point == null ? time : Math.max(time, point.summary().getTimeMillis());
      }
    }
    return Instant.ofEpochMilli(time);
  }

  /** Returns the time of the last erasure that a checkpoint of {@code plan} has, or 0. */
  private static long findLastCheckpointedErasureTime(Archive archive, RestorePlan plan)
      throws IOException {
    long time = 0;
    for (PartitionPlan partition : plan.partitions()) {
      for (ErasureLedger.Item item :
          openStream(archive, plan, partition).getErasures().listItems()) {
        if (item.index() <= partition.checkpointIndex()) {
          time = Math.max(time, item.time().toEpochMilli());
        }
      }
    }
    return time;
  }

  private static ArchiveStream openStream(
      Archive archive, RestorePlan plan, PartitionPlan partition) {
    return archive.getStream(plan.source().id(), partition.partition(), partition.recoveryId());
  }

  /** Lists those whose plan is deleted, or has started its cluster before the kept time. */
  private static List<String> listLostCallChunks(Archive archive, long keptTimelineId)
      throws IOException {
    List<CallRecordStore.Chunk> chunks = archive.getCallRecords().listChunks();
    List<Long> planIds = archive.listPlanIds();
    List<String> names = new ArrayList<>();
    for (CallRecordStore.Chunk chunk : chunks) {
      long id = chunk.timelineId();
      if (id <= keptTimelineId || !planIds.contains(id)) {
        names.add(chunk.name());
      }
    }
    return names;
  }
}
