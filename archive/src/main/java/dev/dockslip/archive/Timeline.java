package dev.dockslip.archive;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import java.util.List;

/**
 * One history of a cluster: from its founding, a recovery or a restore on.
 *
 * @param startTimeMillis by a majority's clocks, it had started by then
 * @param partitions the founding ones. Their logs name the children of their splits
 */
public record Timeline(long id, long startTimeMillis, List<PartitionRange> partitions) {
  /** A partition, without its replicas. */
  public record PartitionRange(int id, long firstHash) {}

  /** Returns the timeline of {@code placement}. */
  public static Timeline create(Placement placement, long startTimeMillis) {
    return new Timeline(
        placement.timelineId(),
        startTimeMillis,
        placement.listFoundingPartitions().stream()
            .map(partition -> new PartitionRange(partition.id(), partition.firstHash()))
            .toList());
  }

  /** Returns {@code id} as object names and commands spell it. */
  public static String formatId(long id) {
    return Names.formatNumber(id);
  }

  public static Timeline readFrom(ByteReader reader) {
    return new Timeline(
        reader.readLong(),
        reader.readVarint(),
        reader.readList(source -> new PartitionRange(source.readVarintAsInt(), source.readLong())));
  }

  public ByteWriter writeTo(ByteWriter writer) {
    return writer
        .writeLong(id)
        .writeVarint(startTimeMillis)
        .writeList(
            partitions, (range, target) -> target.writeVarint(range.id).writeLong(range.firstHash));
  }
}
