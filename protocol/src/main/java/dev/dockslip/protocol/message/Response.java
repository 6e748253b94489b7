package dev.dockslip.protocol.message;

import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a node sends to a client: answers to a {@link Request}, and notifications. */
public sealed interface Response extends Message {
  /** Success, with nothing to report. */
  record Done() implements Response {}

  /**
   * The result of a command that has an {@code expectedVersion}.
   *
   * @param applied whether this attempt or an earlier one has taken effect
   * @param version if not, the target's current version, which differs from the expected one
   */
  record CommandResult(boolean applied, long version) implements Response {
    public static final CommandResult APPLIED = new CommandResult(true, 0);
  }

  /**
   * The request was refused, and this attempt changed nothing.
   *
   * @param leaderId for {@code NOT_LEADER}, the node believed to lead, or 0
   */
  record Failure(ErrorCode code, String message, int leaderId, long retryAfterMillis)
      implements Response {
    /** The retry hint of a full request queue. Every other overload has a longer one. */
    public static final long QUEUE_RETRY_MILLIS = 10;

    public Failure(ErrorCode code, String message) {
      this(code, message, 0, 0);
    }

    /** Returns whether a quota or a shortage stops the input, and not just the work ahead of it. */
    public boolean stallsInput() {
      return code == ErrorCode.OVERLOADED && retryAfterMillis > QUEUE_RETRY_MILLIS;
    }
  }

  /**
   * The cluster as one node sees it. As a notification, it tells every connection of a finished
   * split, before any answer of the parent that follows its cutover.
   *
   * @param leaders one element per partition that the node replicates
   */
  record Metadata(
      int nodeId,
      Placement placement,
      List<Leader> leaders,
      List<String> keyTypes,
      List<String> outputs)
      implements Response {}

  /**
   * The leader of a partition in {@code term}, or 0 if unknown. As a notification, it is sent to
   * every connection when the node starts or stops leading the partition. In the second case, the
   * requests that the node held for that partition will never be answered, nor will {@link
   * InputsCompleted} follow; their outcome is unknown, and they are to be sent again.
   */
  record Leader(int partition, long term, int leaderId) implements Response {}

  /**
   * The producer is open on the partition.
   *
   * @param lastPosition the highest position that the partition has accepted, or 0
   * @param settledPosition the highest one that a {@link Request.Produce} has reported
   */
  record ProducerOpened(long epoch, long lastPosition, long settledPosition) implements Response {}

  /**
   * What a partition stores of a named producer. See {@link ProducerOpened}.
   *
   * @param isOpen false if the request's {@code previousEpoch} was not the current {@code epoch}
   * @param settledEpoch the epoch of the latest instance that reported {@code settledPosition}
   * @param firstEpoch the first epoch opened since the partition's last recovery, or 0 without one.
   *     The partition may have lost inputs that lower epochs reported as settled elsewhere
   * @param lastRefusedPosition the highest position that a full inbox has refused, or 0
   * @param token the one with the highest version that a {@link Request.Produce} has carried
   */
  record ProducerState(
      boolean isOpen,
      long epoch,
      long lastPosition,
      long settledPosition,
      long settledEpoch,
      long firstEpoch,
      long lastRefusedPosition,
      PositionToken token)
      implements Response {}

  /**
   * Every input of the batch is durable. Those that {@code results} omits are processed, without a
   * reply. For those that it reports as accepted, {@link InputsCompleted} follows.
   */
  record Produced(List<InputResult> results, Credit credit) implements Response {
    public Produced(List<InputResult> results) {
      this(results, Credit.UNLIMITED);
    }
  }

  /**
   * A notification that asks a {@linkplain Request.RegisterClient registered} client for {@link
   * Request.ReportInputs}.
   *
   * @param queryNanos the node's monotonic clock, which the answer repeats
   * @param maxStallMillis a producer is stalled once refusals have {@linkplain Failure#stallsInput
   *     stopped} it for this long
   * @param keyHashes the {@linkplain BufferedKey#hashKey hashes} of keys whose timers are due
   */
  record InputQuery(int partition, long queryNanos, long maxStallMillis, List<Long> keyHashes)
      implements Response {}

