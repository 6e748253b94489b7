package dev.dockslip.engine.message;

import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Decides when an {@link Outbox} sends a batch to one partition, and to which of its nodes. */
final class OutboxReceiver {
  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LeaderContext context;
  private final Outbox outbox;
  private final int partitionId;

  /** 0 before the first batch. */
  private int targetNodeId;

  private boolean isWaiting;
  private long retryNanos;
  private boolean isTargetUnresponsive;

  /** The unanswered batches since the last acknowledgement. A busy target can miss one. */
  private int unansweredCount;

  /** The target's last recovery id when the last batch was sent, and when the last answered was. */
  private int sentRecoveryId;

  private int answeredRecoveryId;

  /** Whether the last batch was empty. It shows a recovered target which messages it has lost. */
  private boolean isProbing;

  OutboxReceiver(LeaderContext context, Outbox outbox, int partitionId) {
    this.context = context;
    this.outbox = outbox;
    this.partitionId = partitionId;
  }

  boolean isWaiting() {
    return isWaiting;
  }

  boolean isUnreachable() {
    return unansweredCount > 1;
  }

  void sendMessages() {
    if (isWaiting) {
      return;
    }
    boolean isEmpty = !outbox.hasMessages(partitionId);
    if (isEmpty && !isProbeDue()) {
      return;
    }
    isWaiting = true;
    Placement.Partition target = findTarget();
    if (target == null
        || (!isEmpty && outbox.isBlocked())
        || context.host().getResponseMemory().isExhausted()) {
      isTargetUnresponsive = false;
      retryNanos = context.host().getNanoTime() + RETRY_DELAY_NANOS;
      return;
    }
    isProbing = isEmpty;
    sentRecoveryId = target.getLastRecoveryId();
    if (targetNodeId == 0) {
      targetNodeId = target.replicas().getFirst();
    }
    context.host().sendToNode(targetNodeId, outbox.createBatch(target));
    isTargetUnresponsive = true;
    retryNanos = context.host().getNanoTime() + RESPONSE_TIMEOUT_NANOS;
  }

  void onAccepted(int nodeId, boolean hasAdvanced) {
    if (hasAdvanced || isProbing) {
      isProbing = false;
      answeredRecoveryId = sentRecoveryId;
      unansweredCount = 0;
      targetNodeId = nodeId;
      isWaiting = false;
      sendMessages();
    }
  }

  void onFailure(int nodeId, Response.Failure failure) {
    if (isWaiting && nodeId == targetNodeId) {
      if (failure.leaderId() != 0) {
        targetNodeId = failure.leaderId();
      }
      isTargetUnresponsive = failure.code() == ErrorCode.NOT_LEADER && failure.leaderId() == 0;
      retryNanos = context.host().getNanoTime() + RETRY_DELAY_NANOS;
    }
  }

  void retryIfDue(long nowNanos) {
    if (isWaiting && nowNanos - retryNanos >= 0) {
      Placement.Partition target = findTarget();
      if (isTargetUnresponsive && target != null) {
        unansweredCount++;
        List<Integer> replicas = target.replicas();
        targetNodeId = replicas.get((replicas.indexOf(targetNodeId) + 1) % replicas.size());
      }
      isWaiting = false;
    }
    sendMessages();
  }

  private boolean isProbeDue() {
    Placement.Partition target = findTarget();
    return target != null
        && target.getLastRecoveryId() > answeredRecoveryId
        && outbox.getAcknowledgedSequence(partitionId) > 0;
  }

  /** Returns null for a child that an earlier leader knew, and this node does not know yet. */
  private Placement.@Nullable Partition findTarget() {
    return context.host().getPlacement().findPartitionById(partitionId);
  }
}
