package dev.dockslip.engine;

import dev.dockslip.engine.replication.InboundProgress;
import dev.dockslip.engine.replication.PartitionStatus;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.protocol.Placement;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Tracks which peers report a pending handover. Reports queue behind log entries, so only pings
 * that arrive without a report show that a peer sends none.
 */
final class PeerHandovers {
  private static final long MIN_REPORT_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long MAX_REPORT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final int REPORT_LIFETIME_PING_COUNT = 4;

  /** A peer whose shutdown starts at most this much later stops together with this node. */
  private static final long MAX_SIGNAL_SKEW_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Exceeds the interval at which a leader gives up, because a follower sees commits late. */
  private static final long MAX_COMMIT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** A position in a peer's messages. */
  private record Position(long arrivalNanos, long pingCount) {}

  /**
   * The sum of the commit indexes of the partitions that a peer leads, and when it changed or
   * further entries were arriving.
   */
  private record CommitProgress(long indexSum, long changeNanos) {}

  private final ReplicationHost replication;
  private final Map<Integer, Position> lastReportsByPeer = new HashMap<>();

  /** The last message that each peer sent before this node's shutdown started. */
  private final Map<Integer, Position> startPositionsByPeer = new HashMap<>();

  /** Has only the reporting peers that stop together with this node. */
  private final Map<Integer, CommitProgress> commitProgressByPeer = new HashMap<>();

  PeerHandovers(ReplicationHost replication) {
    this.replication = replication;
  }

  void addReport(int peerId, long nowNanos) {
    InboundProgress progress = replication.findInboundProgress(peerId);
    lastReportsByPeer.put(
        peerId, new Position(nowNanos, progress == null ? 0 : progress.pingCount()));
  }

  /** Expires reports during this node's shutdown, which started at {@code startNanos}. */
  void tick(long nowNanos, long startNanos, Placement placement) {
    for (Placement.Member member : placement.members()) {
      if (replication.isCommittingResults(member.id())) {
        addReport(member.id(), nowNanos);
      }
      InboundProgress progress = replication.findInboundProgress(member.id());
      if (progress != null && nowNanos - startNanos <= progress.delayNanos()) {
        startPositionsByPeer.put(member.id(), new Position(nowNanos, progress.pingCount()));
      }
      if (commitProgressByPeer.containsKey(member.id())
          || (progress != null
              && lastReportsByPeer.containsKey(member.id())
              && nowNanos - startNanos <= progress.delayNanos() + MAX_SIGNAL_SKEW_NANOS)) {
        updateCommitProgress(member.id(), nowNanos);
      }
    }
    removeExpiredPositions(startPositionsByPeer, nowNanos);
    removeExpiredPositions(lastReportsByPeer, nowNanos);
    commitProgressByPeer.keySet().retainAll(lastReportsByPeer.keySet());
  }

  boolean hasPendingHandover() {
    return !lastReportsByPeer.isEmpty();
  }

  /** Returns whether the first report of a peer that stops with this node could be in transit. */
  boolean mayHaveUnreportedHandover() {
    return !startPositionsByPeer.isEmpty();
  }

  /** Returns whether a peer that stops together with this node still commits for its handover. */
  boolean hasCommittingConcurrentHandover(long nowNanos) {
    return commitProgressByPeer.values().stream()
        .anyMatch(progress -> nowNanos - progress.changeNanos() < MAX_COMMIT_INTERVAL_NANOS);
  }

  private void updateCommitProgress(int peerId, long nowNanos) {
    long indexSum =
        replication.getStatus().stream()
            .filter(status -> status.leaderId() == peerId)
            .mapToLong(PartitionStatus::commitIndex)
            .sum();
    CommitProgress previous = commitProgressByPeer.get(peerId);
    if (previous == null || previous.indexSum() != indexSum || isReceivingBacklog(peerId)) {
      commitProgressByPeer.put(peerId, new CommitProgress(indexSum, nowNanos));
    }
  }

  private boolean isReceivingBacklog(int peerId) {
    InboundProgress progress = replication.findInboundProgress(peerId);
    return progress != null && progress.isReceivingBacklog();
  }

  private void removeExpiredPositions(Map<Integer, Position> positionsByPeer, long nowNanos) {
    positionsByPeer
        .entrySet()
        .removeIf(entry -> hasExpired(entry.getKey(), entry.getValue(), nowNanos));
  }

  private boolean hasExpired(int peerId, Position position, long nowNanos) {
    InboundProgress progress = replication.findInboundProgress(peerId);
    boolean isAwaitingPings =
        progress != null
            && progress.pingCount() - position.pingCount() < REPORT_LIFETIME_PING_COUNT;
    return nowNanos - position.arrivalNanos()
        >= (isAwaitingPings ? MAX_REPORT_LIFETIME_NANOS : MIN_REPORT_LIFETIME_NANOS);
  }
}
