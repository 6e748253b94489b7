package dev.dockslip.engine.control;

/**
 * When the controller splits partitions by itself.
 *
 * @param isAutomatic if false, only an operator's command splits a partition
 * @param partitionsPerNode the most that added nodes are a reason for
 * @param maxPartitionBytes the stored size above which a partition is split
 */
public record SplitSettings(boolean isAutomatic, int partitionsPerNode, long maxPartitionBytes) {
  public static final SplitSettings DEFAULT =
      new SplitSettings(/* isAutomatic= */ true, /* partitionsPerNode= */ 4, 8L << 30);

  public static final SplitSettings MANUAL =
      new SplitSettings(
          /* isAutomatic= */ false, DEFAULT.partitionsPerNode, DEFAULT.maxPartitionBytes);

  public SplitSettings {
    if (partitionsPerNode < 1 || maxPartitionBytes < 1) {
      throw new IllegalArgumentException(
          "partitionsPerNode %d and maxPartitionBytes %d must be positive"
              .formatted(partitionsPerNode, maxPartitionBytes));
    }
  }
}