  /**
   * When the node would like to receive the requests for which no caller is blocked.
   *
   * @param intervalNanos the time between two writes, or 0 if the client should not wait
   * @param writeNanos the time of one of those writes, on the client's clock
   */
  record WriteSchedule(long intervalNanos, long writeNanos) implements Response {}

  /**
   * A notification of the final outcome of inputs that were accepted earlier. It goes to the
   * connection of the producer's latest batch, and may arrive before the answer to that batch.
   */
  record InputsCompleted(int partition, String producer, List<InputResult> results)
      implements Response {
    /**
     * Marks the notification that a {@link Request.SubmitEvent} is accepted, and waits to be
     * processed. Its position is the request's id. No producer has this name, so a client that does
     * not know the notification ignores it.
     */
    public static final String SINGLE_EVENT_PRODUCER = "";
  }

  /**
   * Answers an outbox's batch. The outbox may match it to any of its attempts.
   *
   * @param position the last one that the partition has consumed
   * @param lastChildId that of the partition's latest split, or 0. It has skipped the messages for
   *     the keys of its children
   * @param skippedCount the positions up to {@code position} whose messages were for other
   *     partitions of the same founding range
   */
  record MessagesAccepted(long position, int lastChildId, long skippedCount) implements Response {}

  /**
   * Answers a batch of messages that follows some which a recovery of the partition has lost.
   * Nothing of it is admitted. Since format 5.
   *
   * @param position see {@link MessagesAccepted}, also for {@code skippedCount}
   */
  record MessagesMissing(long position, long skippedCount, boolean isLossAccepted)
      implements Response {}

  /** The outcome of a single event, with the {@code detail} of an {@link InputResult}. */
  record Submitted(InputResult.Status status, byte[] detail) implements Response {}

  /**
   * A key's state.
   *
   * @param timers the earliest 100 timers, by due time
   * @param inboxSize the inputs that wait behind the open invocation
   * @param openInvocationId the invocation that has started and not committed, or 0
   * @param openCallIds the call that this invocation waits for, and the unresolved calls
   * @param openCalls those calls and then the asynchronous ones, up to 100 calls or 1 MiB of
   *     requests
   * @param error why the key is paused, or its last run or the last attempt of its awaited call
   *     failed, or empty
   * @param openInvocation the input of that invocation, and its calls without the one that it waits
   *     for. It has no changes or error. Null if none is open, or only one value was read
   */
  record KeyState(
      List<NamedValue> values,
      List<Timer> timers,
      boolean paused,
      long inboxSize,
      long openInvocationId,
      List<String> openCallIds,
      List<OpenCall> openCalls,
      String error,
      @Nullable JournalRecord openInvocation)
      implements Response {}

  /**
   * A call without a result.
   *
   * @param awaited whether the key's open invocation waits for it
   * @param startTimeMillis when the call was recorded
   * @param attemptCount a change of leader can lose the latest attempts, about a fifth at most
   * @param lastError why the last finished attempt had no definite result, or empty
   * @param applicationVersion the one that made the call, or empty if that was not recorded
   */
  record OpenCall(
      String keyType,
      String key,
      String callId,
      String name,
      String service,
      byte[] request,
      CallState state,
      boolean awaited,
      long startTimeMillis,
      long attemptCount,
      String lastError,
      String applicationVersion) {}

  /** What happens to an {@link OpenCall}. */
  enum CallState {
    /** It is queued, in flight or in backoff. */
    SENDING,
    /** An operator has stopped it, and an attempt may still be in flight. */
    STOPPING,
    /** It is stopped or past its deadline, and pauses its key until an operator resolves it. */
    UNRESOLVED
  }

  /** A page of open calls. {@code nextPageToken} is empty on the last one. */
  record OpenCalls(List<OpenCall> calls, byte[] nextPageToken) implements Response {}

