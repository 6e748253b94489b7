package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of the messages that recover from a lost majority. */
final class RecoveryFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              100,
              RecoveryMessage.Query.class,
              (query, writer) ->
                  writer.writeLong(query.timestamp()).writeBoolean(query.isApplying()),
              reader -> new RecoveryMessage.Query(reader.readLong(), reader.readBoolean())),
          new MessageFormat<>(
              103,
              RecoveryMessage.Conflict.class,
              (conflict, writer) -> writer.writeLong(conflict.timestamp()),
              reader -> new RecoveryMessage.Conflict(reader.readLong())),
          new MessageFormat<>(
              101,
              RecoveryMessage.NodeState.class,
              RecoveryFormats::writeNodeState,
              RecoveryFormats::readNodeState),
          new MessageFormat<>(
              247,
              RecoveryMessage.DivergedState.class,
              (diverged, writer) -> {
                writeNodeState(diverged.state(), writer);
                PlacementFormat.writeLineages(diverged.lineages(), writer);
              },
              reader ->
                  new RecoveryMessage.DivergedState(
                      readNodeState(reader), PlacementFormat.readLineages(reader))),
          new MessageFormat<>(
              102,
              RecoveryMessage.ClockConfirmation.class,
              (confirmation, writer) -> writer.writeLong(confirmation.clockOffsetNanos()),
              reader -> new RecoveryMessage.ClockConfirmation(reader.readLong())),
          new MessageFormat<>(
              105,
              Request.Recover.class,
              RecoveryFormats::writeRequest,
              RecoveryFormats::readRequest),
          new MessageFormat<>(
              107,
              Request.SkipArchiveCheck.class,
              (request, writer) -> {},
              reader -> new Request.SkipArchiveCheck()),
          new MessageFormat<>(
              66,
              Request.EnableCalls.class,
              (request, writer) ->
                  writer.writeVarint(request.partition()).writeVarint(request.recoveryId()),
              reader ->
                  new Request.EnableCalls(reader.readVarintAsInt(), reader.readVarintAsInt())),
          new MessageFormat<>(
              106,
              Request.GetLoss.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeList(request.recoveryIds(), (id, target) -> target.writeVarint(id)),
              reader ->
                  new Request.GetLoss(
                      reader.readVarintAsInt(), reader.readList(ByteReader::readVarintAsInt))),
          new MessageFormat<>(
              231,
              Response.PartitionLoss.class,
              RecoveryFormats::writeLoss,
              RecoveryFormats::readLoss),
          new MessageFormat<>(
              108,
              Request.GetAncestorOutboxes.class,
              (request, writer) -> writer.writeVarint(request.partition()),
              reader -> new Request.GetAncestorOutboxes(reader.readVarintAsInt())),
          new MessageFormat<>(
              232,
              Response.AncestorOutboxes.class,
              (outboxes, writer) -> writer.writeList(outboxes.ends(), Response.OutboxEnd::writeTo),
              reader ->
                  new Response.AncestorOutboxes(reader.readList(Response.OutboxEnd::readFrom))),
          new MessageFormat<>(
              109,
              Request.GetLostCallSearch.class,
              (request, writer) -> writer.writeVarint(request.partition()),
              reader -> new Request.GetLostCallSearch(reader.readVarintAsInt())),
          new MessageFormat<>(
              233,
              Response.LostCallSearch.class,
              (search, writer) -> writer.writeBoolean(search.isComplete()),
              reader -> new Response.LostCallSearch(reader.readBoolean())),
          new MessageFormat<>(
              230,
              Response.RecoveryPlan.class,
              RecoveryFormats::writePlan,
              RecoveryFormats::readPlan));

  private RecoveryFormats() {}

  private static void writeNodeState(RecoveryMessage.NodeState state, ByteWriter writer) {
    writer
        .writeLong(state.timestamp())
        .writeLong(state.bootId())
        .writeVarint(state.timelineId())
        .writeVarint(state.placementVersion())
        .writeLong(state.wallClockMillis())
        .writeLong(state.clockOffsetNanos())
        .writeList(state.copies(), RecoveryFormats::writeCopy);
  }

  private static RecoveryMessage.NodeState readNodeState(ByteReader reader) {
    return new RecoveryMessage.NodeState(
        reader.readLong(),
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readLong(),
        reader.readLong(),
        reader.readList(RecoveryFormats::readCopy));
  }

  private static void writeCopy(RecoveryMessage.Copy copy, ByteWriter writer) {
    writer
        .writeVarint(copy.group())
        .writeEnum(copy.status())
        .writeVarint(copy.lastEntry().index())
        .writeVarint(copy.lastEntry().term())
        .writeVarint(copy.lastChange().index())
        .writeVarint(copy.lastChange().term())
        .writeVarint(copy.lastChangeTime())
        .writeBoolean(copy.isComplete());
    PlacementFormat.writeNodeIds(copy.voters(), writer);
  }

  private static RecoveryMessage.Copy readCopy(ByteReader reader) {
    return new RecoveryMessage.Copy(
        reader.readVarintAsInt(),
        reader.readEnum(RecoveryMessage.CopyStatus.values()),
        new RecoveryMessage.Position(reader.readVarint(), reader.readVarint()),
        new RecoveryMessage.Position(reader.readVarint(), reader.readVarint()),
        reader.readVarint(),
        reader.readBoolean(),
        PlacementFormat.readNodeIds(reader));
  }

  private static void writeRequest(Request.Recover request, ByteWriter writer) {
    PlacementFormat.writeNodeIds(request.lostNodeIds(), writer);
    writer
        .writeVarint(request.sourceNodeId())
        .writeBoolean(request.ignoresArchive())
        .writeBoolean(request.acceptsEmptyPartitions())
        .writeLong(request.wallClockMillis())
        .writeLong(request.planId());
  }

  private static Request.Recover readRequest(ByteReader reader) {
    return new Request.Recover(
        PlacementFormat.readNodeIds(reader),
        reader.readVarintAsInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readLong(),
        reader.readLong());
  }

  private static void writePlan(Response.RecoveryPlan plan, ByteWriter writer) {
    writer
        .writeLong(plan.id())
        .writeBoolean(plan.applied())
        .writeList(plan.partitions(), RecoveryFormats::writePartition)
        .writeBoolean(plan.refoundsControlGroup());
    PlacementFormat.writeNodeIds(plan.silentNodeIds(), writer);
    writer
        .writeList(
            plan.clockErrors(),
            (error, target) -> target.writeVarint(error.nodeId()).writeLong(error.offsetMillis()))
        .writeList(plan.waitingPartitions(), (partition, target) -> target.writeVarint(partition))
        .writeList(plan.keylessPartitions(), (partition, target) -> target.writeVarint(partition))
        .writeList(plan.refusals(), (refusal, target) -> target.writeString(refusal));
  }

  private static Response.RecoveryPlan readPlan(ByteReader reader) {
    return new Response.RecoveryPlan(
        reader.readLong(),
        reader.readBoolean(),
        reader.readList(RecoveryFormats::readPartition),
        reader.readBoolean(),
        PlacementFormat.readNodeIds(reader),
        reader.readList(
            source -> new Response.ClockError(source.readVarintAsInt(), source.readLong())),
        reader.readList(ByteReader::readVarintAsInt),
        reader.readList(ByteReader::readVarintAsInt),
        reader.readList(ByteReader::readString));
  }

  private static void writePartition(Response.PartitionRecovery recovery, ByteWriter writer) {
    writer
        .writeVarint(recovery.partition())
        .writeVarint(recovery.sourceNodeId())
        .writeVarint(recovery.lastIndex())
        .writeVarint(recovery.lastEntryTime())
        .writeVarint(recovery.newerArchiveTime());
    PlacementFormat.writeNodeIds(recovery.lostNodeIds(), writer);
    PlacementFormat.writeNodeIds(recovery.divergedNodeIds(), writer);
  }

  private static Response.PartitionRecovery readPartition(ByteReader reader) {
    return new Response.PartitionRecovery(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        PlacementFormat.readNodeIds(reader),
        PlacementFormat.readNodeIds(reader));
  }

  private static void writeLoss(Response.PartitionLoss loss, ByteWriter writer) {
    writer
        .writeBoolean(loss.callsSuspended())
        .writeVarint(loss.recoveryId())
        .writeVarint(loss.firstRecoveryId())
        .writeVarint(loss.startTime())
        .writeVarint(loss.endTime())
        .writeVarint(loss.lostMessageCount())
        .writeList(loss.sent(), RecoveryFormats::writeFlow)
        .writeList(loss.received(), RecoveryFormats::writeFlow);
  }

  private static Response.PartitionLoss readLoss(ByteReader reader) {
    return new Response.PartitionLoss(
        reader.readBoolean(),
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readList(RecoveryFormats::readFlow),
        reader.readList(RecoveryFormats::readFlow));
  }

  private static void writeFlow(Response.MessageFlow flow, ByteWriter writer) {
    writer
        .writeVarint(flow.partition())
        .writeVarint(flow.recoveryId())
        .writeVarint(flow.lastSequence())
        .writeVarint(flow.acknowledgedSequence())
        .writeVarint(flow.skippedCount());
  }

  private static Response.MessageFlow readFlow(ByteReader reader) {
    return new Response.MessageFlow(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint());
  }
}
