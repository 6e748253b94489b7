package dev.dockslip.engine.recovery;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.transport.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far the archive reaches.
 *
 * @param lastTimelineId the later of the cluster's timeline and the archive's last one
 * @param lastEntries those of that timeline, by partition
 * @param error why the archive cannot be read, or null
 */
record ArchiveState(
    long lastTimelineId, Map<Integer, ArchivedEntry> lastEntries, @Nullable String error) {
  private static final long TIMEOUT_SECONDS = 10;

  /**
   * Reads {@code archive}, which is null if there is none. The future completes on {@code loop},
   * and never fails. An empty archive is an error, because the node may have lost its disk, and so
   * cannot tell a new archive from an empty mount point.
   */
  static CompletableFuture<ArchiveState> readState(
      @Nullable LogArchive archive, Placement placement, EventLoop loop) {
    if (archive == null) {
      return CompletableFuture.completedFuture(
          new ArchiveState(placement.timelineId(), Map.of(), null));
    }
    CompletableFuture<ArchiveState> result = new CompletableFuture<>();
    loop.schedule(
        TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS),
        () ->
            result.complete(
                new ArchiveState(
                    placement.timelineId(),
                    Map.of(),
                    "no response within " + TIMEOUT_SECONDS + " s")));
    var _ =
        archive
            .checkHasTimeline()
            .thenCompose(_ -> archive.findLastTimelineId())
            .thenCompose(
                timelineId ->
                    readLastEntries(
                        archive, Math.max(timelineId, placement.timelineId()), placement))
            .thenCompose(state -> archive.checkHasTimeline().thenApply(_ -> state))
            .exceptionally(
                failure ->
                    new ArchiveState(
                        placement.timelineId(),
                        Map.of(),
                        String.valueOf(
                            failure instanceof CompletionException ? failure.getCause() : failure)))
            .thenAccept(result::complete);
    return result;
  }

  private static CompletableFuture<ArchiveState> readLastEntries(
      LogArchive archive, long timelineId, Placement placement) {
    Map<Integer, ArchivedEntry> entries = new HashMap<>();
    return CompletableFuture.allOf(
            placement.partitions().stream()
                .map(
                    group ->
                        archive
                            .findLastEntry(timelineId, group.id())
                            .thenAccept(
                                last -> last.ifPresent(entry -> entries.put(group.id(), entry))))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> new ArchiveState(timelineId, entries, null));
  }
}