  /** No further attempt of the call starts. It is {@code resolvable} once none is in flight. */
  record CallStopped(boolean resolvable) implements Response {}

  /**
   * A page of a {@link Request.Purge}.
   *
   * @param nextPageToken empty on the last page
   * @param waiting whether the next request should be delayed, because attempts of calls must end
   */
  record Purged(long deletedCount, byte[] nextPageToken, boolean waiting) implements Response {}

  /** An encoded value state or map entry. */
  record NamedValue(String name, byte[] value) {}

  /** A timer that is set. */
  record Timer(String name, long dueTimeMillis) {}

  /** Map entries in key order. {@code hasMore} tells whether the limit or the size cut the list. */
  record MapEntries(List<NamedValue> entries, boolean hasMore) implements Response {}

  /** The names of up to 100 maps of a key. */
  record MapNames(List<String> names, boolean hasMore) implements Response {}

  /**
   * Records of one key, newest first.
   *
   * @param nextPageToken empty on the last page
   * @param truncated on the last page, whether the key had older records that are no longer
   *     retained
   */
  record JournalPage(List<JournalRecord> records, byte[] nextPageToken, boolean truncated)
      implements Response {}

  /**
   * Like {@link JournalPage}, with records in the engine's own encoding, and the time that the ids
   * of their partition derive from.
   */
  record ReplayPage(long firstInvocationTime, List<byte[]> records, byte[] nextPageToken)
      implements Response {}

  /** Keys, the most recently invoked first. */
  record Keys(List<KeyName> keys) implements Response {}

  /**
   * The result of one {@link Request.Broadcast}.
   *
   * @param isDone whether no key of this partition is left
   * @param lastHash the highest that the partition owns
   */
  record BroadcastPage(int keyCount, boolean isDone, long lastHash) implements Response {}

  /** The state of a {@link Request.EraseKey} in one partition. */
  record Erasure(boolean isDone) implements Response {}

  /**
   * A page of a {@link KeyScan}. Any page may be empty.
   *
   * @param count the keys of this page, which has no entries if the scan only counts
   * @param nextPosition null on the last page
   * @param lastHash the page covers the scan's hashes up to here. A split has moved the others
   */
  record ScannedKeys(
      int count, List<KeyEntry> entries, byte @Nullable [] nextPosition, long lastHash)
      implements Response {}

  /** A key and its type. */
  record KeyName(String keyType, String key) {}

  /** A page of paused keys or dead letters. {@code nextPageToken} is empty on the last one. */
  record Failures(List<FailedInvocation> failures, byte[] nextPageToken) implements Response {}

  /**
   * A page of failures and replies, in no order. {@code nextPageToken} is empty on the last page.
   */
  record StoredOutcomes(List<InputResult> results, byte[] nextPageToken) implements Response {}

  /** Positions of one producer, in ascending order. */
  record Positions(List<Long> positions) implements Response {}

  /** A paused key or dead letter. {@code invocationId} is 0 if no invocation is open. */
  record FailedInvocation(String keyType, String key, long invocationId, String error) {}

  /**
   * A partition's load, as its leader sees it.
   *
   * @param invocationCount the invocation ids assigned since the partition was created
   * @param backlogBytes unacknowledged emits and messages, inboxes, open calls and dead letters
   * @param timerLagMillis how long the oldest timer without a committed invocation has been due, or
   *     0
   * @param callAgeMillis the age of the oldest call that is still being sent, or 0
   * @param inputRefusal why the partition refuses new input, or empty if it accepts it
   */
  record PartitionStatus(
      long invocationCount,
      long backlogBytes,
      long timerLagMillis,
      long callAgeMillis,
      long pausedKeyCount,
      String inputRefusal,
      List<SubscriptionLag> subscriptions,
      ArchiveStatus archive)
      implements Response {}

