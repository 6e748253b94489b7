package dev.dockslip.engine.message;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.input.SenderSamples;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Delivers the committed messages for one partition, as a producer whose positions are the stream's
 * sequence numbers. It needs no epoch: any leader, even a stale one, sends only committed messages
 * under their fixed positions.
 *
 * <p>After a forced recovery or a restore, the target may have seen positions that this partition
 * has lost. New messages therefore go to a new outbox, which is a new producer. They may repeat
 * lost messages, whose receivers would repeat their calls, so none is sent while calls are
 * suspended. They also wait for the earlier outboxes to the same target.
 */
public final class Outbox {
  public static final String SUBSCRIBER = "target";

  static final int PARTITION_BITS = 16;

  private static final long RESPONSE_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** The samples from which a key's undelivered bytes are estimated at their limit. */
  private static final int SAMPLES_PER_LIMIT = 16;

  /** A key's messages in one outbox take at most this fraction of the backlog quota. */
  private static final int QUOTA_DIVISOR = 8;

  /** Delivering a message takes about as long as delivering this many further bytes. */
  private static final int MESSAGE_OVERHEAD_BYTES = 192;

  private final LeaderContext context;
  private final long id;
  private final int targetPartition;
  private final EmitStream stream;
  private final Collection<Outbox> allOutboxes;
  private final long maxBytesPerSender;
  private final long lastInheritedSequence;
  private final SenderSamples senders;
  private int targetNodeId;
  private boolean isWaiting;
  private boolean arePredecessorsDrained;
  private long retryNanos;
  private boolean isTargetUnresponsive;

  /** The unanswered batches since the last acknowledgement. A busy target can miss one. */
  private int unansweredCount;

  /** The target's last recovery id when the last batch was sent, and when the last answered was. */
  private int sentRecoveryId;

  private int answeredRecoveryId;

  /** Whether the last batch was empty. It shows a recovered target which messages it has lost. */
  private boolean isProbing;

  public Outbox(LeaderContext context, long id, EmitStream stream, Collection<Outbox> allOutboxes) {
    this.allOutboxes = allOutboxes;
    this.context = context;
    this.id = id;
    this.targetPartition = getPartition(id);
    this.stream = stream;
    lastInheritedSequence = stream.getLastSequence();
    maxBytesPerSender =
        Math.min(
            context.limits().maxUndeliveredBytesPerKey(),
            Math.ceilDiv(context.settings().maxBacklogBytes(), QUOTA_DIVISOR));
    senders = new SenderSamples(maxBytesPerSender / SAMPLES_PER_LIMIT);
    targetNodeId = getTargetReplicas().getFirst();
    stream.setCommitListener(this::sendMessages);
  }

  /** Returns the id of the outbox to {@code partition}, or that of the producer which it is. */
  public static long createId(int partition, long recoveryId) {
    return recoveryId << PARTITION_BITS | partition;
  }

  /** Returns the recovery id that {@link #createId} has put into {@code id}. */
  public static long getRecoveryId(long id) {
    return id >>> PARTITION_BITS;
  }

  /** Returns the partition that {@link #createId} has put into {@code id}. */
  public static int getPartition(long id) {
    return (int) id & ((1 << PARTITION_BITS) - 1);
  }

  /**
   * Appends {@code message}, and returns the sender's undelivered bytes as a multiple of their
   * limit, rounded down. That is 0 while the target is unreachable or a recovery blocks delivery,
   * which is not the sender's doing.
   */
  long appendMessage(KeyId sender, Emit message) {
    int byteCount = stream.append(sender, message);
    senders.addMessage(stream.getLastSequence(), sender, byteCount + MESSAGE_OVERHEAD_BYTES);
    return unansweredCount > 1 || isBlockedByRecovery()
        ? 0
        : senders.estimateBytes(sender) / maxBytesPerSender;
  }

  public long countUndeliveredMessages() {
    return stream.getLastSequence() - stream.getTrimmedSequence();
  }

  /**
   * Returns whether a message of an earlier leader, which may have had another jar, still waits.
   */
  public boolean hasInheritedMessages() {
    return getAcknowledgedSequence() < lastInheritedSequence;
  }

  public Response.MessageFlow describeFlow() {
    return new Response.MessageFlow(
        targetPartition,
        (int) (id >>> PARTITION_BITS),
        stream.getLastSequence(),
        getAcknowledgedSequence());
  }

  public String describeBacklog() {
    return "%d messages wait for partition %d"
        .formatted(countUndeliveredMessages(), targetPartition);
  }

  /** Returns whether a batch is unanswered or about to be retried. */
  public boolean isWaiting() {
    return isWaiting;
  }

