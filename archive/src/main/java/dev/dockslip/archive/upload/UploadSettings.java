package dev.dockslip.archive.upload;

import java.time.Duration;

/**
 * How a node writes the archive.
 *
 * @param uploadInterval how long a partition collects entries for one segment
 * @param maxBacklogBytes the size of one partition's unarchived log at which it refuses input
 * @param objectBytes the approximate maximum size of a segment, and of a chunk of rows
 */
public record UploadSettings(Duration uploadInterval, long maxBacklogBytes, int objectBytes) {
  public static final UploadSettings DEFAULT =
      new UploadSettings(Duration.ofSeconds(1), 4L << 30, 4 << 20);

  /** Returns a time within which every partition of a running cluster writes to the archive. */
  public Duration getMaxSilence() {
    return getIdleInterval().plus(uploadInterval.multipliedBy(2));
  }

  /** Returns the interval of an idle partition's empty segments. */
  Duration getIdleInterval() {
    return uploadInterval.multipliedBy(10);
  }

  /** Returns the least that a segment counts toward the cost of a replay, for its request. */
  long getMinSegmentCostBytes() {
    return objectBytes / 64;
  }

  /** Returns the replay cost below which even a small partition uploads no checkpoint. */
  long getMinCheckpointIntervalBytes() {
    return 16L * objectBytes;
  }
}
