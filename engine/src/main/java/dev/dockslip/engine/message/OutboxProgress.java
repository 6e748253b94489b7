package dev.dockslip.engine.message;

import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
import dev.dockslip.protocol.message.Response;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * What one leader's outboxes still hold. Its worker writes it, and the event loop reads it, so that
 * {@link OutboxReports} need no round of the partition.
 */
public final class OutboxProgress {
  private final LeaderHost host;
  private final int partition;
  private final int lastChildId;

  /** By outbox, a lower bound on the commit times of its undelivered messages, if it has any. */
  private final Map<Long, Long> pendingTimesByOutboxId = new ConcurrentHashMap<>();

  public OutboxProgress(LeaderContext context) {
    host = context.host();
    partition = context.partition();
    lastChildId = context.getLastChildId();
  }

  int getPartition() {
    return partition;
  }

  /** Must precede every effect of the commit that has lowered {@code time}. */
  void setPendingTime(long outboxId, long time) {
    if (time == Long.MAX_VALUE) {
      pendingTimesByOutboxId.remove(outboxId);
    } else {
      pendingTimesByOutboxId.put(outboxId, time);
    }
  }

  /**
   * Merges the undelivered messages into {@code pendingTimesByTarget}, and returns up to when that
   * is all. Returns null if another leader may have committed messages, even a later one of the
   * same term. Called on the event loop.
   */
  Response.OutboxReport.@Nullable Sender describeSender(Map<Integer, Long> pendingTimesByTarget) {
    long nowNanos = host.getNanoTime();
    long ageNanos = host.findConfirmationAge();
    if (ageNanos < 0 || !host.isLeading()) {
      return null;
    }
    pendingTimesByOutboxId.forEach(
        (id, time) -> pendingTimesByTarget.merge(Outbox.getPartition(id), time, Math::min));
    long time = Math.max(0, host.getClockBounds().getEarliestMillis(nowNanos - ageNanos));
    return new Response.OutboxReport.Sender(partition, lastChildId, time);
  }
}
