package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import java.util.List;

/** The encoding of the control plane's requests and responses. */
final class ControlFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              64,
              Request.GetNodeStatus.class,
              (request, writer) -> {},
              reader -> new Request.GetNodeStatus()),
          new MessageFormat<>(
              71,
              Request.ChangeMemberState.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.nodeId())
                      .writeEnum(request.state())
                      .writeVarint(request.placementVersion()),
              reader ->
                  new Request.ChangeMemberState(
                      reader.readVarintAsInt(),
                      reader.readEnum(Placement.MemberState.values()),
                      reader.readVarint())),
          new MessageFormat<>(
              192,
              Response.NodeStatus.class,
              ControlFormats::writeNodeStatus,
              ControlFormats::readNodeStatus),
          new MessageFormat<>(
              193,
              Response.PlacementChanged.class,
              (response, writer) -> writer.writeVarint(response.version()),
              reader -> new Response.PlacementChanged(reader.readVarint())),
          new MessageFormat<>(
              110,
              Request.GetServices.class,
              (request, writer) -> {},
              reader -> new Request.GetServices()),
          new MessageFormat<>(
              235,
              Response.Services.class,
              (response, writer) ->
                  writer.writeList(response.services(), ControlFormats::writeService),
              reader -> new Response.Services(reader.readList(ControlFormats::readService))),
          new MessageFormat<>(
              199,
              Response.DiskUsage.class,
              (usage, writer) ->
                  writer.writeVarint(usage.availableBytes()).writeVarint(usage.dataBytes()),
              reader -> new Response.DiskUsage(reader.readVarint(), reader.readVarint())));

  private ControlFormats() {}

  private static void writeNodeStatus(Response.NodeStatus status, ByteWriter writer) {
    PlacementFormat.writeMember(status.member(), writer);
    writer
        .writeVarint(status.placementVersion())
        .writeVarint(status.maxFormatVersion())
        .writeVarint(status.controllerId())
        .writeList(status.ledGroups(), ControlFormats::writeGroupStatus)
        .writeList(status.waitReasons(), (reason, target) -> target.writeString(reason));
  }

  private static Response.NodeStatus readNodeStatus(ByteReader reader) {
    return new Response.NodeStatus(
        PlacementFormat.readMember(reader),
        reader.readVarint(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readList(ControlFormats::readGroupStatus),
        reader.readList(ByteReader::readString));
  }

  private static void writeService(ServiceSample sample, ByteWriter writer) {
    writer
        .writeString(sample.service())
        .writeVarint(sample.responseCount())
        .writeVarint(sample.refusalCount())
        .writeVarint(sample.ambiguousCount())
        .writeVarint(sample.inFlightCount())
        .writeVarint(sample.waitingCount())
        .writeBoolean(sample.isFailing())
        .writeBoolean(sample.isCircuitOpen());
  }

  private static ServiceSample readService(ByteReader reader) {
    return new ServiceSample(
        reader.readString(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  private static void writeGroupStatus(Response.GroupStatus status, ByteWriter writer) {
    writer
        .writeVarint(status.group())
        .writeVarint(status.term())
        .writeVarint(status.generation())
        .writeBoolean(status.settled());
    PlacementFormat.writeNodeIds(status.inSyncReplicas(), writer);
    writer
        .writeVarint(status.maxLagEntries())
        .writeLong(Double.doubleToLongBits(status.runsPerSecond()))
        .writeVarint(status.commitLatencyMicros())
        .writeList(
            status.hotKeys(),
            (key, target) ->
                target
                    .writeString(key.keyType())
                    .writeString(key.key())
                    .writeVarint(key.runsPerSecond()))
        .writeBoolean(status.callsSuspended())
        .writeBoolean(status.pending())
        .writeLong(Double.doubleToLongBits(status.busyShare()))
        .writeVarint(status.storedBytes())
        .writeVarint(status.divisibleBytes());
  }

  private static Response.GroupStatus readGroupStatus(ByteReader reader) {
    return new Response.GroupStatus(
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarintAsInt(),
        reader.readBoolean(),
        PlacementFormat.readNodeIds(reader),
        reader.readVarint(),
        Double.longBitsToDouble(reader.readLong()),
        reader.readVarint(),
        reader.readList(
            source ->
                new Response.HotKey(source.readString(), source.readString(), source.readVarint())),
        reader.readBoolean(),
        reader.readBoolean(),
        Double.longBitsToDouble(reader.readLong()),
        reader.readVarint(),
        reader.readVarint());
  }
}
