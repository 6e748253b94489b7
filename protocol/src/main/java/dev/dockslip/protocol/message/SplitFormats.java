package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of {@link SplitMessage}s, and of the other messages that splits need. */
final class SplitFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              200,
              SplitMessage.ProgressQuery.class,
              (query, writer) -> writer.writeVarint(query.targetId()),
              reader -> new SplitMessage.ProgressQuery(reader.readVarintAsInt())),
          new MessageFormat<>(
              201,
              SplitMessage.Batch.class,
              (batch, writer) ->
                  batch
                      .attempt()
                      .writeTo(writer.writeVarint(batch.targetId()))
                      .writeVarint(batch.number())
                      .writeBoolean(batch.isLast())
                      .writeBytes(batch.changes()),
              reader ->
                  new SplitMessage.Batch(
                      reader.readVarintAsInt(),
                      SplitMessage.Attempt.readFrom(reader),
                      reader.readVarint(),
                      reader.readBoolean(),
                      reader.readBytes())),
          new MessageFormat<>(
              202,
              SplitMessage.Progress.class,
              SplitFormats::writeProgress,
              SplitFormats::readProgress),
          new MessageFormat<>(
              203,
              SplitMessage.HoldQuery.class,
              (query, writer) -> writer.writeVarint(query.targetId()).writeVarint(query.childId()),
              reader ->
                  new SplitMessage.HoldQuery(reader.readVarintAsInt(), reader.readVarintAsInt())),
          new MessageFormat<>(
              204,
              SplitMessage.Holds.class,
              (holds, writer) -> writer.writeVarint(holds.targetId()).writeBytes(holds.streams()),
              reader -> new SplitMessage.Holds(reader.readVarintAsInt(), reader.readBytes())),
          new MessageFormat<>(
              205,
              SplitMessage.EntryQuery.class,
              (query, writer) ->
                  writer
                      .writeVarint(query.targetId())
                      .writeVarint(query.descendantId())
                      .writeLong(query.queryId())
                      .writeVarint(query.index()),
              reader ->
                  new SplitMessage.EntryQuery(
                      reader.readVarintAsInt(),
                      reader.readVarintAsInt(),
                      reader.readLong(),
                      reader.readVarint())),
          new MessageFormat<>(
              206,
              SplitMessage.EntryResponse.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.targetId())
                      .writeLong(response.queryId())
                      .writeBoolean(response.isRetained())
                      .writeBytes(response.command()),
              reader ->
                  new SplitMessage.EntryResponse(
                      reader.readVarintAsInt(),
                      reader.readLong(),
                      reader.readBoolean(),
                      reader.readBytes())),
          new MessageFormat<>(
              207,
              Request.SplitPartition.class,
              (request, writer) -> writer.writeLong(request.firstHash()),
              reader -> new Request.SplitPartition(reader.readLong())),
          new MessageFormat<>(
              208,
              Response.MessagesAccepted.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.position())
                      .writeVarint(response.lastChildId())
                      .writeVarint(response.skippedCount()),
              reader ->
                  new Response.MessagesAccepted(
                      reader.readVarint(), reader.readVarintAsInt(), reader.readVarint())),
          new MessageFormat<>(
              216,
              Response.MessagesMissing.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.position())
                      .writeVarint(response.skippedCount())
                      .writeBoolean(response.isLossAccepted()),
              reader ->
                  new Response.MessagesMissing(
                      reader.readVarint(), reader.readVarint(), reader.readBoolean())),
          new MessageFormat<>(
              209,
              SplitMessage.CutoverQuery.class,
              (query, writer) -> writer.writeVarint(query.targetId()).writeVarint(query.childId()),
              reader ->
                  new SplitMessage.CutoverQuery(
                      reader.readVarintAsInt(), reader.readVarintAsInt())),
          new MessageFormat<>(
              210,
              SplitMessage.EmptyStart.class,
              SplitFormats::writeEmptyStart,
              SplitFormats::readEmptyStart),
          new MessageFormat<>(
              211,
              SplitMessage.AcceptEmptyStart.class,
              (acceptance, writer) ->
                  writer.writeVarint(acceptance.targetId()).writeVarint(acceptance.term()),
              reader ->
                  new SplitMessage.AcceptEmptyStart(reader.readVarintAsInt(), reader.readVarint())),
          new MessageFormat<>(
              212,
              SplitMessage.LetterQuery.class,
              (query, writer) ->
                  writer
                      .writeVarint(query.targetId())
                      .writeVarint(query.ancestorId())
                      .writeBytes(query.position())
                      .writeList(query.letterIds(), SplitFormats::writeLetterId),
              reader ->
                  new SplitMessage.LetterQuery(
                      reader.readVarintAsInt(),
                      reader.readVarintAsInt(),
                      reader.readBytes(),
                      reader.readList(SplitFormats::readLetterId))),
          new MessageFormat<>(
              213,
              SplitMessage.DeletedLetters.class,
              (answer, writer) ->
                  writer
                      .writeVarint(answer.targetId())
                      .writeVarint(answer.ownerId())
                      .writeBytes(answer.position())
                      .writeList(answer.letterIds(), SplitFormats::writeLetterId),
              reader ->
                  new SplitMessage.DeletedLetters(
                      reader.readVarintAsInt(),
                      reader.readVarintAsInt(),
                      reader.readBytes(),
                      reader.readList(SplitFormats::readLetterId))),
          new MessageFormat<>(
              214,
              Request.GetFullPlacement.class,
              (request, writer) -> {},
              reader -> new Request.GetFullPlacement()),
          new MessageFormat<>(
              215,
              Response.FullPlacement.class,
              (response, writer) -> PlacementFormat.writePlacement(response.placement(), writer),
              reader -> new Response.FullPlacement(PlacementFormat.readPlacement(reader))));

  private SplitFormats() {}

  private static void writeProgress(SplitMessage.Progress progress, ByteWriter writer) {
    writer
        .writeVarint(progress.targetId())
        .writeVarint(progress.childId())
        .writeVarint(progress.term());
    progress
        .attempt()
        .writeTo(writer)
        .writeVarint(progress.batchCount())
        .writeBoolean(progress.isActive())
        .writeBoolean(progress.isOnAllVoters());
  }

  private static SplitMessage.Progress readProgress(ByteReader reader) {
    return new SplitMessage.Progress(
        reader.readVarintAsInt(),
        reader.readVarintAsInt(),
        reader.readVarint(),
        SplitMessage.Attempt.readFrom(reader),
        reader.readVarint(),
        reader.readBoolean(),
        reader.readBoolean());
  }

  private static void writeEmptyStart(SplitMessage.EmptyStart start, ByteWriter writer) {
    start.attempt().writeTo(writer.writeVarint(start.targetId()));
    start
        .copyAttempt()
        .writeTo(writer)
        .writeVarint(start.copyBatchCount())
        .writeVarint(start.recordIndexOffset())
        .writeVarint(start.letterCount())
        .writeBytes(start.changes());
  }

  private static SplitMessage.EmptyStart readEmptyStart(ByteReader reader) {
    return new SplitMessage.EmptyStart(
        reader.readVarintAsInt(),
        SplitMessage.Attempt.readFrom(reader),
        SplitMessage.Attempt.readFrom(reader),
        reader.readVarint(),
        reader.readVarint(),
        reader.readVarint(),
        reader.readBytes());
  }

  private static void writeLetterId(SplitMessage.LetterId id, ByteWriter writer) {
    writer.writeString(id.keyType()).writeString(id.key()).writeVarint(id.invocationId());
  }

  private static SplitMessage.LetterId readLetterId(ByteReader reader) {
    return new SplitMessage.LetterId(reader.readString(), reader.readString(), reader.readVarint());
  }
}
