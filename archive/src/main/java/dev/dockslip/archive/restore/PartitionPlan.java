package dev.dockslip.archive.restore;

import dev.dockslip.archive.LogPoint;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;

/**
 * How one partition is restored: from a checkpoint of a stream, through its log, to {@code point}.
 *
 * @param recoveryId that of the stream
 * @param segment one that has {@code point}
 * @param completeTimeMillis everything that the partition committed before then is restored
 * @param omittedEntryCount the archived entries after {@code point}
 */
public record PartitionPlan(
    int partition,
    int recoveryId,
    long checkpointIndex,
    SegmentRange segment,
    LogPoint point,
    long completeTimeMillis,
    long omittedEntryCount) {
  static PartitionPlan readFrom(ByteReader reader) {
    return new PartitionPlan(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        new SegmentRange(reader.readVarint(), reader.readVarint()),
        LogPoint.readFrom(reader),
        reader.readVarint(),
        reader.readVarint());
  }

  PartitionPlan withCompleteTime(long timeMillis) {
    return new PartitionPlan(
        partition, recoveryId, checkpointIndex, segment, point, timeMillis, omittedEntryCount);
  }

  void writeTo(ByteWriter writer) {
    writer
        .writeVarint(partition)
        .writeVarint(recoveryId)
        .writeVarint(checkpointIndex)
        .writeVarint(segment.previousIndex())
        .writeVarint(segment.lastIndex());
    point.writeTo(writer);
    writer.writeVarint(completeTimeMillis).writeVarint(omittedEntryCount);
  }
}
