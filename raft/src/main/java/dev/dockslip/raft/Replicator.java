package dev.dockslip.raft;

import dev.dockslip.raft.Message.Append;
import dev.dockslip.raft.Message.AppendAccepted;
import dev.dockslip.raft.Message.AppendRejected;
import java.util.ArrayDeque;
import java.util.List;

/**
 * A leader's stream of entries to one follower.
 *
 * <p>Appends are pipelined within a window, which the follower's fsync reopens. After a rejection
 * the stream <em>probes</em>: it sends only heartbeats until one is accepted. Every heartbeat names
 * the last entry sent, so it also detects lost appends and a follower that lost its log.
 *
 * <p>A learner of a fully replicated group catches up at a limited rate. At full speed it would
 * take the CPUs of both nodes from the partitions that they lead. See journal/scaling.md.
 */
final class Replicator {
  static final int MAX_APPEND_BYTES = 1 << 20;
  static final int MAX_IN_FLIGHT_BYTES = 8 << 20;

  /** What a throttled follower is sent per tick (5 MiB/s), besides twice the log's growth. */
  static final int THROTTLED_BYTES_PER_TICK = 256 << 10;

  private record InFlightAppend(long lastIndex, long byteCount) {}

  final int followerId;

  private final RaftContext context;
  private final Leader leader;
  private final ArrayDeque<InFlightAppend> inFlightAppends = new ArrayDeque<>();
  private long inFlightBytes;
  private boolean isThrottled;
  private long creditBytes;
  private long nextIndex;
  private long epoch;
  private boolean isProbing;
  private boolean isReading;
  private Health health = Health.HEALTHY;
  private long durableIndex;

  // What counts toward quorums. Responses of a recovering follower never advance these.
  private long quorumIndex;
  private long leaseEnd;
  private long contactTime;

  // The follower is ready while it is healthy and keeps reaching the leader's recent last index.
  private final LagTracker receiveLag;
  private final LagTracker durableLag;
  private long notReadyTime;

  Replicator(RaftContext context, Leader leader, int followerId, long nextIndex) {
    this.context = context;
    this.leader = leader;
    this.followerId = followerId;
    this.nextIndex = nextIndex;
    this.leaseEnd = context.timer.getNow();
    this.contactTime = context.timer.getRunningTime();
    this.receiveLag = new LagTracker(context, Timeouts.MAX_FOLLOWER_LAG);
    this.durableLag = new LagTracker(context, Timeouts.MAX_DURABLE_LAG);
    this.notReadyTime = contactTime;
  }

  void onAppended(int byteCount) {
    creditBytes += 2L * byteCount;
  }

  void tick(boolean isThrottled) {
    creditBytes = THROTTLED_BYTES_PER_TICK + (this.isThrottled ? Math.min(0, creditBytes) : 0);
    this.isThrottled = isThrottled;
    sendHeartbeat();
    if (!isReady()) {
      notReadyTime = context.timer.getRunningTime();
    }
  }

  void sendEntries() {
    long lastIndex = context.log.getLastIndex();
    while (nextIndex <= lastIndex && canSendEntries()) {
      if (nextIndex <= context.log.getBaseIndex()) {
        rewindTo(context.log.getBaseIndex());
        return;
      }
      int maxBytes = isThrottled ? THROTTLED_BYTES_PER_TICK : MAX_APPEND_BYTES;
      List<Entry> entries = context.storage.readCached(nextIndex, lastIndex, maxBytes);
      if (entries.isEmpty()) {
        isReading = true;
        context.storage.read(nextIndex, lastIndex, maxBytes, this::onEntriesRead);
      } else {
        sendAppend(entries);
      }
    }
  }

  void handleAccepted(AppendAccepted response) {
    recordResponse(response.timestamp(), response.health());
    durableIndex = Math.max(durableIndex, response.durableIndex());
    if (health != Health.RECOVERING) {
      quorumIndex = Math.max(quorumIndex, response.durableIndex());
    }
    if (isProbing || response.matchIndex() >= nextIndex) {
      isProbing = false;
      nextIndex = response.matchIndex() + 1;
    }
    while (!inFlightAppends.isEmpty()
        && inFlightAppends.getFirst().lastIndex() <= response.durableIndex()) {
      inFlightBytes -= inFlightAppends.removeFirst().byteCount();
    }
    receiveLag.recordIndex(response.matchIndex());
    durableLag.recordIndex(durableIndex);
  }

