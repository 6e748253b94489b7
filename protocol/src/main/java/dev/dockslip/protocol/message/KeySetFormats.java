package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.List;

/** The encoding of the requests about all keys of a type, and of their responses. */
final class KeySetFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              80,
              Request.ScanKeys.class,
              (request, writer) ->
                  writeScan(request.scan(), writer.writeVarint(request.partition()))
                      .writeBytes(request.position())
                      .writeVarint(request.limit())
                      .writeVarint(request.maxBytes()),
              reader ->
                  new Request.ScanKeys(
                      reader.readVarintAsInt(),
                      readScan(reader),
                      reader.readBytes(),
                      reader.readVarintAsInt(),
                      reader.readVarintAsInt())),
          new MessageFormat<>(
              81,
              Request.Broadcast.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.keyType())
                      .writeString(request.name())
                      .writeBytes(request.payload()),
              reader ->
                  new Request.Broadcast(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readBytes())),
          new MessageFormat<>(
              181,
              Response.BroadcastPage.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.keyCount())
                      .writeBoolean(response.isDone())
                      .writeLong(response.lastHash()),
              reader ->
                  new Response.BroadcastPage(
                      reader.readVarintAsInt(), reader.readBoolean(), reader.readLong())),
          new MessageFormat<>(
              82,
              Request.EraseKey.class,
              (request, writer) ->
                  writer
                      .writeVarint(request.partition())
                      .writeString(request.keyType())
                      .writeString(request.key())
                      .writeLong(request.commandId()),
              reader ->
                  new Request.EraseKey(
                      reader.readVarintAsInt(),
                      reader.readString(),
                      reader.readString(),
                      reader.readLong())),
          new MessageFormat<>(
              182,
              Response.Erasure.class,
              (response, writer) -> writer.writeBoolean(response.isDone()),
              reader -> new Response.Erasure(reader.readBoolean())),
          new MessageFormat<>(
              180,
              Response.ScannedKeys.class,
              (response, writer) ->
                  writer
                      .writeVarint(response.count())
                      .writeList(response.entries(), KeySetFormats::writeEntry)
                      .writeNullableBytes(response.nextPosition())
                      .writeLong(response.lastHash()),
              reader ->
                  new Response.ScannedKeys(
                      reader.readVarintAsInt(),
                      reader.readList(KeySetFormats::readEntry),
                      reader.readNullableBytes(),
                      reader.readLong())));

  private KeySetFormats() {}

  private static ByteWriter writeScan(KeyScan scan, ByteWriter writer) {
    return writer
        .writeString(scan.keyType())
        .writeString(scan.filter())
        .writeLong(scan.firstHash())
        .writeLong(scan.lastHash())
        .writeEnum(scan.detail());
  }

  private static KeyScan readScan(ByteReader reader) {
    return new KeyScan(
        reader.readString(),
        reader.readString(),
        reader.readLong(),
        reader.readLong(),
        reader.readEnum(KeyScan.Detail.values()));
  }

  private static void writeEntry(KeyEntry entry, ByteWriter writer) {
    KeyEntry.State state = entry.state();
    writer.writeString(entry.key()).writeBytes(entry.position()).writeBoolean(state != null);
    if (state != null) {
      writer
          .writeBoolean(state.isContinuation())
          .writeList(
              state.values(),
              (value, target) -> target.writeString(value.name()).writeBytes(value.value()))
          .writeList(
              state.timers(),
              (timer, target) ->
                  target
                      .writeString(timer.name())
                      .writeVarint(timer.dueTimeMillis())
                      .writeBytes(timer.payload()))
          .writeList(
              state.mapEntries(),
              (item, target) ->
                  target
                      .writeString(item.mapName())
                      .writeString(item.entryKey())
                      .writeBytes(item.value()));
    }
  }

  private static KeyEntry readEntry(ByteReader reader) {
    return new KeyEntry(
        reader.readString(), reader.readBytes(), reader.readBoolean() ? readState(reader) : null);
  }

  private static KeyEntry.State readState(ByteReader reader) {
    return new KeyEntry.State(
        reader.readBoolean(),
        reader.readList(source -> new Response.NamedValue(source.readString(), source.readBytes())),
        reader.readList(
            source ->
                new KeyEntry.Timer(source.readString(), source.readVarint(), source.readBytes())),
        reader.readList(
            source ->
                new KeyEntry.MapEntry(
                    source.readString(), source.readString(), source.readBytes())));
  }
}
