package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of each {@link Response}. Tags are between 128 and 255, and are never reused. */
final class ResponseFormats {
  private static final InputResult.Status[] INPUT_STATUSES = InputResult.Status.values();

  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              128, Response.Done.class, (response, writer) -> {}, reader -> new Response.Done()),
          new MessageFormat<>(
              153,
              Response.WriteSchedule.class,
              (response, writer) ->
                  writer.writeVarint(response.intervalNanos()).writeLong(response.writeNanos()),
              reader -> new Response.WriteSchedule(reader.readVarint(), reader.readLong())),
          new MessageFormat<>(
              190,
              Response.ShortageReport.class,
              (response, writer) -> writer.writeEnum(response.shortage()),
              reader -> new Response.ShortageReport(reader.readEnum(Shortage.values()))),
          new MessageFormat<>(
              253,
              Response.CrashEvidence.class,
              (evidence, writer) ->
                  writer
                      .writeList(evidence.crashes(), Crash::writeTo)
                      .writeList(evidence.trialIds(), (id, out) -> out.writeLong(id)),
              reader ->
                  new Response.CrashEvidence(
                      reader.readList(Crash::readFrom), reader.readList(ByteReader::readLong))),
          new MessageFormat<>(
              189,
              Response.HandoverPending.class,
              (response, writer) -> {},
              reader -> new Response.HandoverPending()),
          new MessageFormat<>(
              240,
              Response.ArchiveQuery.class,
              (query, writer) -> writer.writeLong(query.instanceId()).writeVarint(query.round()),
              reader -> new Response.ArchiveQuery(reader.readLong(), reader.readVarint())),
          new MessageFormat<>(
              241,
              Response.ArchiveProgress.class,
              ResponseFormats::writeArchiveProgress,
              ResponseFormats::readArchiveProgress),
          new MessageFormat<>(
              129,
              Response.Failure.class,
              (response, writer) ->
                  writer
                      .writeEnum(response.code())
                      .writeString(response.message())
                      .writeVarint(response.leaderId())
                      .writeVarint(response.retryAfterMillis()),
              reader ->
                  new Response.Failure(
                      reader.readEnum(ErrorCode.values()),
                      reader.readString(),
                      reader.readVarintAsInt(),
                      reader.readVarint())),
          new MessageFormat<>(
              130,
              Response.Metadata.class,
              ResponseFormats::writeMetadata,
              ResponseFormats::readMetadata),
          new MessageFormat<>(
              131,
              Response.Leader.class,
              ResponseFormats::writeLeader,
              ResponseFormats::readLeader),
          new MessageFormat<>(
              132,
              Response.ProducerOpened.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.epoch())
                      .writeVarint(response.lastPosition())
                      .writeVarint(response.settledPosition()),
              reader ->
                  new Response.ProducerOpened(
                      reader.readVarint(), reader.readVarint(), reader.readVarint())),
          new MessageFormat<>(
              150,
              Response.ProducerState.class,
              (response, writer) ->
                  response
                      .token()
                      .writeTo(
                          writer
                              .writeBoolean(response.isOpen())
                              .writeVarint(response.epoch())
                              .writeVarint(response.lastPosition())
                              .writeVarint(response.settledPosition())
                              .writeVarint(response.settledEpoch())
                              .writeVarint(response.firstEpoch())
                              .writeVarint(response.lastRefusedPosition())),
              reader ->
                  new Response.ProducerState(
                      reader.readBoolean(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      PositionToken.read(reader))),
          new MessageFormat<>(
              133,
              Response.Produced.class,
              (response, writer) ->
                  writer
                      .writeList(response.results(), ResponseFormats::writeResult)
                      .writeVarint(response.credit().inputIntervalNanos())
                      .writeVarint(response.credit().queueNanos())
                      .writeVarint(response.credit().targetQueueNanos()),
              reader ->
                  new Response.Produced(
                      reader.readList(ResponseFormats::readResult),
                      new Credit(reader.readVarint(), reader.readVarint(), reader.readVarint()))),
          new MessageFormat<>(
              134,
              Response.InputsCompleted.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.partition())
                      .writeString(response.producer())
                      .writeList(response.results(), ResponseFormats::writeResult),
              reader ->
                  new Response.InputsCompleted(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readList(ResponseFormats::readResult))),
          new MessageFormat<>(
              135,
              Response.KeyState.class,
              ResponseFormats::writeKeyState,
              ResponseFormats::readKeyState),
          new MessageFormat<>(
              136,
              Response.MapEntries.class,
              (response, writer) ->
                  writer
                      .writeList(response.entries(), ResponseFormats::writeNamedValue)
                      .writeBoolean(response.hasMore()),
              reader ->
                  new Response.MapEntries(
                      reader.readList(ResponseFormats::readNamedValue), reader.readBoolean())),
          new MessageFormat<>(
              147,
              Response.MapNames.class,
              (response, writer) ->
                  writer
                      .writeList(response.names(), ResponseFormats::writeString)
                      .writeBoolean(response.hasMore()),
              reader ->
                  new Response.MapNames(
                      reader.readList(ByteReader::readString), reader.readBoolean())),
          new MessageFormat<>(
              137,
              Response.Failures.class,
              (response, writer) ->
                  writer
                      .writeList(response.failures(), ResponseFormats::writeFailure)
                      .writeBytes(response.nextPageToken()),
              reader ->
                  new Response.Failures(
                      reader.readList(ResponseFormats::readFailure), reader.readBytes())),
          new MessageFormat<>(
              151,
              Response.StoredOutcomes.class,
              (response, writer) ->
                  writer
                      .writeList(response.results(), ResponseFormats::writeResult)
                      .writeBytes(response.nextPageToken()),
              reader ->
                  new Response.StoredOutcomes(
                      reader.readList(ResponseFormats::readResult), reader.readBytes())),
          new MessageFormat<>(
              138,
              Response.PartitionStatus.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.invocationCount())
                      .writeVarint(response.backlogBytes())
                      .writeVarint(response.timerLagMillis())
                      .writeVarint(response.callAgeMillis())
                      .writeVarint(response.pausedKeyCount())
                      .writeString(response.inputRefusal())
                      .writeList(response.subscriptions(), ResponseFormats::writeLag)
                      .writeRaw(encodeArchiveStatus(response.archive())),
              reader ->
                  new Response.PartitionStatus(
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readString(),
                      reader.readList(ResponseFormats::readLag),
                      readArchiveStatus(reader))),
          new MessageFormat<>(
              139,
              Response.Members.class,
              (response, writer) ->
                  writer
                      .writeList(response.members(), ResponseFormats::writeString)
                      .writeBoolean(response.complete())
                      .writeList(
                          response.contendedPartitions(),
                          (partition, target) -> target.writeVarint(partition)),
              reader ->
                  new Response.Members(
                      reader.readList(ByteReader::readString),
                      reader.readBoolean(),
                      reader.readList(ByteReader::readVarintAsInt))),
          new MessageFormat<>(
              140, Response.Claimed.class, ResponseFormats::writeClaim, ResponseFormats::readClaim),
          new MessageFormat<>(
              152,
              Response.ClaimResult.class,
              (response, writer) ->
                  writeClaim(response.claim(), writer.writeBoolean(response.isClaimed())),
              reader -> new Response.ClaimResult(reader.readBoolean(), readClaim(reader))),
          new MessageFormat<>(
              144,
              Response.CommandResult.class,
              (response, writer) ->
                  writer.writeBoolean(response.applied()).writeLong(response.version()),
              reader -> new Response.CommandResult(reader.readBoolean(), reader.readLong())),
          new MessageFormat<>(
              143,
              Response.Submitted.class,
              (response, writer) ->
                  writer.writeEnum(response.status()).writeBytes(response.detail()),
              reader ->
                  new Response.Submitted(
                      reader.readEnum(InputResult.Status.values()), reader.readBytes())),
          new MessageFormat<>(
              141,
              Response.Emits.class,
              (response, writer) ->
                  writer.writeLong(response.historyId()).writeBytes(response.block()),
              reader -> new Response.Emits(reader.readLong(), reader.readBytes())),
          new MessageFormat<>(
              220,
              Response.PeekedEmits.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.previousSequence())
                      .writeLong(response.historyId())
                      .writeBytes(response.block()),
              reader ->
                  new Response.PeekedEmits(
                      reader.readVarint(), reader.readLong(), reader.readBytes())),
          new MessageFormat<>(
              142,
              Response.Preview.class,
              (response, writer) ->
                  writer
                      .writeString(response.output())
                      .writeString(response.keyType())
                      .writeString(response.key())
                      .writeBytes(response.payload()),
              reader ->
                  new Response.Preview(
                      reader.readString(),
                      reader.readString(),
                      reader.readString(),
                      reader.readBytes())));

  private ResponseFormats() {}

  private static void writeMetadata(Response.Metadata metadata, ByteWriter writer) {
    writer.writeVarint(metadata.nodeId());
    PlacementFormat.writePlacement(metadata.placement(), writer);
    writer
        .writeList(metadata.leaders(), ResponseFormats::writeLeader)
        .writeList(metadata.keyTypes(), ResponseFormats::writeString)
        .writeList(metadata.outputs(), ResponseFormats::writeString);
  }

  private static Response.Metadata readMetadata(ByteReader reader) {
    return new Response.Metadata(
        reader.readVarintAsInt(),
        PlacementFormat.readPlacement(reader),
        reader.readList(ResponseFormats::readLeader),
        reader.readList(ByteReader::readString),
        reader.readList(ByteReader::readString));
  }

  private static void writeLeader(Response.Leader leader, ByteWriter writer) {
    writer
        .writeVarint(leader.partition())
        .writeVarint(leader.term())
        .writeVarint(leader.leaderId());
  }

  private static Response.Leader readLeader(ByteReader reader) {
    return new Response.Leader(
        reader.readVarintAsInt(), reader.readVarint(), reader.readVarintAsInt());
  }

  private static void writeResult(InputResult result, ByteWriter writer) {
    writer.writeVarint(result.position()).writeEnum(result.status()).writeBytes(result.detail());
  }

  private static InputResult readResult(ByteReader reader) {
    return new InputResult(
        reader.readVarint(), reader.readEnum(INPUT_STATUSES), reader.readBytes());
  }

  private static void writeKeyState(Response.KeyState state, ByteWriter writer) {
    writer
        .writeList(state.values(), ResponseFormats::writeNamedValue)
        .writeList(state.timers(), ResponseFormats::writeTimer)
        .writeBoolean(state.paused())
        .writeVarint(state.inboxSize())
        .writeVarint(state.openInvocationId())
        .writeList(state.openCallIds(), ResponseFormats::writeString)
        .writeList(state.openCalls(), OperatorFormats::writeOpenCall)
        .writeString(state.error())
        .writeBoolean(state.openInvocation() != null);
    if (state.openInvocation() != null) {
      JournalFormats.writeRecord(state.openInvocation(), writer);
    }
  }

  private static Response.KeyState readKeyState(ByteReader reader) {
    return new Response.KeyState(
        reader.readList(ResponseFormats::readNamedValue),
        reader.readList(ResponseFormats::readTimer),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readList(ByteReader::readString),
        reader.readList(OperatorFormats::readOpenCall),
        reader.readString(),
        reader.readBoolean() ? JournalFormats.readRecord(reader) : null);
  }

  private static void writeNamedValue(Response.NamedValue value, ByteWriter writer) {
    writer.writeString(value.name()).writeBytes(value.value());
  }

  private static Response.NamedValue readNamedValue(ByteReader reader) {
    return new Response.NamedValue(reader.readString(), reader.readBytes());
  }

  private static void writeTimer(Response.Timer timer, ByteWriter writer) {
    writer.writeString(timer.name()).writeVarint(timer.dueTimeMillis());
  }

  private static Response.Timer readTimer(ByteReader reader) {
    return new Response.Timer(reader.readString(), reader.readVarint());
  }

  private static void writeFailure(Response.FailedInvocation failure, ByteWriter writer) {
    writer
        .writeString(failure.keyType())
        .writeString(failure.key())
        .writeVarint(failure.invocationId())
        .writeString(failure.error());
  }

  private static Response.FailedInvocation readFailure(ByteReader reader) {
    return new Response.FailedInvocation(
        reader.readString(), reader.readString(), reader.readVarint(), reader.readString());
  }

  private static void writeLag(Response.SubscriptionLag lag, ByteWriter writer) {
    writer.writeString(lag.output()).writeString(lag.subscription()).writeVarint(lag.emitCount());
  }

  private static Response.SubscriptionLag readLag(ByteReader reader) {
    return new Response.SubscriptionLag(
        reader.readString(), reader.readString(), reader.readVarint());
  }

  private static void writeString(String value, ByteWriter writer) {
    writer.writeString(value);
  }

  private static void writeClaim(Response.Claimed claim, ByteWriter writer) {
    writer
        .writeVarint(claim.epoch())
        .writeVarint(claim.acknowledgedSequence())
        .writeLong(claim.historyId());
  }

  private static Response.Claimed readClaim(ByteReader reader) {
    return new Response.Claimed(reader.readVarint(), reader.readVarint(), reader.readLong());
  }

  private static byte[] encodeArchiveStatus(Response.ArchiveStatus status) {
    return new ByteWriter()
        .writeBoolean(status.enabled())
        .writeVarint(status.lagMillis())
        .writeVarint(status.backlogBytes())
        .writeVarint(status.maxBacklogBytes())
        .writeString(status.problem())
        .toByteArray();
  }

  private static Response.ArchiveStatus readArchiveStatus(ByteReader reader) {
    return new Response.ArchiveStatus(
        reader.readBoolean(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readString());
  }

  static void writeArchiveProgress(Response.ArchiveProgress progress, ByteWriter writer) {
    writer
        .writeLong(progress.instanceId())
        .writeVarint(progress.round())
        .writeVarint(progress.timelineId())
        .writeVarint(progress.partitionCount())
        .writeList(progress.positions(), ResponseFormats::writeArchivePosition);
  }

  static Response.ArchiveProgress readArchiveProgress(ByteReader reader) {
    return new Response.ArchiveProgress(
        reader.readLong(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarintAsInt(),
        reader.readList(ResponseFormats::readArchivePosition));
  }

  private static void writeArchivePosition(Response.ArchivePosition position, ByteWriter writer) {
    writer
        .writeVarint(position.partition())
        .writeVarint(position.commitIndex())
        .writeVarint(position.archivedIndex());
  }

  private static Response.ArchivePosition readArchivePosition(ByteReader reader) {
    return new Response.ArchivePosition(
        reader.readVarintAsInt(), reader.readVarint(), reader.readVarint());
  }
}
