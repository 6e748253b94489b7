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

  /** Set while the target lacks messages that it has acknowledged. */
  private @Nullable MessageResend resend;

  /** The target's skipped count when it reported that. */
  private long missingSkippedCount;

  /** The last recovery of the target or of an ancestor, as of {@link #placementVersion}. */
  private int targetRecoveryId;

  private long placementVersion = -1;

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
    // A probe also has the target report whether it still waits for a long read of the log.
    OutboxBatch repeatedBatch = resend == null ? null : resend.pollBatch(this::onMessagesRead);
    boolean isEmpty = resend != null ? repeatedBatch == null : !hasSendableMessages();
    if (isEmpty && !mayLackMessages() && !outbox.hasMessages(partitionId)) {
      return;
    }
    isWaiting = true;
    Placement.Partition target = findTarget();
    if (target == null
        || (isEmpty && !mayLackMessages())
        || (!isEmpty && outbox.awaitsEarlierResend(partitionId))
        || context.host().getResponseMemory().isExhausted()) {
      isTargetUnresponsive = false;
      retryNanos = context.host().getNanoTime() + RETRY_DELAY_NANOS;
      return;
    }
    isProbing = isEmpty;
    sentRecoveryId = findTargetRecoveryId();
    if (targetNodeId == 0) {
      targetNodeId = target.replicas().getFirst();
    }
    context
        .host()
        .sendToNode(
            targetNodeId,
            repeatedBatch == null
                ? outbox.createBatch(target, isEmpty)
                : outbox.createRepeatedBatch(target, repeatedBatch, missingSkippedCount));
    isTargetUnresponsive = true;
    retryNanos = context.host().getNanoTime() + RESPONSE_TIMEOUT_NANOS;
  }

  void onAccepted(int nodeId, long position, boolean hasAdvanced) {
    if (resend != null) {
      if (position > resend.getReportedSequence()) {
        resend.advanceTo(position);
        // The answer may precede the recovery, so a probe confirms the end.
        resend = position < outbox.getAcknowledgedSequence(partitionId) ? resend : null;
        continueAt(nodeId);
      }
    } else if (hasAdvanced || isProbing) {
      answeredRecoveryId = sentRecoveryId;
      continueAt(nodeId);
    }
  }

  void onMissing(int nodeId, Response.MessagesMissing missing) {
    if (missing.position() >= outbox.getAcknowledgedSequence(partitionId)) {
      return;
    }
    answeredRecoveryId = 0;
    missingSkippedCount = missing.skippedCount();
    isTargetUnresponsive = false;
    boolean isNew = resend == null || missing.position() < resend.getReportedSequence();
    if (resend == null || isNew) {
      resend = outbox.startResend(partitionId, missing.position());
    }
    resend.setLossAccepted(missing.isLossAccepted());
    resend.advanceTo(missing.position());
    if (isNew) {
      continueAt(nodeId);
    }
  }

  /** Returns whether a recovery may have lost messages that the target has acknowledged. */
  boolean mayLackMessages() {
    return resend != null
        || (findTargetRecoveryId() > answeredRecoveryId
            && outbox.getAcknowledgedSequence(partitionId) > 0);
  }

  private boolean hasSendableMessages() {
    return outbox.hasMessages(partitionId) && !outbox.isBlocked();
  }

  private void continueAt(int nodeId) {
    isProbing = false;
    unansweredCount = 0;
    targetNodeId = nodeId;
    isWaiting = false;
    sendMessages();
  }

  private void onMessagesRead() {
    if (resend != null && resend.pollBatch(this::onMessagesRead) != null) {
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

  /** A child inherits its parent's position, also while that lacks messages. */
  private int findTargetRecoveryId() {
    long version = context.host().getPlacement().version();
    if (version != placementVersion) {
      placementVersion = version;
      targetRecoveryId =
          RecoveredSenders.streamLineage(context, partitionId)
              .mapToInt(Placement.Partition::getLastRecoveryId)
              .reduce(0, Math::max);
    }
    return targetRecoveryId;
  }

  /** Returns null for a child that an earlier leader knew, and this node does not know yet. */
  private Placement.@Nullable Partition findTarget() {
    return context.host().getPlacement().findPartitionById(partitionId);
  }
}
