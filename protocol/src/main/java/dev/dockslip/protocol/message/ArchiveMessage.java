package dev.dockslip.protocol.message;

import java.util.List;

/** What nodes send each other so that calls with archived intents survive a change of archive. */
public sealed interface ArchiveMessage extends Message {
  /** The first format version with these messages. */
  int FORMAT_VERSION = 5;

  /** The answer to an {@link Response.ArchiveQuery}, with the hash of the sender's archive. */
  record LocatedProgress(int locationId, Response.ArchiveProgress progress)
      implements ArchiveMessage {}

  /** An index of {@code partition} that its leader has uploaded to another archive. */
  record ForeignIndex(int partition, long index) {}

  /** Asks a node to store {@code indexes} in its archive, if that has {@code locationId}. */
  record StoreForeignIndexes(
      long requestId, long timelineId, int locationId, List<ForeignIndex> indexes)
      implements ArchiveMessage {}

  /** Confirms the {@link StoreForeignIndexes} with the same ids. */
  record ForeignIndexesStored(long requestId, int locationId) implements ArchiveMessage {}
}
