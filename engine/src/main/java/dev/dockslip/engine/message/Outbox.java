package dev.dockslip.engine.message;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.input.SenderSamples;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.RowWriter;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.output.EmitStream;
import dev.dockslip.engine.output.Streams;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Emit;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.Input;
import dev.dockslip.protocol.message.PositionToken;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Delivers the committed messages for the range of one founding partition, as a producer whose
 * positions are the stream's sequence numbers. It needs no epoch: any leader, even a stale one,
 * sends only committed messages under their fixed positions.
 *
 * <p>After a forced recovery or a restore, the target may have seen positions that this partition
 * has lost. New messages therefore go to a new outbox, which is a new producer. They may repeat
 * lost messages, whose receivers would repeat their calls, so none is sent while calls are
 * suspended. They also wait for the earlier outboxes to the same target.
 *
 * <p>Each partition that has been split from the target is a further receiver, with a cursor of its
 * own. It has inherited the target's position, so it continues where its parent has stopped.
 */
public final class Outbox {
  public static final String SUBSCRIBER = "target";

  static final int PARTITION_BITS = 16;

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
  private final CommitTimes commitTimes;
  private final OutboxProgress progress;
  private final SortedMap<Integer, OutboxReceiver> receivers = new TreeMap<>();
  private boolean arePredecessorsDrained;

  /** Null until the first batch, when all stored outboxes are loaded. */
  private @Nullable List<Outbox> predecessors;