  /** Sends the next batch, unless one is in flight. */
  public void sendMessages() {
    long acknowledgedSequence = getAcknowledgedSequence();
    boolean isEmpty = acknowledgedSequence == stream.getCommittedSequence();
    if (isWaiting || (isEmpty && !isProbeDue())) {
      return;
    }
    isWaiting = true;
    if ((!isEmpty && isBlockedByRecovery()) || context.host().getResponseMemory().isExhausted()) {
      isTargetUnresponsive = false;
      retryNanos = context.host().getNanoTime() + RETRY_DELAY_NANOS;
      return;
    }
    isProbing = isEmpty;
    sentRecoveryId = getTargetRecoveryId();
    List<Input> inputs = new ArrayList<>();
    ByteReader reader =
        new ByteReader(stream.readEmits(acknowledgedSequence, context.limits().maxBlockBytes()));
    long lastLegacyPosition = 0;
    while (reader.hasRemaining()) {
      Emit message = Emit.readFrom(reader);
      if (message.isLegacy()) {
        lastLegacyPosition = acknowledgedSequence + inputs.size() + 1;
      }
      inputs.add(
          new Input(
              acknowledgedSequence + inputs.size() + 1,
              message.keyType(),
              message.key(),
              message.payload(),
              message.traceContext()));
    }
    Request batch =
        new Request.Produce(
            targetPartition,
            Long.toString(createId(context.partition(), id >>> PARTITION_BITS)),
            /* epoch= */ 0,
            acknowledgedSequence,
            /* settledPosition= */ 0,
            /* answeredPosition= */ 0,
            /* allowsRefusedInputs= */ false,
            inputs,
            /* instanceId= */ 0,
            PositionToken.NONE,
            lastLegacyPosition);
    context
        .host()
        .sendToNode(
            targetNodeId, new Frame(new OutboxRoute(context.partition(), id).toRequestId(), batch));
    isTargetUnresponsive = true;
    retryNanos = context.host().getNanoTime() + RESPONSE_TIMEOUT_NANOS;
  }

  /** Takes the answer to any earlier batch, including one that an earlier leader sent. */
  public void onResponse(int nodeId, Response response) {
    if (response instanceof Response.Produced produced) {
      long sequence =
          Math.min(produced.results().getFirst().position(), stream.getCommittedSequence());
      boolean hasAdvanced = sequence > getAcknowledgedSequence();
      if (hasAdvanced) {
        stream.advanceCursor(SUBSCRIBER, sequence);
        senders.removeMessagesUpTo(sequence);
      }
      if (hasAdvanced || isProbing) {
        isProbing = false;
        answeredRecoveryId = sentRecoveryId;
        unansweredCount = 0;
        targetNodeId = nodeId;
        isWaiting = false;
        sendMessages();
      }
    } else if (response instanceof Response.Failure failure
        && isWaiting
        && nodeId == targetNodeId) {
      if (failure.leaderId() != 0) {
        targetNodeId = failure.leaderId();
      }
      isTargetUnresponsive = failure.code() == ErrorCode.NOT_LEADER && failure.leaderId() == 0;
      retryNanos = context.host().getNanoTime() + RETRY_DELAY_NANOS;
    }
  }

  public void retryIfDue(long nowNanos) {
    if (isWaiting && nowNanos - retryNanos >= 0) {
      if (isTargetUnresponsive) {
        unansweredCount++;
        List<Integer> replicas = getTargetReplicas();
        targetNodeId = replicas.get((replicas.indexOf(targetNodeId) + 1) % replicas.size());
      }
      isWaiting = false;
      sendMessages();
    } else if (isProbeDue()) {
      sendMessages();
    }
  }

  private boolean isProbeDue() {
    return getTargetRecoveryId() > answeredRecoveryId && getAcknowledgedSequence() > 0;
  }

  private int getTargetRecoveryId() {
    return context.host().getPlacement().getGroup(targetPartition).getLastRecoveryId();
  }

  private boolean isBlockedByRecovery() {
    if (!arePredecessorsDrained) {
      arePredecessorsDrained =
          allOutboxes.stream()
              .filter(other -> other.targetPartition == targetPartition && other.id < id)
              .allMatch(other -> other.getAcknowledgedSequence() == other.stream.getLastSequence());
    }
    return !arePredecessorsDrained || context.journal().getHeader().areMessagesSuspended();
  }

  private long getAcknowledgedSequence() {
    return requireNonNull(stream.getCursors().get(SUBSCRIBER)).sequence();
  }

  private List<Integer> getTargetReplicas() {
    return context.host().getPlacement().getGroup(targetPartition).replicas();
  }
}
