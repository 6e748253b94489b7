package dev.dockslip.protocol.message;

import java.util.List;

/** The encoding of {@link ArchiveMessage}s. */
final class ArchiveFormats {
  static final List<MessageFormat<?>> ALL =
      List.of(
          new MessageFormat<>(
              243,
              ArchiveMessage.LocatedProgress.class,
              (located, writer) ->
                  ResponseFormats.writeArchiveProgress(
                      located.progress(), writer.writeInt(located.locationId())),
              reader ->
                  new ArchiveMessage.LocatedProgress(
                      reader.readInt(), ResponseFormats.readArchiveProgress(reader))),
          new MessageFormat<>(
              244,
              ArchiveMessage.StoreForeignIndexes.class,
              (request, writer) ->
                  writer
                      .writeLong(request.requestId())
                      .writeVarint(request.timelineId())
                      .writeInt(request.locationId())
                      .writeList(
                          request.indexes(),
                          (foreign, list) ->
                              list.writeVarint(foreign.partition()).writeVarint(foreign.index())),
              reader ->
                  new ArchiveMessage.StoreForeignIndexes(
                      reader.readLong(),
                      reader.readVarint(),
                      reader.readInt(),
                      reader.readList(
                          list ->
                              new ArchiveMessage.ForeignIndex(
                                  list.readVarintAsInt(), list.readVarint())))),
          new MessageFormat<>(
              245,
              ArchiveMessage.ForeignIndexesStored.class,
              (stored, writer) ->
                  writer.writeLong(stored.requestId()).writeInt(stored.locationId()),
              reader ->
                  new ArchiveMessage.ForeignIndexesStored(reader.readLong(), reader.readInt())));

  private ArchiveFormats() {}
}
