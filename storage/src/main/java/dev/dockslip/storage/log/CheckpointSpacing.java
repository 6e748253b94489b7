package dev.dockslip.storage.log;

import java.util.Comparator;
import java.util.List;

/**
 * Selects the checkpoints that start early, so that a node's partitions do not all need one at the
 * same time. Their deadlines then stay apart. See journal/storage-costs.md.
 */
final class CheckpointSpacing {
  /** The share of an interval that its checkpoints cover. At 1, any jitter would advance them. */
  private static final double COVERED_SHARE = 0.75;

  /** The log address at which a partition is asked for a checkpoint at the latest. */
  record Deadline(PartitionIndex log, long address) {}

  private CheckpointSpacing() {}

  /**
   * Returns the partitions that must start now, if all are to meet their {@code deadlines} at equal
   * distances.
   *
   * @param intervalBytes the growth of the log from a partition's checkpoint to its next deadline
   */
  static List<PartitionIndex> selectDuePartitions(
      List<Deadline> deadlines, long endAddress, long intervalBytes) {
    List<Deadline> sorted =
        deadlines.stream().sorted(Comparator.comparingLong(Deadline::address)).toList();
    double spacingBytes = COVERED_SHARE * intervalBytes / Math.max(1, sorted.size());
    int dueCount = 0;
    for (int index = 1; index < sorted.size(); index++) {
      // So many of the earlier ones can still start after this call.
      double laterCount = Math.max(0, sorted.get(index).address - endAddress) / spacingBytes;
      dueCount = Math.max(dueCount, (int) Math.ceil(index - laterCount));
    }
    return sorted.subList(0, dueCount).stream().map(Deadline::log).toList();
  }
}
