package dev.dockslip.protocol.message;

import dev.dockslip.protocol.Deployment;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.TraceContext;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks of a node. Any request may be answered by {@link Response.Failure}. Every
 * request can be retried safely, and every other answer from a partition's leader reflects
 * committed state only.
 */
public sealed interface Request extends Message {
  /** An {@code expectedVersion} that never matches, so that the answer has the current one. */
  long UNKNOWN_VERSION = -1;

  /**
   * Answered at once by {@link Response.Done}, to show that the node is alive.
   *
   * @param clientNanos the client's monotonic clock, which relates its submit times to the node's.
   *     On a connection without a ping, an input's submit time is that of its arrival
   */
  record Ping(long clientNanos) implements Request {}

  /**
   * Answered by {@link Response.WriteSchedule}, in a cluster of format 5.
   *
   * @param clientNanos as in {@link Ping}
   * @param endsScheduledWrite whether the preceding requests have waited for the schedule. The node
   *     may then delay their answers too, until any other request arrives
   */
  record GetWriteSchedule(long clientNanos, boolean endsScheduledWrite) implements Request {
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /** Answered by {@link Response.Metadata}. */
  record GetMetadata() implements Request {}

  /** Answered by {@link Response.FullPlacement}. */
  record GetFullPlacement() implements Request {
    /**
     * The lowest {@link Response.NodeStatus#maxFormatVersion} of a node that knows this request.
     */
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /**
   * Starts or stops {@link Response.Preview} notifications from this node's partitions, for the
   * life of the connection. Answered by {@link Response.Done}.
   *
   * @param key empty for all keys
   */
  record WatchPreviews(String output, String key, boolean enabled) implements Request {}

  /** Answered at once by {@link Response.NodeStatus}. */
  record GetNodeStatus() implements Request {}

  /** Answered at once by {@link Response.Services}. */
  record GetServices() implements Request {}

  /**
   * Drains, reactivates or removes a node. The leader of the control group answers with {@link
   * Response.CommandResult}, which has the placement's version, and any other node with {@code
   * NOT_LEADER}.
   *
   * @param placementVersion the request is refused if another command may have set the node's state
   *     after this version
   */
  record ChangeMemberState(int nodeId, Placement.MemberState state, long placementVersion)
      implements Request {}

  /**
   * Starts the split that gives the hashes from {@code firstHash} to the end of their partition's
   * range to a new partition. Answered like {@link ChangeMemberState}. It counts as applied if a
   * partition starts at that hash already.
   */
  record SplitPartition(long firstHash) implements Request {}

  /**
   * Replaces the deployment whose sequence is one lower. Answered like {@link ChangeMemberState}.
   */
  record SetDeployment(Deployment deployment) implements Request {}

  /** Stores a part of a version that the deployment names. Answered by {@link Response.Done}. */
  record UploadBundle(BundleMessage.Chunk chunk) implements Request {}

  /** Answered by {@link Response.VersionCheck}, or by why the node cannot load {@code version}. */
  record CheckVersion(String version, int keyCount) implements Request {}

  /** Answered by {@link Response.ApplicationStatus}. */
  record GetApplicationStatus() implements Request {}

  /** A request that the leader of one partition answers. */
  sealed interface ToPartition extends Request {
    int partition();
  }

  /** A request about one key. */
  sealed interface ToKey extends ToPartition {
    String keyType();

    String key();

    /** Returns this request for {@code newPartition}, to which a split has moved the key. */
    ToKey withPartition(int newPartition);
  }

  /** A request about one subscription of an output. */
  sealed interface ToSubscription extends ToPartition {
    String output();

    String subscription();
  }

  /**
   * Opens an anonymous producer on a partition, which forgets it after a day without a request.
   * Opening again counts as a request. Answered by {@link Response.ProducerOpened}.
   *
   * @param epoch 0 allocates one
   * @param instanceId random; a retry with the same value allocates no second epoch
   */
  record OpenProducer(int partition, String producer, long epoch, long instanceId)
      implements ToPartition {}