  public Outbox(
      LeaderContext context,
      long id,
      EmitStream stream,
      Collection<Outbox> allOutboxes,
      OutboxProgress progress) {
    this.progress = progress;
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
    stream.getCursors().keySet().forEach(subscriber -> addReceiver(getReceiverId(id, subscriber)));
    stream.setCommitListener(this::onCommitted);
    commitTimes = loadCommitTimes();
    publishProgress();
    context.host().getOutboxReports().activate();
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
   * Returns the partition whose cursor in the outbox with {@code id} is named {@code subscriber}.
   */
  public static int getReceiverId(long id, String subscriber) {
    return subscriber.equals(SUBSCRIBER) ? getPartition(id) : Integer.parseInt(subscriber);
  }

  /**
   * Appends {@code message}, and returns the sender's undelivered bytes as a multiple of their
   * limit, rounded down. That is 0 while the target is unreachable or delivery is blocked, which is
   * not the sender's doing.
   */
  long appendMessage(KeyId sender, Emit message) {
    int byteCount = stream.append(sender, message);
    senders.addMessage(stream.getLastSequence(), sender, byteCount + MESSAGE_OVERHEAD_BYTES);
    long limitMultiple = senders.estimateBytes(sender) / maxBytesPerSender;
    return limitMultiple == 0
            || isBlocked()
            || receivers.values().stream().anyMatch(OutboxReceiver::isUnreachable)
        ? 0
        : limitMultiple;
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

  public List<Response.MessageFlow> describeFlows() {
    return receivers.keySet().stream()
        .map(
            receiverId ->
                new Response.MessageFlow(
                    receiverId,
                    (int) getRecoveryId(id),
                    stream.getLastSequence(),
                    getAcknowledgedSequence(receiverId),
                    getSkippedCount(receiverId)))
        .toList();
  }

  public String describeBacklog() {
    return "%d messages wait for partition %d"
        .formatted(countUndeliveredMessages(), targetPartition);
  }

  /** Returns whether a batch is unanswered or about to be retried. */
  public boolean isWaiting() {
    return receivers.values().stream().anyMatch(OutboxReceiver::isWaiting);
  }

  /** Sends the next batch to each receiver, unless one is in flight. */
  public void sendMessages() {
    receivers.values().forEach(OutboxReceiver::sendMessages);
  }

  /** Takes the answer to any earlier batch, including one that an earlier leader sent. */
  public void onResponse(int receiverId, int nodeId, Response response) {
    OutboxReceiver receiver = receivers.get(receiverId);
    if (receiver == null) {
      return;
    }
    if (response instanceof Response.MessagesAccepted accepted
        && addChildren(receiverId, accepted.lastChildId())) {
      long sequence = Math.min(accepted.position(), stream.getCommittedSequence());
      boolean hasAdvanced = sequence > getAcknowledgedSequence(receiverId);
      if (hasAdvanced) {
        // A receiver that is ahead has counted messages which a recovery has lost here.
        long skippedCount =
            sequence == accepted.position() ? accepted.skippedCount() : getSkippedCount(receiverId);
        stream.advanceCursor(
            getSubscriber(receiverId), new EmitStream.Cursor(skippedCount, sequence));
        senders.removeMessagesUpTo(getAcknowledgedSequence());
        publishProgress();
      }
      receiver.onAccepted(nodeId, accepted.position(), hasAdvanced);
    } else if (response instanceof Response.MessagesMissing missing) {
      receiver.onMissing(nodeId, missing);
    } else if (response instanceof Response.Failure failure) {
      receiver.onFailure(nodeId, failure);
    }
  }

  public void retryIfDue(long nowNanos) {
    receivers.values().forEach(receiver -> receiver.retryIfDue(nowNanos));
  }

  /** Stores the commit times of the undelivered messages for a planned successor. */
  public void recordHandover() {
    if (!commitTimes.isEmpty() && supportsCommitTimes()) {
      context.journal().put(createHandoverKey(), commitTimes.encode());
    }
  }

  boolean hasMessages(int receiverId) {
    return getAcknowledgedSequence(receiverId) != stream.getCommittedSequence();
  }

  long getAcknowledgedSequence(int receiverId) {
    return getCursor(receiverId).sequence();
  }

  /** Returns whether earlier messages must be delivered first, or a recovery has suspended all. */
  boolean isBlocked() {
    if (!arePredecessorsDrained) {
      arePredecessorsDrained =
          streamPredecessors()
              .allMatch(other -> other.getAcknowledgedSequence() == other.stream.getLastSequence());
    }
    return !arePredecessorsDrained
        || context.journal().getHeader().areMessagesSuspended()
        || context.host().isStreamHeld(Streams.getHoldName(targetPartition), SUBSCRIBER);
  }

  /**
   * Returns the next batch for {@code receiver}. It omits the messages for other receivers, except
   * for the key of a last one, so that the receiver's position reaches the end of the batch.
   */
  Frame createBatch(Placement.Partition receiver, boolean isEmpty) {
    long sequence = getAcknowledgedSequence(receiver.id());
    List<Emit> messages =
        isEmpty
            ? List.of()
            : Emit.readBlock(stream.readEmits(sequence, context.limits().maxBlockBytes()));
    return createFrame(
        receiver,
        new OutboxBatch(sequence, messages, /* followsGap= */ false),
        findLastHash(receiver),
        getSkippedCount(receiver.id()));
  }

  /**
   * Returns the frame of a batch that {@code receiver} has acknowledged before. Its recovery may
   * have undone a split, so this omits no message for its children.
   *
   * @param skippedCount the one that {@code receiver} has now
   */
  Frame createRepeatedBatch(Placement.Partition receiver, OutboxBatch batch, long skippedCount) {
    // Only the count at the cursor is known, which would hide the lost messages of an earlier gap.
    return createFrame(
        receiver,
        batch,
        Long.MAX_VALUE,
        batch.messages().isEmpty() ? getSkippedCount(receiver.id()) : skippedCount);
  }

  MessageResend startResend(int receiverId, long receivedSequence) {
    return new MessageResend(
        context, stream, receivedSequence, getAcknowledgedSequence(receiverId));
  }

  /** Returns whether {@code receiverId} may still lack messages of an earlier outbox. */
  boolean awaitsEarlierResend(int receiverId) {
    if (getRecoveryId(id) == 0) {
      return false;
    }
    if (predecessors == null) {
      predecessors = streamPredecessors().toList();
    }
    return predecessors.stream()
        .map(other -> other.receivers.get(receiverId))
        .anyMatch(receiver -> receiver != null && receiver.mayLackMessages());
  }

  private Stream<Outbox> streamPredecessors() {
    return allOutboxes.stream()
        .filter(other -> other.targetPartition == targetPartition && other.id < id);
  }

  private Frame createFrame(
      Placement.Partition receiver, OutboxBatch batch, long lastHash, long skippedCount) {
    List<Input> inputs = new ArrayList<>();
    ByteWriter origins = new ByteWriter();
    boolean hasOrigins = false;
    long lastLegacyPosition = 0;
    boolean hasTimes = supportsCommitTimes();
    CommitTimes.Reader times = commitTimes.createReader();
    long position = batch.previousSequence();
    long lastPosition = position + batch.messages().size();
    for (Emit message : batch.messages()) {
      position++;
      if (message.isLegacy()) {
        lastLegacyPosition = position;
      }
      long hash = receivers.size() == 1 ? receiver.firstHash() : Placement.hashKey(message.key());
      boolean isInRange = hash >= receiver.firstHash() && hash <= lastHash;
      if (isInRange || position == lastPosition) {
        inputs.add(
            new Input(
                position,
                message.keyType(),
                message.key(),
                isInRange ? message.payload() : RowWriter.EMPTY_VALUE,
                message.traceContext(),
                TimeUnit.MILLISECONDS.toNanos(
                    hasTimes ? times.readTime(position) : CommitTimes.UNKNOWN_TIME)));
        origins.writeLong(message.origin());
        hasOrigins |= message.origin() != Emit.NO_ORIGIN;
      }
    }
    return new Frame(
        new OutboxRoute(context.partition(), createId(receiver.id(), getRecoveryId(id)))
            .toRequestId(),
        new Request.Produce(
            receiver.id(),
            Long.toString(createId(context.partition(), getRecoveryId(id))),
            /* epoch= */ 0,
            batch.previousSequence(),
            /* settledPosition= */ 0,
            /* answeredPosition= */ batch.followsGap() ? batch.previousSequence() : 0,
            /* allowsRefusedInputs= */ false,
            inputs,
            /* instanceId= */ 0,
            hasOrigins ? new PositionToken(0, origins.toByteArray()) : PositionToken.NONE,
            lastLegacyPosition,
            skippedCount));
  }

  private CommitTimes loadCommitTimes() {
    CommitTimes times = new CommitTimes(getAcknowledgedSequence());
    byte[] handoverRow = context.journal().get(createHandoverKey());
    if (handoverRow != null) {
      times.addStoredRanges(handoverRow);
      context.journal().delete(createHandoverKey());
    }
    // After a planned handover, no leader has seen the commit of the other messages until now.
    times.addInheritedMessages(lastInheritedSequence, readCurrentTime());
    return times;
  }

  private byte[] createHandoverKey() {
    return Table.OUTBOX_HANDOVER.startKey().writeLong(id).toByteArray();
  }

  private boolean supportsCommitTimes() {
    return context.host().getPlacement().formatVersion() >= OutboxReports.FORMAT_VERSION;
  }

  private long readCurrentTime() {
    return context.clock().getTimeAt(context.host().getNanoTime());
  }

  private void onCommitted() {
    commitTimes.addCommit(stream.getCommittedSequence(), readCurrentTime());
    publishProgress();
    sendMessages();
  }

  private void publishProgress() {
    long sequence = getAcknowledgedSequence();
    commitTimes.removeMessagesUpTo(sequence);
    progress.setPendingTime(id, commitTimes.getEarliestTimeAfter(sequence));
  }

  /**
   * Returns the end of the range that {@code receiver} had in its latest answer, or a higher hash.
   */
  private long findLastHash(Placement.Partition receiver) {
    long lastHash = Long.MAX_VALUE;
    for (int receiverId : receivers.keySet()) {
      Placement.Partition other = context.host().getPlacement().findPartitionById(receiverId);
      if (other != null && other.firstHash() > receiver.firstHash()) {
        lastHash = Math.min(lastHash, other.firstHash() - 1);
      }
    }
    return lastHash;
  }

  /**
   * Makes the children of {@code parentId} receivers, before its cursor passes a message that it
   * has skipped. Returns false if this node does not know them yet.
   */
  private boolean addChildren(int parentId, int lastChildId) {
    if (lastChildId == 0 || receivers.containsKey(lastChildId)) {
      return true;
    }
    Placement placement = context.host().getPlacement();
    if (placement.findPartitionById(lastChildId) == null) {
      return false;
    }
    for (Placement.Partition child : placement.listChildren(parentId)) {
      if (child.id() <= lastChildId && !receivers.containsKey(child.id())) {
        stream.addCursor(getSubscriber(child.id()), getCursor(parentId));
        addReceiver(child.id());
      }
    }
    return true;
  }

  private void addReceiver(int receiverId) {
    receivers.put(receiverId, new OutboxReceiver(context, this, receiverId));
  }

  /** Nobody claims an outbox, so a cursor's epoch stores the receiver's last skipped count. */
  private long getSkippedCount(int receiverId) {
    return getCursor(receiverId).epoch();
  }

  private EmitStream.Cursor getCursor(int receiverId) {
    return requireNonNull(stream.getCursors().get(getSubscriber(receiverId)));
  }

  private String getSubscriber(int receiverId) {
    return receiverId == targetPartition ? SUBSCRIBER : Integer.toString(receiverId);
  }

  /** Returns the sequence up to which all receivers have acknowledged. */
  private long getAcknowledgedSequence() {
    return stream.getCursors().values().stream()
        .mapToLong(EmitStream.Cursor::sequence)
        .min()
        .orElseThrow();
  }
}
