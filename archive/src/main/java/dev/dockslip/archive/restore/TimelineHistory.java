package dev.dockslip.archive.restore;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.ArchiveException;
import dev.dockslip.archive.ArchiveStream;
import dev.dockslip.archive.SegmentRange;
import dev.dockslip.archive.Timeline;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/**
 * When the timelines of an archive ran. A timeline's stored start is one reading, which in format 4
 * is from a single clock, so the times in the logs must agree with it.
 */
public final class TimelineHistory {
  private TimelineHistory() {}

  /**
   * Lists the timelines that may have been the current one at {@code time}, oldest first. That is
   * one, unless the evidence conflicts or {@code time} precedes the archive.
   */
  public static List<Timeline> listCandidates(Archive archive, Instant time) throws IOException {
    List<Long> ids = archive.listTimelineIds();
    List<Timeline> laterTimelines = new ArrayList<>();
    for (long id : ids.reversed()) {
      Timeline timeline = archive.readTimeline(id);
      if (timeline.startTimeMillis() > time.toEpochMilli()) {
        laterTimelines.addFirst(timeline);
        continue;
      }
      List<Timeline> candidates = new ArrayList<>();
      for (long earlierId : ids.subList(0, ids.indexOf(id))) {
        if (findLastUploadMillis(archive, earlierId) > time.toEpochMilli()) {
          candidates.add(archive.readTimeline(earlierId));
        }
      }
      candidates.add(timeline);
      long endMillis = Math.max(timeline.startTimeMillis(), findLastUploadMillis(archive, id));
      for (Timeline later : laterTimelines) {
        if (endMillis < time.toEpochMilli() && hasEntryBetween(archive, later, endMillis, time)) {
          candidates.add(later);
        }
      }
      return candidates;
    }
    return List.of();
  }

  /**
   * Returns the latest time at which a majority's clocks show that {@code timelineId} ran, or 0.
   */
  public static long findLastUploadMillis(Archive archive, long timelineId) throws IOException {
    long timeMillis = 0;
    for (ArchiveStream stream : archive.listStreams(timelineId)) {
      SegmentRange last = stream.findSegment(Long.MAX_VALUE);
      if (last != null) {
        timeMillis = Math.max(timeMillis, StreamCursor.readCompleteTime(stream, last));
      }
    }
    return timeMillis;
  }

  private static boolean hasEntryBetween(
      Archive archive, Timeline timeline, long afterMillis, Instant time) throws IOException {
    for (ArchiveStream stream : archive.listStreams(timeline.id())) {
      SegmentRange last = stream.findSegment(Long.MAX_VALUE);
      try {
        StreamCursor cursor =
            last == null
                ? null
                : StreamCursor.openAtTime(
                    /* partition= */ 0, /* isChild= */ true, stream, last, time);
        if (cursor != null && cursor.getPoint().entry().timeMillis() > afterMillis) {
          return true;
        }
      } catch (ArchiveException _) {
        // A stream that cannot be restored at that time is no alternative.
      }
    }
    return false;
  }
}
