package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of operators' requests about open calls and purges, and of their responses. */
final class OperatorFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              42,
              Request.StopCall.class,
              (request, writer) ->
                  RequestFormats.writeKey(request, writer).writeString(request.callId()),
              reader ->
                  new Request.StopCall(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readString())),
          new MessageFormat<>(
              43,
              Request.ListOpenCalls.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeVarint(request.minAgeMillis())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.ListOpenCalls(
                      reader.readVarintAsInt(), reader.readVarint(), reader.readBytes())),
          new MessageFormat<>(
              44,
              Request.PurgeInbox.class,
              (request, writer) ->
                  RequestFormats.writeKey(request, writer)
                      .writeLong(request.commandId())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.PurgeInbox(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readLong(),
                      reader.readBytes())),
          new MessageFormat<>(
              45,
              Request.DiscardDeadLetters.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.keyType())
                      .writeString(request.errorText())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.DiscardDeadLetters(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readBytes())),
          new MessageFormat<>(
              46,
              Request.DiscardEmits.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.output())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.DiscardEmits(
                      reader.readVarintAsInt(), reader.readString(), reader.readBytes())),
          new MessageFormat<>(
              47,
              Request.PurgeKeyType.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.keyType())
                      .writeBytes(request.pageToken()),
              reader ->
                  new Request.PurgeKeyType(
                      reader.readVarintAsInt(), reader.readString(), reader.readBytes())),
          new MessageFormat<>(
              162,
              Response.Purged.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.deletedCount())
                      .writeBytes(response.nextPageToken())
                      .writeBoolean(response.waiting()),
              reader ->
                  new Response.Purged(
                      reader.readVarint(), reader.readBytes(), reader.readBoolean())),
          new MessageFormat<>(
              160,
              Response.CallStopped.class,
              (response, writer) -> writer.writeBoolean(response.resolvable()),
              reader -> new Response.CallStopped(reader.readBoolean())),
          new MessageFormat<>(
              161,
              Response.OpenCalls.class,
              (response, writer) ->
                  writer
                      .writeList(response.calls(), OperatorFormats::writeOpenCall)
                      .writeBytes(response.nextPageToken()),
              reader ->
                  new Response.OpenCalls(
                      reader.readList(OperatorFormats::readOpenCall), reader.readBytes())));

  private OperatorFormats() {}

  static void writeOpenCall(Response.OpenCall call, ByteWriter writer) {
    writer
        .writeString(call.keyType())
        .writeString(call.key())
        .writeString(call.callId())
        .writeString(call.name())
        .writeString(call.service())
        .writeBytes(call.request())
        .writeEnum(call.state())
        .writeBoolean(call.awaited())
        .writeVarint(call.startTimeMillis())
        .writeVarint(call.attemptCount())
        .writeString(call.lastError())
        .writeString(call.applicationVersion());
  }

  static Response.OpenCall readOpenCall(ByteReader reader) {
    return new Response.OpenCall(
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readString(),
        reader.readBytes(),
        reader.readEnum(Response.CallState.values()),
        reader.readBoolean(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readString(),
        reader.readString());
  }
}
