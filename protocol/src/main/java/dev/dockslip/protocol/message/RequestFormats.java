package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.TraceContext;
import java.util.List;

/** The encoding of each {@link Request}. Tags are between 1 and 127, and are never reused. */
final class RequestFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              1,
              Request.Ping.class,
              (request, writer) -> writer.writeLong(request.clientNanos()),
              reader -> new Request.Ping(reader.readLong())),
          new MessageFormat<>(
              52,
              Request.GetWriteSchedule.class,
              (request, writer) ->
                  writer
                      .writeLong(request.clientNanos())
                      .writeBoolean(request.endsScheduledWrite()),
              reader -> new Request.GetWriteSchedule(reader.readLong(), reader.readBoolean())),
          new MessageFormat<>(
              2,
              Request.GetMetadata.class,
              (request, writer) -> {},
              reader -> new Request.GetMetadata()),
          new MessageFormat<>(
              3,
              Request.WatchPreviews.class,
              (request, writer) ->
                  writer
                      .writeString(request.output())
                      .writeString(request.key())
                      .writeBoolean(request.enabled()),
              reader ->
                  new Request.WatchPreviews(
                      reader.readString(), reader.readString(), reader.readBoolean())),
          new MessageFormat<>(
              4,
              Request.OpenProducer.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.producer())
                      .writeVarint(request.epoch())
                      .writeLong(request.instanceId()),
              reader ->
                  new Request.OpenProducer(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readLong())),
          new MessageFormat<>(
              60,
              Request.OpenNamedProducer.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.producer())
                      .writeVarint(request.epoch())
                      .writeVarint(request.previousEpoch())
                      .writeLong(request.instanceId())
                      .writeBoolean(request.retainsReplies())
                      .writeBoolean(request.comparesJson()),
              reader ->
                  new Request.OpenNamedProducer(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readLong(),
                      reader.readBoolean(),
                      reader.readBoolean())),
          new MessageFormat<>(
              5, Request.Produce.class, ProduceFormat::writeFields, ProduceFormat::readFields),
          new MessageFormat<>(
              17,
              Request.SubmitEvent.class,
              (request, writer) -> {
                writeKey(request, writer)
                    .writeString(request.idempotencyKey())
                    .writeList(
                        request.previousIdempotencyKeys(), (key, output) -> output.writeString(key))
                    .writeBytes(request.payload())
                    .writeVarint(request.maxWaitMillis());
                TraceContext.writeNullable(request.traceContext(), writer);
                writer.writeVarint(request.submitNanos());
              },
              reader ->
                  new Request.SubmitEvent(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString(),
                      reader.readList(ByteReader::readString),
                      reader.readBytes(),
                      reader.readVarint(),
                      TraceContext.readNullable(reader),
                      reader.readVarint())),
          new MessageFormat<>(
              6,
              Request.ReadKey.class,
              (request, writer) -> writeKey(request, writer).writeString(request.valueName()),
              reader ->
                  new Request.ReadKey(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString())),
          new MessageFormat<>(
              7,
              Request.ReadMapEntries.class,
              (request, writer) ->
                  writeKey(request, writer)
                      .writeString(request.mapName())
                      .writeString(request.firstEntryKey())
                      .writeInt(request.limit()),
              reader ->
                  new Request.ReadMapEntries(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString(),
                      reader.readInt())),
          new MessageFormat<>(
              26,
              Request.ListMapNames.class,
              RequestFormats::writeKey,
              reader ->
                  new Request.ListMapNames(
                      reader.readVarintAsInt(), reader.readString(), reader.readString())),
          new MessageFormat<>(
              27,
              Request.ListKeyDeadLetters.class,
              RequestFormats::writeKey,
              reader ->
                  new Request.ListKeyDeadLetters(
                      reader.readVarintAsInt(), reader.readString(), reader.readString())),
          new MessageFormat<>(
              8,
              Request.ControlKey.class,
              (request, writer) ->
                  writeKey(request, writer)
                      .writeEnum(request.action())
                      .writeVarint(request.invocationId())
                      .writeLong(request.commandId())
                      .writeLong(request.expectedVersion()),
              reader ->
                  new Request.ControlKey(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readEnum(Request.KeyAction.values()),
                      reader.readVarint(),
                      reader.readLong(),
                      reader.readLong())),
          new MessageFormat<>(
              9,
              Request.ResolveCall.class,
              (request, writer) ->
                  writeKey(request, writer)
                      .writeString(request.callId())
                      .writeInt(request.refusalStatus())
                      .writeBytes(request.body()),
              reader ->
                  new Request.ResolveCall(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString(),
                      reader.readInt(),
                      reader.readBytes())),
          new MessageFormat<>(
              10,
              Request.ListFailures.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeEnum(request.kind())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.ListFailures(
                      reader.readVarintAsInt(),
                      reader.readEnum(Request.FailureKind.values()),
                      reader.readBytes())),
          new MessageFormat<>(
              61,
              Request.ListStoredOutcomes.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.producer())
                      .writeVarint(request.firstPosition())
                      .writeVarint(request.lastPosition())
                      .writeBoolean(request.listsReplies())
                      .writeVarint(request.maxReplyBytes())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.ListStoredOutcomes(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readBoolean(),
                      reader.readVarintAsInt(),
                      reader.readBytes())),
          new MessageFormat<>(
              11,
              Request.GetPartitionStatus.class,
              (request, writer) -> writer.writeVarint(request.partition()),
              reader -> new Request.GetPartitionStatus(reader.readVarintAsInt())),
          new MessageFormat<>(
              12,
              Request.JoinSubscription.class,
              (request, writer) ->
                  writeSubscription(request, writer)
                      .writeString(request.member())
                      .writeVarint(request.timeoutMillis())
                      .writeList(
                          request.heldPartitions(),
                          (partition, target) -> target.writeVarint(partition)),
              reader ->
                  new Request.JoinSubscription(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readList(ByteReader::readVarintAsInt))),
          new MessageFormat<>(
              13,
              Request.Claim.class,
              RequestFormats::writeSubscription,
              reader ->
                  new Request.Claim(
                      reader.readVarintAsInt(), reader.readString(), reader.readString())),
          new MessageFormat<>(
              62,
              Request.ConditionalClaim.class,
              (request, writer) ->
                  writeSubscription(request, writer).writeLong(request.expectedEpoch()),
              reader ->
                  new Request.ConditionalClaim(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readLong())),
          new MessageFormat<>(
              14,
              Request.Fetch.class,
              (request, writer) ->
                  writeSubscription(request, writer)
                      .writeVarint(request.epoch())
                      .writeVarint(request.afterSequence())
                      .writeLong(request.historyId())
                      .writeInt(request.maxBytes())
                      .writeVarint(request.maxWaitMillis()),
              reader ->
                  new Request.Fetch(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readLong(),
                      reader.readInt(),
                      reader.readVarint())),
          new MessageFormat<>(
              15,
              Request.Acknowledge.class,
              (request, writer) ->
                  writeSubscription(request, writer)
                      .writeVarint(request.epoch())
                      .writeVarint(request.sequence())
                      .writeLong(request.historyId()),
              reader ->
                  new Request.Acknowledge(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readVarint(),
                      reader.readLong())),
          new MessageFormat<>(
              90,
              Request.PeekEmits.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.output())
                      .writeVarint(request.afterSequence())
                      .writeLong(request.historyId())
                      .writeVarint(request.maxWaitMillis()),
              reader ->
                  new Request.PeekEmits(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readVarint(),
                      reader.readLong(),
                      reader.readVarint())),
          new MessageFormat<>(
              16,
              Request.DeleteSubscription.class,
              (request, writer) ->
                  writeSubscription(request, writer).writeLong(request.expectedVersion()),
              reader ->
                  new Request.DeleteSubscription(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readLong())));

  private RequestFormats() {}

  static ByteWriter writeKey(Request.ToKey request, ByteWriter writer) {
    return writer
        .writeVarint(request.partition())
        .writeString(request.keyType())
        .writeString(request.key());
  }

  private static ByteWriter writeSubscription(Request.ToSubscription request, ByteWriter writer) {
    return writer
        .writeVarint(request.partition())
        .writeString(request.output())
        .writeString(request.subscription());
  }
}
