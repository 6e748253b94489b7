package dev.dockslip.engine.replication;

import dev.dockslip.engine.archive.ArchivedEntry;
import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Entry;
import dev.dockslip.raft.Terms;
import dev.dockslip.storage.log.LogWindow;
import dev.dockslip.storage.log.PartitionLog;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a replica whose log is older than the archive from being elected.
 *
 * <p>A restarted replica cannot tell a power loss from a rollback of its disk. It is
 * <em>current</em> only once it has led, or has caught up with a leader. A candidate that is
 * current counts the votes of current replicas, so an ordinary failover needs no store. Every other
 * vote, its own included, counts only if its log has just been found to hold the archive's last
 * entry.
 *
 * <p>The check precedes the election, because an outdated leader would overwrite a replica that
 * returns with the missing entries. That replica is elected instead, without an operator.
 */
final class ArchiveCheck {
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How long a match is valid, a refused vote causes queries, and a query counts as prompt. */
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private enum Result {
    NONE,
    MATCH,
    MISMATCH,
    FAILURE
  }

  private final HostContext host;
  private final int partition;
  private final @Nullable LogArchive archive;
  private final PartitionLog log;
  private boolean isCurrent;
  private @Nullable Long refusedVoteNanos;
  private boolean isQuerying;
  private long queryNanos;
  private Result result = Result.NONE;
  private long resultNanos;
  private long resultTimelineId;
  private String resultDetail = "";

  ArchiveCheck(HostContext host, int partition) {
    this.host = host;
    this.partition = partition;
    archive = partition == Placement.CONTROL_GROUP_ID ? null : host.environment.archive();
    log = host.logStore.getLog(partition);
    isCurrent = archive == null;
  }

  /** Returns whether the log has lost nothing since it held all committed entries. */
  boolean isCurrent() {
    return isCurrent;
  }

  /** Records that the log holds all committed entries, or that an operator has accepted it. */
  void markCurrent() {
    isCurrent = true;
    refusedVoteNanos = null;
    result = Result.NONE;
  }

  boolean permitsCampaign() {
    return (isCurrent || hasRecentMatch()) && !isSuperseded();
  }

  /** Returns whether a later timeline has started, which lacks whatever this one would still do. */
  boolean isSuperseded() {
    return archive != null && archive.pollLastTimelineId() > host.placement.timelineId();
  }

  /** Returns whether the vote of a replica that is not current counts now. Its voter repeats it. */
  boolean admitUncheckedVote() {
    if (archive == null || hasRecentMatch()) {
      return true;
    }
    refusedVoteNanos = host.loop.getNanoTime();
    return false;
  }

  boolean isBehindArchive() {
    return getResult() == Result.MISMATCH || isSuperseded();
  }

  /** Accepts the log unchecked if the store does not answer. It overrides no mismatch. */
  void skipIfUnreachable() {
    if (isUnreachable()) {
      markCurrent();
    }
  }

  /**
   * Queries the archive if an election needs it. Called while the replica votes, and has no leader.
   */
  void tick() {
    long now = host.loop.getNanoTime();
    if (archive == null
        || !isNeeded()
        || isQuerying
        || (getResult() != Result.NONE && now - resultNanos < QUERY_INTERVAL_NANOS)) {
      return;
    }
    isQuerying = true;
    queryNanos = now;
    long timelineId = host.placement.timelineId();
    CompletableFuture<Optional<ArchivedEntry>> lastEntry =
        archive.findLastEntry(timelineId, partition);
    CompletableFuture<Long> lastTimelineId = archive.findLastTimelineId();
    Placement.Partition group = host.placement.findPartitionById(partition);
    CompletableFuture<Long> lastCallIndex =
        group == null
            ? CompletableFuture.completedFuture(0L)
            : archive.findLastCallIndex(
                timelineId, group, Terms.getRecoveryId(log.getTerm(log.getLastIndex())));
    var _ =
        CompletableFuture.allOf(lastEntry, lastTimelineId, lastCallIndex)
            .thenApply(
                _ ->
                    new Response(
                        lastEntry.resultNow(),
                        lastTimelineId.resultNow(),
                        lastCallIndex.resultNow()))
            .whenComplete(
                (response, failure) ->
                    host.loop.execute(() -> handleResponse(timelineId, response, failure)));
  }

