package dev.dockslip.engine.limit;

import dev.dockslip.protocol.message.Response;
import org.jspecify.annotations.Nullable;

/**
 * A lack of disk space on the replicas of a partition.
 *
 * @param description a verb phrase with the partition as its subject, for refusals
 */
public record PartitionShortage(Restriction restriction, String description) {
  /** What the leader stops. Each value includes those before it. */
  public enum Restriction {
    /** All external input. */
    INPUT,
    /** Also messages, timers, inboxes and calls. Reads, acknowledgements and commands continue. */
    HANDLERS
  }

  public boolean stopsHandlers() {
    return restriction == Restriction.HANDLERS;
  }

  /** Returns the stricter of {@code shortage} and what the archive's backlog requires, or null. */
  public static @Nullable PartitionShortage includeArchive(
      @Nullable PartitionShortage shortage, Response.ArchiveStatus archive) {
    if (archive.backlogBytes() < archive.maxBacklogBytes()
        || (shortage != null && shortage.stopsHandlers())) {
      return shortage;
    }
    return new PartitionShortage(
        Restriction.INPUT,
        "keeps %d bytes of log for the archive, and archive.max-backlog is %d: %s"
            .formatted(
                archive.backlogBytes(),
                archive.maxBacklogBytes(),
                archive.problem().isEmpty()
                    ? "the uploads are slower than the input"
                    : archive.problem()));
  }
}
