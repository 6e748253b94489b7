package dev.dockslip.engine;

import dev.dockslip.engine.limit.EngineLimits;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.protocol.Durations;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The limits of one node.
 *
 * @param maxDirtyBytes the uncheckpointed rows in memory, over all partitions. Leaders share as
 *     much again as a read cache
 * @param maxQueuedInputBytes the inputs that wait for one partition; more are refused
 * @param maxBufferBytes the {@link MemoryBudgets} of all partitions together
 * @param maxBacklogBytes one partition's quota for unacknowledged emits and messages, inboxes, open
 *     calls and dead letters; at the quota, external input is refused
 * @param timerGracePeriod how long timers wait for a producer that is silent or stalled
 * @param handlerTimeout how long one run of a handler may take before its key is paused
 * @param limits the bounds that are not configurable
 * @param erasureDeadline within which the node removes deleted bytes, or null if it does not
 */
public record NodeSettings(
    long maxDirtyBytes,
    long maxQueuedInputBytes,
    long maxBufferBytes,
    long maxBacklogBytes,
    Duration timerGracePeriod,
    Duration handlerTimeout,
    EngineLimits limits,
    @Nullable Duration erasureDeadline) {
  public static final NodeSettings DEFAULT =
      new NodeSettings(
          1152L << 20,
          4L << 20,
          1L << 30,
          1L << 30,
          Duration.ofSeconds(3),
          Duration.ofSeconds(30),
          EngineLimits.DEFAULT);

  public NodeSettings {
    if (maxDirtyBytes < 1 || maxQueuedInputBytes < 1 || maxBufferBytes < 1 || maxBacklogBytes < 1) {
      throw new IllegalArgumentException(
          "maxDirtyBytes %d, maxQueuedInputBytes %d, maxBufferBytes %d and maxBacklogBytes %d must be positive"
              .formatted(maxDirtyBytes, maxQueuedInputBytes, maxBufferBytes, maxBacklogBytes));
    }
    Durations.checkRange("timerGracePeriod", timerGracePeriod, /* minMillis= */ 0);
    Durations.checkRange("handlerTimeout", handlerTimeout, /* minMillis= */ 1);
  }

  /** Creates the settings of a node that erases no key. */
  public NodeSettings(
      long maxDirtyBytes,
      long maxQueuedInputBytes,
      long maxBufferBytes,
      long maxBacklogBytes,
      Duration timerGracePeriod,
      Duration handlerTimeout,
      EngineLimits limits) {
    this(
        maxDirtyBytes,
        maxQueuedInputBytes,
        maxBufferBytes,
        maxBacklogBytes,
        timerGracePeriod,
        handlerTimeout,
        limits,
        /* erasureDeadline= */ null);
  }

  public NodeSettings withErasureDeadline(@Nullable Duration deadline) {
    return new NodeSettings(
        maxDirtyBytes,
        maxQueuedInputBytes,
        maxBufferBytes,
        maxBacklogBytes,
        timerGracePeriod,
        handlerTimeout,
        limits,
        deadline);
  }

  public NodeSettings withMaxBufferBytes(long byteCount) {
    return new NodeSettings(
        maxDirtyBytes,
        maxQueuedInputBytes,
        byteCount,
        maxBacklogBytes,
        timerGracePeriod,
        handlerTimeout,
        limits,
        erasureDeadline);
  }

  public NodeSettings withMaxBacklogBytes(long byteCount) {
    return new NodeSettings(
        maxDirtyBytes,
        maxQueuedInputBytes,
        maxBufferBytes,
        byteCount,
        timerGracePeriod,
        handlerTimeout,
        limits,
        erasureDeadline);
  }

  public NodeSettings withTimerGracePeriod(Duration gracePeriod) {
    return new NodeSettings(
        maxDirtyBytes,
        maxQueuedInputBytes,
        maxBufferBytes,
        maxBacklogBytes,
        gracePeriod,
        handlerTimeout,
        limits,
        erasureDeadline);
  }

  public NodeSettings withLimits(EngineLimits newLimits) {
    return new NodeSettings(
        maxDirtyBytes,
        maxQueuedInputBytes,
        maxBufferBytes,
        maxBacklogBytes,
        timerGracePeriod,
        handlerTimeout,
        newLimits,
        erasureDeadline);
  }
}
