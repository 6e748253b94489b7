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
                      .writeVarint(request.limit()),
              reader ->
                  new Request.ScanKeys(
                      reader.readVarintAsInt(),
                      readScan(reader),
                      reader.readBytes(),
                      reader.readVarintAsInt())),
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
        .writeLong(scan.firstHash())
        .writeLong(scan.lastHash())
        .writeEnum(scan.detail());
  }

  private static KeyScan readScan(ByteReader reader) {
    return new KeyScan(
        reader.readString(),
        reader.readLong(),
        reader.readLong(),
        reader.readEnum(KeyScan.Detail.values()));
  }

  private static void writeEntry(KeyEntry entry, ByteWriter writer) {
    writer.writeString(entry.key()).writeBytes(entry.position());
  }

  private static KeyEntry readEntry(ByteReader reader) {
    return new KeyEntry(reader.readString(), reader.readBytes());
  }
}
