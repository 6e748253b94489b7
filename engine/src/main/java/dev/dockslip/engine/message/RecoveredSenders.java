package dev.dockslip.engine.message;

import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Finds out whether a recovery can still hold back messages for this partition. It asks one
 * recovered partition at a time, until that has resumed its messages and has delivered those that
 * it had by then. Each leader starts anew.
 */
public final class RecoveredSenders {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;

  /** By partition, the last recovery whose messages have arrived. */
  private final Map<Integer, Integer> drainedRecoveryIds = new HashMap<>();

  private final Queue<Placement.Partition> pendingSenders = new ArrayDeque<>();

  /** By outbox recovery id, the last sequence that the first pending sender may have held back. */
  private final Map<Integer, Long> suspendedSequences = new HashMap<>();

  private long placementVersion = -1;
  private long nextQueryNanos;

  public RecoveredSenders(LeaderContext context) {
    this.context = context;
    nextQueryNanos = context.host().getNanoTime();
  }

  public boolean mayHaveSuspendedMessages() {
    Placement placement = context.host().getPlacement();
    if (placement.version() != placementVersion) {
      placementVersion = placement.version();
      suspendedSequences.clear();
      pendingSenders.clear();
      placement.partitions().stream().filter(this::isPending).forEach(pendingSenders::add);
    }
    return !pendingSenders.isEmpty();
  }

  public void sendQueryIfDue(long nowNanos) {
    if (nowNanos - nextQueryNanos >= 0 && mayHaveSuspendedMessages()) {
      nextQueryNanos = nowNanos + QUERY_INTERVAL_NANOS;
      sendQuery(context, pendingSenders.element());
    }
  }

  /** Asks {@code sender} for its {@link Response.PartitionLoss}. */
  static void sendQuery(LeaderContext context, Placement.Partition sender) {
    Frame query =
        new Frame(
            new OutboxRoute(context.partition(), Outbox.createId(sender.id(), 0)).toRequestId(),
            new Request.GetLoss(sender.id(), List.of()));
    sender.replicas().forEach(nodeId -> context.host().sendToNode(nodeId, query));
  }

  /** Takes the answer to any earlier query, including one that an earlier leader sent. */
  public void handleReport(OutboxRoute route, Response.PartitionLoss report) {
    Placement.Partition sender = mayHaveSuspendedMessages() ? pendingSenders.element() : null;
    if (sender == null
        || sender.id() != Outbox.getPartition(route.outboxId())
        || report.recoveryId() < sender.getLastRecoveryId()
        || report.callsSuspended()) {
      return;
    }
    // An outbox learns of a child from its parent's answer.
    List<Integer> receiverIds =
        streamLineage(context, context.partition()).map(Placement.Partition::id).toList();
    boolean isDrained = true;
    for (Response.MessageFlow flow : report.sent()) {
      if (receiverIds.contains(flow.partition())) {
        isDrained &=
            flow.acknowledgedSequence()
                >= suspendedSequences.computeIfAbsent(flow.recoveryId(), _ -> flow.lastSequence());
      }
    }
    if (isDrained) {
      drainedRecoveryIds.put(sender.id(), sender.getLastRecoveryId());
      pendingSenders.remove();
      suspendedSequences.clear();
      nextQueryNanos = context.host().getNanoTime();
      sendQueryIfDue(nextQueryNanos);
    }
  }

  /** A child inherits its parent's suspension. A restore has no source, and suspends no message. */
  private boolean isPending(Placement.Partition sender) {
    return !sender.isPending()
        && drainedRecoveryIds.getOrDefault(sender.id(), -1) < sender.getLastRecoveryId()
        && streamLineage(context, sender.id())
            .flatMap(partition -> partition.recoveries().stream())
            .anyMatch(recovery -> recovery.sourceId() != 0);
  }

  /** Returns the partition with {@code partitionId} and its ancestors. */
  static Stream<Placement.Partition> streamLineage(LeaderContext context, int partitionId) {
    Placement placement = context.host().getPlacement();
    return Stream.iterate(
        placement.findPartitionById(partitionId),
        Objects::nonNull,
        child ->
            child.origin() == null ? null : placement.findPartitionById(child.origin().parentId()));
  }
}
