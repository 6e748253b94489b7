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

  /** The only upper bound that needs no clock. */
  private static final long UNKNOWN_TIME_MILLIS = Long.MAX_VALUE;

  private final Archive archive;
  private final Placement placement;
  private final long startNanos;
  private long storedTimeMillis = UNKNOWN_TIME_MILLIS;

  TimelineStart(Archive archive, Placement placement, long startNanos) {
    this.archive = archive;
    this.placement = placement;
    this.startNanos = startNanos;
  }

  /**
   * Makes sure that the archive has the timeline, which stops the nodes of earlier ones. Without
   * {@code bounds}, as on a sole survivor, its start is unknown until {@link #correctStart}.
   */
  void addTimeline(@Nullable ClockBounds bounds) throws IOException {
    long timeMillis = bounds == null ? UNKNOWN_TIME_MILLIS : bounds.getLatestMillis(startNanos);
    archive.addTimeline(Timeline.create(placement, timeMillis));
    storedTimeMillis = timeMillis;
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
