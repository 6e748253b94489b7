package dev.dockslip.archive.upload;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How a node writes the archive.
 *
 * @param uploadInterval how long a partition collects entries for one segment
 * @param maxBacklogBytes the size of one partition's unarchived log at which it refuses input
 * @param objectBytes the approximate maximum size of a segment, and of a chunk of rows
 * @param erasureDeadline null if no key is erased
 * @param callRecordTimeout how long a call waits for its record, or zero if none is written
 */
public record UploadSettings(
    Duration uploadInterval,
    long maxBacklogBytes,
    int objectBytes,
    @Nullable Duration erasureDeadline,
    Duration callRecordTimeout) {
  private static final Duration DEFAULT_CALL_RECORD_TIMEOUT = Duration.ofMillis(500);

  public static final UploadSettings DEFAULT =
      new UploadSettings(Duration.ofSeconds(1), 4L << 30, 4 << 20);

  private static final int CHECKPOINTS_PER_ERASURE_DEADLINE = 4;

  /** Creates the settings of a node that erases no key. */
  public UploadSettings(Duration uploadInterval, long maxBacklogBytes, int objectBytes) {
    this(uploadInterval, maxBacklogBytes, objectBytes, /* erasureDeadline= */ null);
  }

  /** Creates settings with the default {@link #callRecordTimeout}. */
  public UploadSettings(
      Duration uploadInterval,
      long maxBacklogBytes,
      int objectBytes,
      @Nullable Duration erasureDeadline) {
    this(
        uploadInterval, maxBacklogBytes, objectBytes, erasureDeadline, DEFAULT_CALL_RECORD_TIMEOUT);
  }

  /**
   * Returns the age at which a changed partition's checkpoint is replaced, so that it can expire.
   */
  long getMaxCheckpointAgeMillis() {
    return erasureDeadline == null
        ? Long.MAX_VALUE
        : erasureDeadline.toMillis() / CHECKPOINTS_PER_ERASURE_DEADLINE;
  }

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
