package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.CheckpointManifest;
import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.archive.PartitionSummary;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Whether a timeline holds all that its partitions had committed when they began to upload it. A
 * stream starts from a local checkpoint of any age, so until then it has less than the timeline, or
 * the archive, that it replaces.
 */
public final class FirstBackup {
  private final Archive archive;
  private final Timeline timeline;

  /** For each partition that existed at the start, its {@link CheckpointManifest#requiredIndex}. */
  private final Map<Integer, Long> requiredIndexes = new HashMap<>();

  private @Nullable ArchiveException incompleteness;

  public FirstBackup(Archive archive, Timeline timeline) throws IOException {
    this.archive = archive;
    this.timeline = timeline;
    for (Timeline.PartitionRange partition : timeline.partitions()) {
      readPartition(partition.id());
    }
  }

  /** Throws unless all streams have caught up. */
  public void checkComplete() throws ArchiveException {
    if (incompleteness != null) {
      throw incompleteness;
    }
  }

  /** Returns whether {@code cut} has all that those partitions had committed. */
  boolean isCoveredBy(List<PartitionPlan> cut) {
    return incompleteness == null && cut.stream().allMatch(this::isCoveredBy);
  }

  /**
   * The events that a recovery has lost follow the last entry of its source. So a point before the
   * recovery's first command is complete only up to its own time, not to that of the next entry.
   */
  PartitionPlan limitCompleteTime(PartitionPlan partition) {
    return hasAppliedRecovery(partition)
        ? partition
        : partition.withCompleteTime(
            Math.min(partition.completeTimeMillis(), partition.point().entry().timeMillis()));
  }

  private boolean isCoveredBy(PartitionPlan partition) {
    Long requiredIndex = requiredIndexes.get(partition.partition());
    return requiredIndex == null
        || (partition.point().entry().index() >= requiredIndex && hasAppliedRecovery(partition));
  }

  /**
   * A leader's first command records a recovery, and suspends the calls. A child's rows can have an
   * earlier recovery id than its terms for good, so any command of this timeline suffices there.
   */
  private boolean hasAppliedRecovery(PartitionPlan partition) {
    PartitionSummary summary = partition.point().summary();
    boolean isChild =
        timeline.partitions().stream().noneMatch(range -> range.id() == partition.partition());
    return summary.getRecoveryId() >= partition.recoveryId()
        || (isChild && summary.getTimeMillis() >= timeline.startTimeMillis());
  }

  private void readPartition(int partition) throws IOException {
    ArchiveStream stream = archive.findLastStream(timeline.id(), partition);
    SegmentRange last = stream == null ? null : stream.findSegment(Long.MAX_VALUE);
    if (stream == null || last == null) {
      recordIncompleteness(partition, "");
      return;
    }
    long requiredIndex = readRequiredIndex(stream);
    requiredIndexes.put(partition, requiredIndex);
    if (last.lastIndex() < requiredIndex) {
      recordIncompleteness(
          partition,
          ", whose log ends at index %s of the %s that preceded it"
              .formatted(last.lastIndex(), requiredIndex));
      return;
    }
    for (int childId : listChildIds(stream, requiredIndex)) {
      readPartition(childId);
    }
  }

  private void recordIncompleteness(int partition, String detail) throws IOException {
    if (incompleteness == null) {
      incompleteness =
          ArchiveException.forObject(
              archive.getPartitionDirectory(timeline.id(), partition) + "*",
              "is missing: partition %s has no backup in this timeline%s. The archive has the timelines %s"
                  .formatted(
                      partition,
                      detail,
                      archive.listTimelineIds().stream().map(Timeline::formatId).toList()));
    }
  }

  /** Every manifest of a stream has it, so a damaged one that no restore needs stops nothing. */
  private static long readRequiredIndex(ArchiveStream stream) throws IOException {
    for (long index : stream.listCheckpointIndexes()) {
      try {
        return stream.readCheckpoint(index).requiredIndex();
      } catch (ArchiveException _) {
        // The restore names it if it needs it.
      }
    }
    return 0;
  }

  /** Lists the children at {@code index}, or none if that entry has expired or is damaged. */
  private static Set<Integer> listChildIds(ArchiveStream stream, long index) throws IOException {
    try {
      LogPoint point = index == 0 ? null : stream.findPoint(index);
      return point == null ? Set.of() : point.summary().getChildren().keySet();
    } catch (ArchiveException _) {
      // The restore names it if it needs it.
      return Set.of();
    }
  }
}
