package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The encoding of a {@link Placement}. In every release, it starts with the format version. */
public final class PlacementFormat {
  /**
   * The first format version that stores a timeline id, the source of each recovery, splits and the
   * deployment.
   */
  private static final int TIMELINE_FORMAT_VERSION = 4;

  private PlacementFormat() {}

  /**
   * Encodes {@code placement} for nodes. If a group was recovered, each one's recoveries follow.
   */
  public static byte[] encodePlacement(Placement placement) {
    ByteWriter writer = new ByteWriter();
    writePlacement(placement, writer);
    List<Placement.Partition> groups = placement.listGroups();
    if (groups.stream().anyMatch(group -> !group.recoveries().isEmpty())) {
      groups.forEach(group -> writer.writeList(group.recoveries(), PlacementFormat::writeRecovery));
    }
    return writer.toByteArray();
  }

  /**
   * Decodes a placement for a node that supports the formats up to {@code maxFormatVersion}.
   *
   * @throws IllegalStateException if the cluster's format is newer
   */
  public static Placement decodePlacement(byte[] bytes, int maxFormatVersion) {
    int formatVersion = new ByteReader(bytes).readVarintAsInt();
    if (formatVersion > maxFormatVersion) {
      throw new IllegalStateException(
          "the cluster has format version %d, but this release supports at most %d; start this node with a newer release"
              .formatted(formatVersion, maxFormatVersion));
    }
    ByteReader reader = new ByteReader(bytes);
    Placement placement = readPlacement(reader);
    return reader.hasRemaining()
        ? placement.mapGroups(group -> readRecoveries(group, formatVersion, reader))
        : placement;
  }

  static void writePlacement(Placement placement, ByteWriter writer) {
    writer
        .writeVarint(placement.formatVersion())
        .writeLong(placement.clusterId().getMostSignificantBits())
        .writeLong(placement.clusterId().getLeastSignificantBits())
        .writeVarint(placement.version())
        .writeList(placement.members(), PlacementFormat::writeMember)
        .writeList(placement.partitions(), PlacementFormat::writePartition);
    writePartition(placement.controlGroup(), writer);
    if (placement.formatVersion() >= TIMELINE_FORMAT_VERSION) {
      writer.writeVarint(placement.timelineId());
      placement.partitions().forEach(partition -> writeOrigin(partition.origin(), writer));
      DeploymentFormats.writeDeployment(placement.deployment(), writer);
    }
  }

  static Placement readPlacement(ByteReader reader) {
    int storedVersion = reader.readVarintAsInt();
    try {
      Placement placement =
          new Placement(
              new UUID(reader.readLong(), reader.readLong()),
              reader.readVarint(),
              Math.max(storedVersion, FormatVersions.MIN),
              reader.readList(PlacementFormat::readMember),
              reader.readList(PlacementFormat::readPartition),
              readPartition(reader));
      return storedVersion < TIMELINE_FORMAT_VERSION
          ? placement
          : placement
              .withTimelineId(reader.readVarint())
              .mapGroups(group -> readOrigin(group, reader))
              .withDeployment(DeploymentFormats.readDeployment(reader));
    } catch (IllegalArgumentException cause) {
      throw new MalformedDataException("placement is malformed: " + cause.getMessage());
    }
  }

  /** Writes {@code member}. Its dead flag is the lowest bit of the count of replaced addresses. */
  public static void writeMember(Placement.Member member, ByteWriter writer) {
    writer
        .writeVarint(member.id())
        .writeString(member.peerAddress())
        .writeString(member.clientAddress())
        .writeString(member.zone())
        .writeEnum(member.state())
        .writeVarint(member.replacedAddresses().size() * 2L + (member.dead() ? 1 : 0));
    member.replacedAddresses().forEach(writer::writeString);
  }

  public static Placement.Member readMember(ByteReader reader) {
    int id = reader.readVarintAsInt();
    String peerAddress = reader.readString();
    String clientAddress = reader.readString();
    String zone = reader.readString();
    Placement.MemberState state = reader.readEnum(Placement.MemberState.values());
    int countAndFlag = reader.readVarintAsInt();
    List<String> replacedAddresses =
        Stream.generate(reader::readString).limit(countAndFlag / 2).toList();
    return new Placement.Member(
        id, peerAddress, clientAddress, zone, state, countAndFlag % 2 == 1, replacedAddresses);
  }