  /**
   * Opens a named producer on a partition, and fences its earlier epochs there. It first opens on
   * the partition of its name with epoch 0, which allocates an epoch, and then on the others with
   * that epoch. Answered by {@link Response.ProducerState}.
   *
   * @param previousEpoch with {@code epoch} 0, an epoch is allocated only if this is the current
   *     one, so that a delayed request cannot fence a later instance
   * @param retainsReplies whether settled outcomes are kept for at least 10 minutes
   * @param comparesJson whether the checksums of this instance's inputs ignore JSON formatting
   */
  record OpenNamedProducer(
      int partition,
      String producer,
      long epoch,
      long previousEpoch,
      long instanceId,
      boolean retainsReplies,
      boolean comparesJson)
      implements ToPartition {}

  /**
   * Adds a client to those whose input the partition's timers wait for, or removes it. The leader
   * sends {@link Response.InputQuery} to the connection of the latest registration, so a client
   * repeats this for each leader and connection. Answered by {@link Response.Done} after its
   * commit.
   *
   * @param clientId random, and the same for the client's lifetime
   */
  record RegisterClient(int partition, long clientId, boolean isRegistered)
      implements ToPartition {}

  /**
   * Like {@link RegisterClient}, for a client that already holds input for the partition. The times
   * are those of its {@link Ping}.
   *
   * @param oldestNanos the submit time of its oldest such input
   * @param isRelayed if set, any node takes this, answers at once, and forwards it to the
   *     partition's replicas. It is for a client that cannot reach the leader
   */
  record RegisterInputs(
      int partition, long clientId, long oldestNanos, long sendNanos, boolean isRelayed)
      implements ToPartition {
    /** The oldest format at which all nodes know this request. */
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /**
   * Asks up to which position a producer's inputs have been admitted, while their batch is
   * unanswered. Answered by {@link Response.Positions}, which is empty if an input after {@code
   * answeredPosition} was refused.
   */
  record GetLastPosition(int partition, String producer, long answeredPosition)
      implements ToPartition {
    /** The oldest format at which all nodes know this request. */
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /**
   * Answers {@link Response.InputQuery}. Answered by {@link Response.Done}. Apart from {@code
   * queryNanos}, its times in nanoseconds are on the client's monotonic clock, and are {@code
   * reportNanos} if there is no such input.
   *
   * @param bufferedNanos the submit time of the oldest unaccepted input that timers wait for
   * @param delayedNanos the time of the oldest input that only lowers the watermark: that of a
   *     stalled producer, or of a caller that was blocked or refused
   * @param sourceTimeMillis the earliest time that a lagging source has declared, or else the
   *     maximum or {@link #IDLE_SOURCE_TIME}
   * @param bufferedKeys those of the query's keys that have an input that timers wait for
   */
  record ReportInputs(
      int partition,
      long clientId,
      long queryNanos,
      long reportNanos,
      long bufferedNanos,
      long delayedNanos,
      long sourceTimeMillis,
      List<BufferedKey> bufferedKeys)
      implements ToPartition {
    /**
     * States that the client has no source, and no unaccepted or delayed input for any partition. A
     * node that does not know this value takes it for a time that lowers no watermark.
     */
    public static final long IDLE_SOURCE_TIME = Long.MAX_VALUE - 1;

    /** Returns whether this answers the queries of all partitions up to {@code queryNanos}. */
    public boolean isIdle() {
      return sourceTimeMillis == IDLE_SOURCE_TIME;
    }
  }

  /**
   * Submits inputs, in position order. Positions that the partition has already accepted are not
   * applied again. Their current outcome is reported, unless a named producer's checksums do not
   * show that they held the same events. Answered by {@link Response.Produced}.
   *
   * @param previousPosition the position of the input sent to this partition before the first of
   *     {@code inputs}; the batch is refused unless that one has been accepted
   * @param settledPosition every input of this producer up to here, on all partitions, has been
   *     accepted, and the producer needs no further outcome for it
   * @param answeredPosition the producer has received the answers to its batches for this partition
   *     up to here. An outbox cannot resend the messages up to here
   * @param allowsRefusedInputs whether the inputs of a key with a full inbox are refused one by
   *     one, instead of the whole batch
   * @param instanceId that of the opening, or 0 for no check. A cluster that was founded again
   *     repeats epochs, but not this id
   * @param token replaces the producer's stored token, if its version is higher. That of an outbox
   *     has version 0, and is empty or has each input's {@link Emit#origin}
   * @param lastLegacyPosition the inputs up to here are messages from before data format 4
   * @param skippedCount for an outbox, the last {@link Response.MessagesAccepted#skippedCount}
   */
  record Produce(
      int partition,
      String producer,
      long epoch,
      long previousPosition,
      long settledPosition,
      long answeredPosition,
      boolean allowsRefusedInputs,
      List<Input> inputs,
      long instanceId,
      PositionToken token,
      long lastLegacyPosition,
      long skippedCount)
      implements ToPartition {
    /** Creates a batch of new inputs. */
    public Produce(
        int partition,
        String producer,
        long epoch,
        long previousPosition,
        long settledPosition,
        long answeredPosition,
        boolean allowsRefusedInputs,
        List<Input> inputs,
        long instanceId,
        PositionToken token) {
      this(
          partition,
          producer,
          epoch,
          previousPosition,
          settledPosition,
          answeredPosition,
          allowsRefusedInputs,
          inputs,
          instanceId,
          token,
          /* lastLegacyPosition= */ 0,
          /* skippedCount= */ 0);
    }

    /** Creates a batch of whichever instance has {@code epoch}. */
    public Produce(
        int partition,
        String producer,
        long epoch,
        long previousPosition,
        long settledPosition,
        long answeredPosition,
        boolean allowsRefusedInputs,
        List<Input> inputs) {
      this(
          partition,
          producer,
          epoch,
          previousPosition,
          settledPosition,
          answeredPosition,
          allowsRefusedInputs,
          inputs,
          /* instanceId= */ 0,
          PositionToken.NONE);
    }

    /** Creates a batch that is accepted or refused as a whole. */
    public Produce(
        int partition,
        String producer,
        long epoch,
        long previousPosition,
        long settledPosition,
        List<Input> inputs) {
      this(
          partition,
          producer,
          epoch,
          previousPosition,
          settledPosition,
          /* answeredPosition= */ previousPosition,
          /* allowsRefusedInputs= */ false,
          inputs);
    }
  }

  /**
   * Submits one event without a producer. The same {@code idempotencyKey} for the same key within
   * 24 hours is not applied again and gets the current outcome, or {@code CONFLICT} if the payload
   * differs. Answered by {@link Response.Submitted}.
   *
   * @param previousIdempotencyKeys a new event is refused with {@code PREDECESSOR_MISSING} unless
   *     the key has accepted all of these
   * @param maxWaitMillis how long the answer may wait for an accepted event to be processed
   * @param submitNanos see {@link Input#submitNanos}
   */
  record SubmitEvent(
      int partition,
      String keyType,
      String key,
      String idempotencyKey,
      List<String> previousIdempotencyKeys,
      byte[] payload,
      long maxWaitMillis,
      @Nullable TraceContext traceContext,
      long submitNanos)
      implements ToKey {
    @Override
    public SubmitEvent withPartition(int newPartition) {
      return new SubmitEvent(
          newPartition,
          keyType,
          key,
          idempotencyKey,
          previousIdempotencyKeys,
          payload,
          maxWaitMillis,
          traceContext,
          submitNanos);
    }

    /** Creates a request without a predecessor, trace context or submit time. */
    public SubmitEvent(
        int partition,
        String keyType,
        String key,
        String idempotencyKey,
        byte[] payload,
        long maxWaitMillis) {
      this(partition, keyType, key, idempotencyKey, List.of(), payload, maxWaitMillis, null, 0);
    }
  }

  /**
   * Reads a key linearizably. Answered by {@link Response.KeyState}.
   *
   * @param valueName the value state to return, or empty for all of them and the open calls
   */
  record ReadKey(int partition, String keyType, String key, String valueName) implements ToKey {
    @Override
    public ReadKey withPartition(int newPartition) {
      return new ReadKey(newPartition, keyType, key, valueName);
    }
  }

  /**
   * Reads up to {@code limit} entries of a map state, from {@code firstEntryKey} on, linearizably.
   * Answered by {@link Response.MapEntries}.
   */
  record ReadMapEntries(
      int partition, String keyType, String key, String mapName, String firstEntryKey, int limit)
      implements ToKey {
    @Override
    public ReadMapEntries withPartition(int newPartition) {
      return new ReadMapEntries(newPartition, keyType, key, mapName, firstEntryKey, limit);
    }
  }

  /** Lists the key's maps that have entries. Answered by {@link Response.MapNames}. */
  record ListMapNames(int partition, String keyType, String key) implements ToKey {
    @Override
    public ListMapNames withPartition(int newPartition) {
      return new ListMapNames(newPartition, keyType, key);
    }
  }

  /**
   * Lists the key's oldest dead letters. Answered by {@link Response.Failures}, whose page token is
   * not empty if there are more.
   */
  record ListKeyDeadLetters(int partition, String keyType, String key) implements ToKey {
    @Override
    public ListKeyDeadLetters withPartition(int newPartition) {
      return new ListKeyDeadLetters(newPartition, keyType, key);
    }
  }

  /**
   * Reads up to {@code limit} of a key's records, newest first. Answered by {@link
   * Response.JournalPage}, or by {@link Response.ReplayPage} if {@code forReplay} is set.
   *
   * @param pageToken empty, or the previous page's {@code nextPageToken}
   */
  record ReadJournal(
      int partition, String keyType, String key, byte[] pageToken, int limit, boolean forReplay)
      implements ToKey {
    @Override
    public ReadJournal withPartition(int newPartition) {
      return new ReadJournal(newPartition, keyType, key, pageToken, limit, forReplay);
    }
  }

  /** Lists up to {@code limit} keys with recent records. Answered by {@link Response.Keys}. */
  record ListRecentKeys(int partition, int limit) implements ToPartition {}

  /**
   * Reads one page of a key type's index, from {@code position} on. Answered by {@link
   * Response.ScannedKeys}.
   *
   * @param maxBytes the page ends with the entry that reaches this size
   */
  record ScanKeys(int partition, KeyScan scan, byte[] position, int limit, int maxBytes)
      implements ToPartition {}

  /**
   * Appends {@code payload} to the inboxes of the next page of keys, in the broadcast with {@code
   * name}. The partition stores how far that is. Answered by {@link Response.BroadcastPage}, or by
   * {@code CONFLICT} if the name was used for another payload.
   */
  record Broadcast(int partition, String keyType, String name, byte[] payload)
      implements ToPartition {}

  /**
   * Starts the erasure of a key, or asks whether it has finished. It goes to the key's partition
   * and to that one's ancestors, which may keep its emits. Answered by {@link Response.Erasure}.
   *
   * @param commandId as in {@link ControlKey}. A delayed attempt erases no later key of that name
   */
  record EraseKey(int partition, String keyType, String key, long commandId)
      implements ToPartition {}

  /**
   * An operator's command. Answered by {@link Response.CommandResult}, or by {@code CONFLICT} if
   * the target is gone, which can include a retry of a command that took effect.
   *
   * @param invocationId the target of {@code SKIP}, {@code REDRIVE} and {@code DISCARD}
   * @param commandId positive, unique, and the same in every attempt
   * @param expectedVersion the condition of {@code PAUSE}, {@code RETRY} and {@code SKIP}: the id
   *     of the key's last such command, which is kept for 24 to 48 hours, or else 0. For the
   *     others, the version of the dead letter, which changes when it fails again
   */
  record ControlKey(
      int partition,
      String keyType,
      String key,
      KeyAction action,
      long invocationId,
      long commandId,
      long expectedVersion)
      implements ToKey {
    @Override
    public ControlKey withPartition(int newPartition) {
      return new ControlKey(
          newPartition, keyType, key, action, invocationId, commandId, expectedVersion);
    }
  }

  /** The commands of {@link ControlKey}. */
  enum KeyAction {
    /** Stops the key from starting invocations. Its inputs are still accepted. */
    PAUSE,
    /** Resumes a paused key, or ends its backoff, and runs its open invocation again. */
    RETRY,
    /**
     * Sends the open invocation to the dead letters and resumes the key. It is refused if a call of
     * the invocation may have taken effect.
     */
    SKIP,
    /** Appends a dead letter to the key's inputs, with its original call ids and results. */
    REDRIVE,
    /** Deletes a dead letter. */
    DISCARD,
    /** Like {@link #SKIP}, whatever effect the invocation's calls have had. */
    SKIP_AND_ABANDON_CALLS,
    /** Like {@link #RETRY}, also if a history that a recovery lost may have used its call ids. */
    FORCE_RETRY
  }

  /**
   * Records the result of a call that is stopped or past its deadline, and resumes the key.
   * Answered by {@link Response.Done}, or by {@code CONFLICT} like {@link ControlKey}.
   *
   * @param refusalStatus the status of a refusal, or 0 if {@code body} is a response
   */
  record ResolveCall(
      int partition, String keyType, String key, String callId, int refusalStatus, byte[] body)
      implements ToKey {
    @Override
    public ResolveCall withPartition(int newPartition) {
      return new ResolveCall(newPartition, keyType, key, callId, refusalStatus, body);
    }
  }

  /**
   * Stops the attempts of a call, so that it can be resolved. Answered by {@link
   * Response.CallStopped}, or by {@code CONFLICT} if the call has a result.
   */
  record StopCall(int partition, String keyType, String key, String callId) implements ToKey {
    @Override
    public StopCall withPartition(int newPartition) {
      return new StopCall(newPartition, keyType, key, callId);
    }
  }

  /**
   * Lists the unresolved calls, and the others that have been open for {@code minAgeMillis}.
   * Answered by {@link Response.OpenCalls}.
   *
   * @param pageToken empty, or the previous page's {@code nextPageToken}
   */
  record ListOpenCalls(int partition, long minAgeMillis, byte[] pageToken) implements ToPartition {}

  /**
   * One page of a bulk deletion. Answered by {@link Response.Purged}. The first request, whose
   * {@code pageToken} is empty, deletes nothing.
   */
  sealed interface Purge extends ToPartition {
    byte[] pageToken();
  }

  /**
   * Deletes the events and messages in a paused key's inbox.
   *
   * @param commandId as in {@link ControlKey}, and the same in every page
   */
  record PurgeInbox(int partition, String keyType, String key, long commandId, byte[] pageToken)
      implements Purge, ToKey {
    @Override
    public PurgeInbox withPartition(int newPartition) {
      return new PurgeInbox(newPartition, keyType, key, commandId, pageToken);
    }
  }

  /**
   * Deletes the dead letters of {@code keyType}, or of all if it is empty, with {@code errorText}.
   */
  record DiscardDeadLetters(int partition, String keyType, String errorText, byte[] pageToken)
      implements Purge {}

  /** Deletes the keys and dead letters of a key type that the application no longer has. */
  record PurgeKeyType(int partition, String keyType, byte[] pageToken) implements Purge {}

  /** Deletes the emits of an output that has no subscription. */
  record DiscardEmits(int partition, String output, byte[] pageToken) implements Purge {}

  /**
   * Lists paused keys or dead letters. Answered by {@link Response.Failures}.
   *
   * @param pageToken empty, or the previous page's {@code nextPageToken}
   */
  record ListFailures(int partition, FailureKind kind, byte[] pageToken) implements ToPartition {}

  /**
   * Lists the inputs of a named producer that are dead letters, from {@code firstPosition} to
   * {@code lastPosition}. Answered by {@link Response.StoredOutcomes}.
   *
   * @param listsReplies whether to list the stored outcomes instead: replies, failures, and the
   *     inputs that still wait. Their first page is small, and may be empty
   * @param maxReplyBytes an input with a longer reply is listed as {@code PROCESSED}, without it
   * @param pageToken empty, or the previous page's {@code nextPageToken}
   */
  record ListStoredOutcomes(
      int partition,
      String producer,
      long firstPosition,
      long lastPosition,
      boolean listsReplies,
      int maxReplyBytes,
      byte[] pageToken)
      implements ToPartition {}

  /**
   * Lists a page of the positions, from {@code firstPosition} on, for which the partition has the
   * checksum of a named producer's input. Answered by {@link Response.Positions}, which is empty
   * after the last one.
   */
  record ListUsedPositions(int partition, String producer, long firstPosition)
      implements ToPartition {
    /** The placement's format version from which all nodes know this and {@link CompareInputs}. */
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /**
   * Compares {@code inputs}, whose keys may belong to other partitions, with the checksums of their
   * positions. It applies nothing. Answered by the {@link Response.Positions} of those that differ.
   *
   * @param inputs in position order, from those that {@link ListUsedPositions} has listed
   */
  record CompareInputs(int partition, String producer, List<ComparedInput> inputs)
      implements ToPartition {}

  /** The parts of an {@link Input} that its checksum covers, and its position. */
  record ComparedInput(long position, String keyType, String key, byte[] payload) {}

  /** What {@link ListFailures} lists. */
  enum FailureKind {
    PAUSED_KEY,
    DEAD_LETTER,
    /** A paused key that no operator has paused. A page before the last one may be empty. */
    FAILED_KEY,
    /**
     * A key whose due timer waits for a call, an operator or earlier inputs. The oldest is first.
     */
    BLOCKED_TIMER
  }

  /**
   * Answered by {@link Response.PartitionLoss}.
   *
   * @param recoveryIds those of senders' outboxes, since a restored placement lists no earlier ones
   */
  record GetLoss(int partition, List<Integer> recoveryIds) implements ToPartition {}

  /** Answered by {@link Response.AncestorOutboxes}. */
  record GetAncestorOutboxes(int partition) implements ToPartition {
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /** Answered by {@link Response.LostCallSearch}. */
  record GetLostCallSearch(int partition) implements ToPartition {
    public static final int MIN_FORMAT_VERSION = 5;
  }

  /**
   * Accepts the loss of the recovery or restore {@code recoveryId}, so that the partition makes
   * calls again. Answered by {@link Response.Done}, by {@code CONFLICT} after a later one, or by
   * {@code OVERLOADED} while the search for lost calls makes progress.
   */
  record EnableCalls(int partition, int recoveryId) implements ToPartition {}

  /**
   * Polls all members and the archive, and plans the recovery of the groups that cannot elect a
   * leader. Answered by {@link Response.RecoveryPlan}.
   *
   * @param lostNodeIds the members that need not respond
   * @param sourceNodeId a node whose diverged copies replace the running history, or 0
   * @param ignoresArchive whether to continue if the archive is newer or unreachable
   * @param acceptsEmptyPartitions whether a split's child may continue without its keys
   * @param wallClockMillis the operator's clock
   * @param planId applies the plan if it has this id. No plan has id 0
   */
  record Recover(
      List<Integer> lostNodeIds,
      int sourceNodeId,
      boolean ignoresArchive,
      boolean acceptsEmptyPartitions,
      long wallClockMillis,
      long planId)
      implements Request {}

  /**
   * Lets the node's replicas be elected although the archive cannot be read, until the node
   * restarts. Answered by {@link Response.Done}.
   */
  record SkipArchiveCheck() implements Request {}

  /** Answered by {@link Response.PartitionStatus}. */
  record GetPartitionStatus(int partition) implements ToPartition {}

  /**
   * Announces a consumer instance to the partition of the subscription's name, which forgets it
   * after {@code timeoutMillis}, or at once if that is 0. The list is held in memory, and only
   * guides how instances share partitions. Answered by {@link Response.Members}.
   *
   * @param heldPartitions those that the instance reads, is about to claim, or has not yet released
   */
  record JoinSubscription(
      int partition,
      String output,
      String subscription,
      String member,
      long timeoutMillis,
      List<Integer> heldPartitions)
      implements ToSubscription {}

  /**
   * Creates the subscription on a partition if needed, and fences its earlier consumers there.
   * Answered by {@link Response.Claimed}.
   */
  record Claim(int partition, String output, String subscription) implements ToSubscription {}

  /**
   * Like {@link Claim}, but a delayed attempt cannot fence a later one. Answered by {@link
   * Response.ClaimResult}.
   *
   * @param expectedEpoch the epoch that the last refusal has reported, {@link #UNKNOWN_VERSION}, or
   *     a result of {@link dev.dockslip.protocol.ClaimConditions#toCreationRequest}, whose answer
   *     is a refusal with the new condition
   */
  record ConditionalClaim(int partition, String output, String subscription, long expectedEpoch)
      implements ToSubscription {}

  /**
   * Reads about {@code maxBytes} of committed emits after {@code afterSequence}, waiting up to
   * {@code maxWaitMillis} for the first. A partition numbers the emits of an output from 1, without
   * gaps. Answered by {@link Response.Emits}, or by {@code CONFLICT} if the emit after {@code
   * afterSequence} is no longer kept, or the output has no emit with that sequence and {@code
   * historyId}.
   *
   * @param historyId that of the answer that reported {@code afterSequence}, or 0 for sequence 0
   */
  record Fetch(
      int partition,
      String output,
      String subscription,
      long epoch,
      long afterSequence,
      long historyId,
      int maxBytes,
      long maxWaitMillis)
      implements ToSubscription {}

  /**
   * Like {@link Fetch}, but without a subscription, so it neither keeps nor releases emits. {@code
   * afterSequence} is clamped to the emits that are kept. Answered by {@link Response.PeekedEmits}.
   *
   * @param historyId 0 to accept {@code afterSequence} in any history: as a position if the output
   *     has that, and else as a sequence. {@link #SEQUENCE_HISTORY_ID} always makes it a sequence
   */
  record PeekEmits(
      int partition, String output, long afterSequence, long historyId, long maxWaitMillis)
      implements ToPartition {
    /** No emit has this id. A node of format 4 refuses it with {@code CONFLICT}. */
    public static final long SEQUENCE_HISTORY_ID = -1;
  }

  /**
   * Advances the subscription's cursor, so that emits up to {@code sequence} can be deleted.
   * Answered by {@link Response.Done}. {@code historyId} is checked as in {@link Fetch}.
   */
  record Acknowledge(
      int partition, String output, String subscription, long epoch, long sequence, long historyId)
      implements ToSubscription {}

  /**
   * Removes the subscription from a partition. Answered by {@link Response.CommandResult}.
   *
   * @param expectedVersion the epoch of its last claim; ignored if it does not exist
   */
  record DeleteSubscription(int partition, String output, String subscription, long expectedVersion)
      implements ToSubscription {}
}