  /**
   * How far a partition's archive is behind.
   *
   * @param enabled false if the leader has no archive, and the partition therefore no backup
   * @param lagMillis the archive has everything that was committed longer ago than this
   * @param backlogBytes the committed log that the archive lacks
   * @param maxBacklogBytes at this backlog, input is refused
   * @param problem why uploads fail, or empty
   */
  record ArchiveStatus(
      boolean enabled, long lagMillis, long backlogBytes, long maxBacklogBytes, String problem) {
    public static final ArchiveStatus DISABLED = new ArchiveStatus(false, 0, 0, Long.MAX_VALUE, "");
  }

  /** The number of emits that a subscription has not acknowledged on a partition. */
  record SubscriptionLag(String output, String subscription, long emitCount) {}

  /**
   * The live consumer instances of a subscription, sorted.
   *
   * @param complete false shortly after a change of leader, when instances may still be missing
   * @param contendedPartitions those of the request's partitions that another instance holds too
   */
  record Members(List<String> members, boolean complete, List<Integer> contendedPartitions)
      implements Response {}

  /** The consumer's new epoch on the partition, which only grows, and the stored cursor. */
  record Claimed(long epoch, long acknowledgedSequence, long historyId) implements Response {}

  /**
   * Without {@code isClaimed}, no consumer was fenced, and {@code claim} has the current condition
   * as its epoch.
   */
  record ClaimResult(boolean isClaimed, Claimed claim) implements Response {
    /** Refuses a claim. Format 4 has 0 in the place of {@code deletionTime}. */
    public static ClaimResult createRefusal(long condition, long deletionTime) {
      return new ClaimResult(
          /* isClaimed= */ false,
          new Claimed(condition, /* acknowledgedSequence= */ deletionTime, /* historyId= */ 0));
    }

    /** Refuses a claim of a declared subscription. Format 4 has 0 as the {@code historyId}. */
    public static ClaimResult createDeclaredRefusal(long condition) {
      return new ClaimResult(
          /* isClaimed= */ false,
          new Claimed(condition, /* acknowledgedSequence= */ 0, /* historyId= */ 1));
    }

    /**
     * Returns whether the subscription of a refusal is declared, so that all partitions have it.
     */
    public boolean isDeclared() {
      return claim.historyId() != 0;
    }

    /** Returns when the absent subscription of a refusal was deleted, if recently, or else 0. */
    public long getDeletionTime() {
      return claim.acknowledgedSequence();
    }
  }

  /**
   * A block of consecutive {@link Emit}s, starting after the requested sequence. May be empty.
   *
   * @param historyId that of all these emits, or of the requested sequence if there are none
   */
  record Emits(long historyId, byte[] block) implements Response {}

  /**
   * A node's repeated notice to all others. Each message that one of {@code senders} has committed
   * before its time has been accepted, unless one of {@code targets} says otherwise. The times are
   * epoch milliseconds.
   */
  record OutboxReport(List<Sender> senders, List<Target> targets) implements Response {
    /**
     * A partition that the node leads.
     *
     * @param lastChildId that of the last child to which it has given keys, or 0
     */
    public record Sender(int partition, int lastChildId, long time) {}

    /**
     * A founding partition for whose range messages from {@code pendingTime} on are undelivered.
     */
    public record Target(int partition, long pendingTime) {}
  }

  /** A node's repeated notice to its peers that it has {@code shortage}. */
  record ShortageReport(Shortage shortage) implements Response {}

  /** A node's repeated notice to its peers that it is shutting down, and still has to commit. */
  record HandoverPending() implements Response {}

  /**
   * A node's repeated notice to its peers after crashes, since format 5.
   *
   * @param crashes the sender's own, or the receiver's without the inputs that were cleared
   * @param trialIds the inputs that the sender runs as trials, or is about to
   */
  record CrashEvidence(List<Crash> crashes, List<Long> trialIds) implements Response {}

  /** A node's question to all others, while it holds calls that require archived intents. */
  record ArchiveQuery(long instanceId, long round) implements Response {}

