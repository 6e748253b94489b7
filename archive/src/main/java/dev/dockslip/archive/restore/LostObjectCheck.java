package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.Receipt;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.Timeline;
import java.io.IOException;
import java.util.Map;

/** Finds the loss of the newest objects, to which no later object of their stream refers. */
final class LostObjectCheck {
  private static final String REMEDY =
      "Calls with archived intents may have been sent since. Replace the objects from a copy, or restore with --time and the current time, which suspends all calls";

  private LostObjectCheck() {}

  /** Refuses {@code timelineId}, the last listed one, if it is known to have had a later point. */
  static void checkTimeline(Archive archive, long timelineId) throws IOException {
    for (long id : archive.listTimelineDirectories()) {
      // A timeline is listed before its first upload.
      if (id > timelineId) {
        throw ArchiveException.forObject(
            archive.getTimelineName(id),
            "is missing, but timeline %s has objects. %s".formatted(Timeline.formatId(id), REMEDY));
      }
    }
    for (ArchiveStream stream : archive.listStreams(timelineId)) {
      stream.checkNoRenamedEnd();
    }
    for (Receipt receipt : archive.readReceipts(timelineId)) {
      for (Map.Entry<Integer, Long> confirmed : receipt.archivedIndexes().entrySet()) {
        long lastIndex = findLastIndex(archive, timelineId, confirmed.getKey());
        if (lastIndex < confirmed.getValue()) {
          throw ArchiveException.forObject(
              archive.getPartitionDirectory(timelineId, confirmed.getKey()) + "*",
              "is missing: the log ends at index %d, and %s confirms index %d. %s"
                  .formatted(lastIndex, receipt.name(), confirmed.getValue(), REMEDY));
        }
      }
    }
  }

  /**
   * Returns whether a partition's log has continued in another archive, as during a rolling change
   * of {@code archive.uri}. Calls with archived intents may have relied on those uploads.
   */
  static boolean isBehindOtherArchive(Archive archive, long timelineId) throws IOException {
    for (Map.Entry<Integer, Long> foreign : archive.readForeignIndexes(timelineId).entrySet()) {
      if (findLastIndex(archive, timelineId, foreign.getKey()) < foreign.getValue()) {
        return true;
      }
    }
    return false;
  }

  private static long findLastIndex(Archive archive, long timelineId, int partition)
      throws IOException {
    ArchiveStream stream = archive.findLastStream(timelineId, partition);
    SegmentRange last = stream == null ? null : stream.findSegment(Long.MAX_VALUE);
    return last == null ? 0 : last.lastIndex();
  }
}
