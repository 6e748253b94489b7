package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import java.util.List;

/** The messages with which a leader learns of the inputs that wait in clients and outboxes. */
final class WatermarkFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              50,
              Request.RegisterClient.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeLong(request.clientId())
                      .writeBoolean(request.isRegistered()),
              reader ->
                  new Request.RegisterClient(
                      reader.readVarintAsInt(), reader.readLong(), reader.readBoolean())),
          new MessageFormat<>(
              127,
              Request.RegisterInputs.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeLong(request.clientId())
                      .writeLong(request.oldestNanos())
                      .writeLong(request.sendNanos())
                      .writeBoolean(request.isRelayed()),
              reader ->
                  new Request.RegisterInputs(
                      reader.readVarintAsInt(),
                      reader.readLong(),
                      reader.readLong(),
                      reader.readLong(),
                      reader.readBoolean())),
          new MessageFormat<>(
              125,
              Request.GetLastPosition.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.producer())
                      .writeVarint(request.answeredPosition()),
              reader ->
                  new Request.GetLastPosition(
                      reader.readVarintAsInt(), reader.readString(), reader.readVarint())),
          new MessageFormat<>(
              51,
              Request.ReportInputs.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeLong(request.clientId())
                      .writeLong(request.queryNanos())
                      .writeLong(request.reportNanos())
                      .writeLong(request.bufferedNanos())
                      .writeLong(request.delayedNanos())
                      .writeVarint(request.sourceTimeMillis())
                      .writeList(
                          request.bufferedKeys(),
                          (key, keyWriter) ->
                              keyWriter.writeLong(key.keyHash()).writeLong(key.submitNanos())),
              reader ->
                  new Request.ReportInputs(
                      reader.readVarintAsInt(),
                      reader.readLong(),
                      reader.readLong(),
                      reader.readLong(),
                      reader.readLong(),
                      reader.readLong(),
                      reader.readVarint(),
                      reader.readList(
                          keyReader ->
                              new BufferedKey(keyReader.readLong(), keyReader.readLong())))),
          new MessageFormat<>(
              120,
              Response.InputQuery.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.partition())
                      .writeLong(response.queryNanos())
                      .writeVarint(response.maxStallMillis())
                      .writeList(
                          response.keyHashes(), (hash, hashWriter) -> hashWriter.writeLong(hash)),
              reader ->
                  new Response.InputQuery(
                      reader.readVarintAsInt(),
                      reader.readLong(),
                      reader.readVarint(),
                      reader.readList(ByteReader::readLong))),
          new MessageFormat<>(
              126,
              Response.OutboxReport.class,
              (report, writer) ->
                  writer
                      .writeList(
                          report.senders(),
                          (sender, senderWriter) ->
                              senderWriter
                                  .writeVarint(sender.partition())
                                  .writeVarint(sender.lastChildId())
                                  .writeVarint(sender.time()))
                      .writeList(
                          report.targets(),
                          (target, targetWriter) ->
                              targetWriter
                                  .writeVarint(target.partition())
                                  .writeVarint(target.pendingTime())),
              reader ->
                  new Response.OutboxReport(
                      reader.readList(
                          senderReader ->
                              new Response.OutboxReport.Sender(
                                  senderReader.readVarintAsInt(),
                                  senderReader.readVarintAsInt(),
                                  senderReader.readVarint())),
                      reader.readList(
                          targetReader ->
                              new Response.OutboxReport.Target(
                                  targetReader.readVarintAsInt(), targetReader.readVarint())))));

  private WatermarkFormats() {}
}