  /**
   * The answer to an {@link ArchiveQuery}, with the partitions that the node leads.
   *
   * @param partitionCount that of the node's placement, which may have more splits than the
   *     sender's
   */
  record ArchiveProgress(
      long instanceId,
      long round,
      long timelineId,
      int partitionCount,
      List<ArchivePosition> positions)
      implements Response {}

  /** How far a partition has committed its log, and how far it has archived it. */
  record ArchivePosition(int partition, long commitIndex, long archivedIndex) {}

  /**
   * A block of consecutive {@link Emit}s, starting after {@code previousSequence}. May be empty.
   *
   * @param historyId as in {@link Emits}
   */
  record PeekedEmits(long previousSequence, long historyId, byte[] block) implements Response {}

  /** A notification for {@link Request.WatchPreviews}. */
  record Preview(String output, String keyType, String key, byte[] payload) implements Response {}

  /**
   * A notification that {@link Request.GetMetadata} now returns the placement of {@code version}.
   */
  record PlacementChanged(long version) implements Response {}

  /**
   * How far a node has followed the deployment that it knows.
   *
   * @param runningVersion empty while the node lacks the active version, and leads no partition
   * @param isSettled whether all of the node's leaders run that version
   */
  record ApplicationStatus(
      Deployment deployment,
      String runningVersion,
      boolean isSettled,
      List<String> loadedVersions,
      List<String> failedVersions)
      implements Response {}

  /**
   * What a version makes of the recorded invocations that the active one reproduces.
   *
   * @param examples describe the first failures and differences
   */
  record VersionCheck(
      int matchedCount, int failureCount, int differenceCount, List<String> examples)
      implements Response {}

  /** A node's placement, with the pending children of splits, which {@link Metadata} omits. */
  record FullPlacement(Placement placement) implements Response {}

  /**
   * A node's report on itself, for operators and for the control group's leader.
   *
   * @param member the node's configured addresses and zone
   * @param maxFormatVersion the newest format that the node supports
   * @param controllerId the node believed to lead the control group, or 0
   * @param ledGroups one element per group that the node leads
   * @param waitReasons what the node's replicas wait for, as text for operators
   */
  record NodeStatus(
      Placement.Member member,
      long placementVersion,
      int maxFormatVersion,
      int controllerId,
      List<GroupStatus> ledGroups,
      List<String> waitReasons)
      implements Response {
    /** The wait reason of a node that does not count as in sync for lack of disk space. */
    public static final String LOW_DISK_REASON =
        "its free disk space is below limits.min-free-disk, so it leads no partition and receives no replica";
  }

  /**
   * The space on a node's volume. It precedes each {@link NodeStatus} to the controller.
   *
   * @param availableBytes the free space above {@code limits.min-free-disk}, or 0
   * @param dataBytes the size of the node's log and state store
   */
  record DiskUsage(long availableBytes, long dataBytes) implements Response {}

  /**
   * A partition or the control group, as its leader sees it.
   *
   * @param generation that of the latest move that the group has started
   * @param settled whether that move is complete
   * @param inSyncReplicas the voters that respond and keep up, including the leader
   * @param maxLagEntries the most committed entries that a follower lacks
   * @param runsPerSecond the recent rate of handler runs
   * @param commitLatencyMicros the recent mean time from the arrival of a batch until its commit,
   *     or 0 if there was too little input
   * @param callsSuspended whether calls wait for an operator after a forced recovery or a restore
   * @param pending whether this is the child of a split, and has not been activated
   * @param busyShare the recent share of the time in which a worker thread ran the partition
   * @param storedBytes about the size of its retained log, and of its live rows at its last
   *     checkpoint
   * @param divisibleBytes the part of those that a split would divide, or 0 while they may include
   *     keys that a split has moved away
   */
  record GroupStatus(
      int group,
      long term,
      int generation,
      boolean settled,
      List<Integer> inSyncReplicas,
      long maxLagEntries,
      double runsPerSecond,
      long commitLatencyMicros,
      List<HotKey> hotKeys,
      boolean callsSuspended,
      boolean pending,
      double busyShare,
      long storedBytes,
      long divisibleBytes) {}