  void handleRejected(AppendRejected response) {
    recordResponse(response.timestamp(), response.health());
    if (response.epoch() != epoch) {
      return;
    }
    long index = context.log.findLastPossibleMatch(response.hint());
    // These decrease only if the follower lost its log, or if the response was reordered.
    durableIndex = Math.min(durableIndex, response.hint().index());
    quorumIndex = Math.min(quorumIndex, durableIndex);
    boolean isRepeatedProbe = isProbing && index == nextIndex - 1;
    long snapshotIndex =
        response.hint().index() == 0 ? context.transport.getInitialSnapshotIndex(followerId) : 0;
    rewindTo(Math.max(index, snapshotIndex));
    if (index < Math.max(context.log.getBaseIndex(), snapshotIndex)) {
      context.transport.requestSnapshot(followerId);
    } else if (!isRepeatedProbe) {
      sendHeartbeat();
    }
  }

  Health getHealth() {
    return health;
  }

  long getDurableIndex() {
    return durableIndex;
  }

  long getQuorumIndex() {
    return quorumIndex;
  }

  long getRemainingLease() {
    return leaseEnd - context.timer.getNow();
  }

  /** Returns the running time of the last response that showed a working voter. */
  long getContactTime() {
    return contactTime;
  }

  /** Returns for how long the follower has been healthy and caught up. */
  long getReadyDuration() {
    return context.timer.getRunningTime() - notReadyTime;
  }

  /** Returns whether the follower responds, is healthy and keeps up with the log. */
  boolean isInSync() {
    return getRemainingLease() > 0 && isReady();
  }

  /** Returns whether the follower has been in sync for so long that it has no backlog. */
  boolean isCaughtUp() {
    return isInSync()
        && getReadyDuration() > Timeouts.MAX_FOLLOWER_LAG
        && durableLag.hasReachedLogAt(notReadyTime);
  }

  /** Returns whether the follower responds, can campaign and has been sent the whole log. */
  boolean canTakeOver() {
    return getRemainingLease() > 0
        && health.compareTo(Health.STALLED) < 0
        && !isProbing
        && nextIndex > context.log.getLastIndex();
  }

  /** Returns whether the follower takes entries, so that less input would reduce its lag. */
  boolean isReceivingLog() {
    return health.compareTo(Health.STALLED) < 0
        && !isProbing
        && context.timer.getRunningTime() - contactTime < Timeouts.DEAD_VOTER;
  }

  boolean isHealthy() {
    return health == Health.HEALTHY && !isProbing;
  }

  private boolean isReady() {
    return isHealthy() && receiveLag.isKeepingUp() && durableLag.isKeepingUp();
  }

  private boolean canSendEntries() {
    return !isProbing
        && !isReading
        && health != Health.STALLED
        && (!isThrottled || creditBytes > 0)
        && inFlightBytes < MAX_IN_FLIGHT_BYTES
        && context.transport.isWritable(followerId);
  }

  private void onEntriesRead(List<Entry> entries) {
    isReading = false;
    if (!leader.equals(context.getRole()) || entries.isEmpty()) {
      return;
    }
    if (!isProbing
        && entries.getFirst().index() == nextIndex
        && nextIndex > context.log.getBaseIndex()) {
      sendAppend(entries);
    }
    sendEntries();
  }

  private void sendHeartbeat() {
    if (nextIndex <= context.log.getBaseIndex()) {
      rewindTo(context.log.getBaseIndex());
    }
    sendAppend(List.of());
  }

  private void sendAppend(List<Entry> entries) {
    context.transport.send(
        followerId,
        new Append(
            context.getTerm(),
            context.log.getId(nextIndex - 1),
            entries,
            context.log.getCommitIndex(),
            context.timer.getNow(),
            epoch));
    if (!entries.isEmpty()) {
      long byteCount = Entry.sumSizes(entries);
      nextIndex += entries.size();
      inFlightBytes += byteCount;
      creditBytes -= byteCount;
      inFlightAppends.addLast(new InFlightAppend(nextIndex - 1, byteCount));
    }
  }

  private void rewindTo(long previousIndex) {
    nextIndex = previousIndex + 1;
    isProbing = true;
    epoch++;
    inFlightAppends.clear();
    inFlightBytes = 0;
  }

  private void recordResponse(long timestamp, Health reportedHealth) {
    health = reportedHealth;
    if (health != Health.RECOVERING && timestamp + Timeouts.LEASE - leaseEnd > 0) {
      leaseEnd = timestamp + Timeouts.LEASE;
    }
    recordContact();
  }

  void recordContact() {
    if (health.compareTo(Health.STALLED) < 0) {
      contactTime = context.timer.getRunningTime();
    }
  }
}