  /** Returns why this replica cannot be elected, or null if the archive is not the reason. */
  @Nullable String describeWait() {
    if (archive != null && isSuperseded()) {
      return describeLaterTimeline(archive.pollLastTimelineId())
          + "; stop this node if the cluster was restored elsewhere, or see docs/backup.md#abandoning-a-restore";
    }
    if (!isNeeded() || hasRecentMatch()) {
      return null;
    }
    if (isBehindArchive()) {
      return resultDetail
          + "; start the other replicas, which may have it. If they do not, the disks were rolled back: run 'dockslip restore', or 'dockslip recover --ignore-archive' to discard the archived events";
    }
    return isUnreachable()
        ? "the archive must confirm that the disks were not rolled back, but it cannot be read (%s); wait for the store, or run 'dockslip skip-archive-check' if no disk was restored"
            .formatted(getResult() == Result.FAILURE ? resultDetail : "no response")
        : "comparing the log with the archive";
  }

  private record Response(
      Optional<ArchivedEntry> lastEntry, long lastTimelineId, long lastCallIndex) {}

  private static String describeLaterTimeline(long timelineId) {
    return "the archive has timeline %016x of a later recovery or restore, which this node lacks"
        .formatted(timelineId);
  }

  private boolean isNeeded() {
    return !isCurrent
        || (refusedVoteNanos != null && host.loop.getNanoTime() - refusedVoteNanos < TIMEOUT_NANOS);
  }

  private boolean isUnreachable() {
    return getResult() == Result.FAILURE
        || (isQuerying
            && !isBehindArchive()
            && host.loop.getNanoTime() - queryNanos > TIMEOUT_NANOS);
  }

  private boolean hasRecentMatch() {
    return getResult() == Result.MATCH && host.loop.getNanoTime() - resultNanos < TIMEOUT_NANOS;
  }

  private Result getResult() {
    return resultTimelineId == host.placement.timelineId() ? result : Result.NONE;
  }

  private void handleResponse(
      long timelineId, @Nullable Response response, @Nullable Throwable failure) {
    isQuerying = false;
    if (!isNeeded()) {
      return;
    }
    resultNanos = host.loop.getNanoTime();
    if (response == null && isBehindArchive()) {
      return; // An outage of the store must not let an operator skip a known mismatch.
    }
    resultTimelineId = timelineId;
    if (response == null) {
      result = Result.FAILURE;
      resultDetail =
          String.valueOf(failure instanceof CompletionException ? failure.getCause() : failure);
    } else if (response.lastTimelineId() > timelineId) {
      result = Result.MISMATCH;
      resultDetail = describeLaterTimeline(response.lastTimelineId());
    } else {
      resultDetail = describeMissingEntry(response);
      result = resultDetail.isEmpty() ? Result.MATCH : Result.MISMATCH;
    }
  }

  /** A call's record precedes the upload of its entry, and so shows a shorter rollback. */
  private String describeMissingEntry(Response response) {
    ArchivedEntry missing = response.lastEntry().filter(entry -> !holdsEntry(entry)).orElse(null);
    if (missing != null) {
      return "the archive has entry %d of %s, which this node's log lacks"
          .formatted(missing.index(), Instant.ofEpochMilli(missing.timeMillis()));
    }
    return response.lastCallIndex() > log.getLastIndex()
        ? "the archive has the record of a call after entry %d, which this node's log lacks"
            .formatted(response.lastCallIndex())
        : "";
  }

  private boolean holdsEntry(ArchivedEntry archived) {
    long index = archived.index();
    if (index > log.getLastIndex()) {
      return false;
    }
    if (index <= log.getBaseIndex()) {
      // A snapshot has replaced the entry, so only the terms can be compared.
      long baseTerm = log.getTerm(log.getBaseIndex());
      return index == log.getBaseIndex()
          ? baseTerm == archived.term()
          : baseTerm >= archived.term();
    }
    LogWindow window = log.openWindow(index, index);
    try {
      Entry entry = window.readEntry(index);
      return entry != null && archived.matches(entry);
    } finally {
      window.close();
    }
  }
}