  /** A key's recent rate of handler runs, estimated from a sample. */
  record HotKey(String keyType, String key, long runsPerSecond) {}

  /**
   * What a recovery does.
   *
   * @param id changes with the timeline, and with the copies from which the sources are chosen
   * @param partitions those that cannot elect a leader, or that continue from a diverged copy
   * @param refoundsControlGroup false if there is nothing to recover
   * @param clockErrors the nodes whose clocks disagree with the operator's
   * @param waitingPartitions those that took no input at the poll
   * @param keylessPartitions the recovered children of splits that wait because they have no keys
   * @param refusals why the plan cannot be applied
   */
  record RecoveryPlan(
      long id,
      boolean applied,
      List<PartitionRecovery> partitions,
      boolean refoundsControlGroup,
      List<Integer> silentNodeIds,
      List<ClockError> clockErrors,
      List<Integer> waitingPartitions,
      List<Integer> keylessPartitions,
      List<String> refusals)
      implements Response {}

  /**
   * One partition of a {@link RecoveryPlan}. Times are epoch milliseconds.
   *
   * @param sourceNodeId the node whose copy continues, or 0 if no node has one
   * @param lastIndex that of the source's last change
   * @param lastEntryTime that of the source's last change. Later events are lost. 0 if the source
   *     has no keys, as a split's child before its activation
   * @param newerArchiveTime that of the archive's last entry if the source lacks it, or else 0
   * @param lostNodeIds the replicas that are silent or empty
   * @param divergedNodeIds the nodes that keep a copy with changes that the source may lack
   */
  record PartitionRecovery(
      int partition,
      int sourceNodeId,
      long lastIndex,
      long lastEntryTime,
      long newerArchiveTime,
      List<Integer> lostNodeIds,
      List<Integer> divergedNodeIds) {}

  /** By how much a node's clock is ahead of the operator's. */
  record ClockError(int nodeId, long offsetMillis) {}

  /**
   * What a partition has lost since its calls were last enabled. Times are epoch milliseconds.
   *
   * @param firstRecoveryId the recovery id from before that loss
   * @param lostMessageCount those that their senders have reported so far
   */
  record PartitionLoss(
      boolean callsSuspended,
      int recoveryId,
      int firstRecoveryId,
      long startTime,
      long endTime,
      long lostMessageCount,
      List<MessageFlow> sent,
      List<MessageFlow> received)
      implements Response {}

  /**
   * One end of an outbox.
   *
   * @param partition that of the other end
   * @param recoveryId the sender's, when it created the outbox
   * @param skippedCount see {@link MessagesAccepted}, as of {@code acknowledgedSequence}
   */
  record MessageFlow(
      int partition,
      int recoveryId,
      long lastSequence,
      long acknowledgedSequence,
      long skippedCount) {}

  /** Whether the archive was searched for the lost calls of the last recovery or restore. */
  record LostCallSearch(boolean isComplete) implements Response {}

  /** How far the outboxes of a child's ancestors reached when they gave its keys away. */
  record AncestorOutboxes(List<OutboxEnd> ends) implements Response {}

  /**
   * The last sequence of an outbox at a cutover.
   *
   * @param recoveryId the sender's, when it created the outbox
   */
  record OutboxEnd(int senderId, int targetId, int recoveryId, long lastSequence) {
    public static OutboxEnd readFrom(ByteReader reader) {
      return new OutboxEnd(
          reader.readVarintAsInt(),
          reader.readVarintAsInt(),
          reader.readVarintAsInt(),
          reader.readVarint());
    }

    public void writeTo(ByteWriter writer) {
      writer
          .writeVarint(senderId)
          .writeVarint(targetId)
          .writeVarint(recoveryId)
          .writeVarint(lastSequence);
    }
  }

  /** The calls of a node, for each service of its application. */
  record Services(List<ServiceSample> services) implements Response {}
}
