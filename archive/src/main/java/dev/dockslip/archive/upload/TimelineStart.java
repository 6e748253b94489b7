package dev.dockslip.archive.upload;

import dev.dockslip.archive.Archive;
import dev.dockslip.archive.Timeline;
import dev.dockslip.engine.replication.ClockBounds;
import dev.dockslip.protocol.Placement;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Stores by when a timeline had started: the latest time that a majority's clocks allow for the
 * start of a leadership in it. While a replica is down and another has a fast clock, that is too
 * late, so it is stored again once the bounds have narrowed. Its methods run on any one thread at a
 * time.
 */
final class TimelineStart {
  /** A smaller correction is not worth a request. */
  private static final long TOLERANCE_MILLIS = 1_000;

  private final Archive archive;
  private final Placement placement;
  private final long startNanos;
  private long storedTimeMillis = Long.MAX_VALUE;

  TimelineStart(Archive archive, Placement placement, long startNanos) {
    this.archive = archive;
    this.placement = placement;
    this.startNanos = startNanos;
  }

  /** Makes sure that the archive has the timeline. Adding it needs {@code bounds}. */
  void addTimeline(@Nullable ClockBounds bounds) throws IOException {
    if (bounds != null) {
      long timeMillis = bounds.getLatestMillis(startNanos);
      archive.addTimeline(Timeline.create(placement, timeMillis));
      storedTimeMillis = timeMillis;
    } else if (!archive.listTimelineIds().contains(placement.timelineId())) {
      throw new IOException("a new timeline needs the time of a majority of the replicas' clocks");
    }
  }

  /** Moves the stored start back, if {@code bounds} show an earlier one. */
  void correctStart(@Nullable ClockBounds bounds) throws IOException {
    if (bounds != null
        && bounds.getLatestMillis(startNanos) < storedTimeMillis - TOLERANCE_MILLIS) {
      var _ = archive.readTimeline(placement.timelineId());
      addTimeline(bounds);
    }
  }
}