  /** Writes {@code lineages} for a node's metadata or a {@link RecoveryMessage.DivergedState}. */
  public static void writeLineages(List<RecoveryMessage.CopyLineage> lineages, ByteWriter writer) {
    writer.writeList(
        lineages,
        (lineage, target) -> {
          writeGroup(lineage.partition(), target);
          target.writeList(lineage.descendants(), PlacementFormat::writeGroup);
        });
  }

  public static List<RecoveryMessage.CopyLineage> readLineages(ByteReader reader) {
    return reader.readList(
        source ->
            new RecoveryMessage.CopyLineage(
                readGroup(source), source.readList(PlacementFormat::readGroup)));
  }

  private static void writeGroup(Placement.Partition group, ByteWriter writer) {
    writePartition(group, writer);
    writeOrigin(group.origin(), writer);
    writer.writeList(group.recoveries(), PlacementFormat::writeRecovery);
  }

  private static Placement.Partition readGroup(ByteReader reader) {
    return readRecoveries(
        readOrigin(readPartition(reader), reader), TIMELINE_FORMAT_VERSION, reader);
  }

  static void writeNodeIds(List<Integer> nodeIds, ByteWriter writer) {
    writer.writeList(nodeIds, (nodeId, target) -> target.writeVarint(nodeId));
  }

  static List<Integer> readNodeIds(ByteReader reader) {
    return reader.readList(ByteReader::readVarintAsInt);
  }

  private static void writeOrigin(Placement.@Nullable Origin origin, ByteWriter writer) {
    writer.writeBoolean(origin != null);
    if (origin != null) {
      writer
          .writeVarint(origin.parentId())
          .writeVarint(origin.recoveryId())
          .writeBoolean(origin.pending());
    }
  }

  private static Placement.Partition readOrigin(Placement.Partition group, ByteReader reader) {
    return group.id() == Placement.CONTROL_GROUP_ID || !reader.readBoolean()
        ? group
        : group.withOrigin(
            new Placement.Origin(
                reader.readVarintAsInt(), reader.readVarintAsInt(), reader.readBoolean()));
  }

  private static void writeRecovery(Placement.Recovery recovery, ByteWriter writer) {
    writer
        .writeVarint(recovery.id())
        .writeVarint(recovery.sourceId())
        .writeLong(recovery.sourceBootId())
        .writeVarint(recovery.lastIndex())
        .writeVarint(recovery.lastTerm());
  }

  private static Placement.Partition readRecoveries(
      Placement.Partition group, int formatVersion, ByteReader reader) {
    return group.withRecoveries(reader.readList(input -> readRecovery(formatVersion, input)));
  }

  private static Placement.Recovery readRecovery(int formatVersion, ByteReader reader) {
    int id = reader.readVarintAsInt();
    if (formatVersion < TIMELINE_FORMAT_VERSION) {
      reader.readVarint(); // The generation of the replicas.
      return new Placement.Recovery(id);
    }
    return new Placement.Recovery(
        id, reader.readVarintAsInt(), reader.readLong(), reader.readVarint(), reader.readVarint());
  }

  private static void writePartition(Placement.Partition partition, ByteWriter writer) {
    writer.writeVarint(partition.id()).writeLong(partition.firstHash());
    writeNodeIds(partition.replicas(), writer);
    writeNodeIds(partition.joining(), writer);
    writeNodeIds(partition.leaving(), writer);
    writer.writeVarint(partition.generation());
    writeNodeIds(partition.founders(), writer);
  }

  private static Placement.Partition readPartition(ByteReader reader) {
    return new Placement.Partition(
        reader.readVarintAsInt(),
        reader.readLong(),
        readNodeIds(reader),
        readNodeIds(reader),
        readNodeIds(reader),
        reader.readVarintAsInt(),
        readNodeIds(reader));
  }
}
