package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import java.util.UUID;

/** The encoding of a {@link Placement} inside a frame. */
final class PlacementFormat {
  private PlacementFormat() {}

  static void writePlacement(Placement placement, ByteWriter writer) {
    writer
        .writeLong(placement.clusterId().getMostSignificantBits())
        .writeLong(placement.clusterId().getLeastSignificantBits())
        .writeList(placement.members(), PlacementFormat::writeMember)
        .writeList(placement.partitions(), PlacementFormat::writePartition);
  }

  static Placement readPlacement(ByteReader reader) {
    return new Placement(
        new UUID(reader.readLong(), reader.readLong()),
        reader.readList(PlacementFormat::readMember),
        reader.readList(PlacementFormat::readPartition));
  }

  private static void writeMember(Placement.Member member, ByteWriter writer) {
    writer
        .writeVarint(member.id())
        .writeString(member.peerAddress())
        .writeString(member.clientAddress());
  }

  private static Placement.Member readMember(ByteReader reader) {
    return new Placement.Member(reader.readVarintAsInt(), reader.readString(), reader.readString());
  }

  private static void writePartition(Placement.Partition partition, ByteWriter writer) {
    writer
        .writeVarint(partition.id())
        .writeLong(partition.firstHash())
        .writeVarint(partition.replicas().size());
    for (int nodeId : partition.replicas()) {
      writer.writeVarint(nodeId);
    }
  }

  private static Placement.Partition readPartition(ByteReader reader) {
    return new Placement.Partition(
        reader.readVarintAsInt(), reader.readLong(), reader.readList(ByteReader::readVarintAsInt));
  }
}
