package dev.dockslip.engine.timer;

import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.message.DeliveryTimes;
import dev.dockslip.engine.message.OutboxReports;
import dev.dockslip.engine.processor.LeaderContext;
import org.jspecify.annotations.Nullable;

/**
 * The time before which the partition has accepted all messages between keys that have committed
 * for it. It has no bound until the cluster's first message.
 */
public final class MessageWatermark {
  /** Timers do not wait for a watermark that lags more. With a tick, that is under a second. */
  public static final long MAX_LAG_MILLIS = 900;

  private final LeaderContext context;
  private final PartitionHeader header;
  private final OutboxReports reports;
  private final int foundingPartition;
  private @Nullable DeliveryTimes deliveryTimes;
  private long reportedTime;
  private long watermark = Long.MAX_VALUE;
  private long releaseTime = Long.MAX_VALUE;

  MessageWatermark(LeaderContext context) {
    this.context = context;
    header = context.journal().getHeader();
    reports = context.host().getOutboxReports();
    foundingPartition =
        context
            .placement()
            .getFoundingAncestor(context.placement().getGroup(context.partition()))
            .id();
    if (header.expectsMessages) {
      reports.activate();
      watermark = header.inputWatermark;
      releaseTime = watermark;
    }
  }

  long getWatermark() {
    return watermark;
  }

  /** Returns the latest due time whose timers need not wait for messages. */
  long getReleaseTime() {
    return releaseTime;
  }

  /** Starts a round, whose time is {@code handledTime}. */
  @SuppressWarnings("ReferenceEquality") // Each change is a new object.
  void update(long handledTime) {
    if (!header.expectsMessages) {
      if (!reports.isActive()
          || context.host().getPlacement().formatVersion() < OutboxReports.FORMAT_VERSION) {
        return;
      }
      // A later leader must expect messages even if their senders are all down.
      header.expectsMessages = true;
      context.journal().markHeaderDirty();
      watermark = header.inputWatermark;
    }
    DeliveryTimes latestTimes = reports.getDeliveryTimes();
    if (latestTimes != deliveryTimes) {
      deliveryTimes = latestTimes;
      reportedTime = latestTimes.computeTime(foundingPartition);
    }
    watermark = Math.max(watermark, Math.min(reportedTime, handledTime));
    releaseTime = handledTime - watermark > MAX_LAG_MILLIS ? Long.MAX_VALUE : watermark;
  }
}
