package dev.dockslip.engine.replication;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** How far the archive is behind a replica, by the monotonic clock and the majority's time. */
final class ArchiveLag {
  /** The archive has every entry that was committed before this time, or 0 if none is known. */
  private long archivedTimeMillis;

  private long progressNanos;

  /** When the archive last had the whole log, or null if it has not since the replica's start. */
  private @Nullable Long completeNanos;

  ArchiveLag(long nowNanos) {
    progressNanos = nowNanos;
  }

  long getArchivedTimeMillis() {
    return archivedTimeMillis;
  }

  void setArchivedTime(long timeMillis, long nowNanos) {
    if (timeMillis != archivedTimeMillis) {
      archivedTimeMillis = timeMillis;
      progressNanos = nowNanos;
    }
  }

  void markComplete(long nowNanos) {
    completeNanos = nowNanos;
  }

  /** The time since the last progress is a floor, which holds even if {@code bounds} are wide. */
  long computeMillis(@Nullable ClockBounds bounds, long nowNanos) {
    long lagMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - progressNanos);
    if (bounds != null && archivedTimeMillis != 0) {
      lagMillis = Math.max(lagMillis, bounds.getEarliestMillis(nowNanos) - archivedTimeMillis);
    }
    return completeNanos == null
        ? lagMillis
        : Math.min(lagMillis, TimeUnit.NANOSECONDS.toMillis(nowNanos - completeNanos));
  }
}
