package dev.dockslip.engine.replication;

import dev.dockslip.protocol.Placement;
import dev.dockslip.raft.Timeouts;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether this node's disk, CPU or links are so much slower than those of its peers that it
 * should lead nothing, or whether it is saturated while they have idle CPUs, so that it should lead
 * less. Peers that are unreachable, or that decline partitions themselves, are no alternative and
 * do not count. A fault or a load that all share therefore moves no partition. No safety property
 * depends on the result. See journal/slow-nodes.md and journal/starved-nodes.md.
 */
final class SlowNodeDetector {
  /** An input with a call has three such delays, which exceed its latency goal of 100 ms. */
  static final long MIN_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(40);

  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** The followers' syncs commit too, so a disk matters only if its reads are likely to be slow. */
  private static final long MIN_SYNC_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** A copy delays all its nodes in turn. Below this, each only sheds what it cannot carry. */
  private static final long MIN_DELAY_DURING_COPY_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private static final int MIN_DELAY_RATIO = 3;

  /** A peer that has only just connected may have no samples yet. */
  private static final long MIN_LINK_AGE_NANOS = TimeUnit.SECONDS.toNanos(3);

  private static final long MIN_HOLD_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final long MAX_HOLD_NANOS = TimeUnit.MINUTES.toNanos(10);
  private static final int HOLD_GROWTH_FACTOR = 4;

  /** A node that is slow again within this time after its hold has only been fast while idle. */
  private static final long RELAPSE_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** Ten seconds, in which the peers can work off the backlog that they have taken over. */
  private static final int MAX_OVERLOADED_TICKS = 200;

  /** The same for a node that may have recovered, and whose idle time the peers then lack. */
  private static final int MAX_OVERLOADED_TICKS_WITHOUT_CAUSE = 30;

  /** How many of the latest 32 ticks have delayed input on a saturated node. */
  private static final int MIN_SATURATED_TICKS = 24;

  /** The same for the peers' view, which has to change first if all nodes become saturated. */
  private static final int MIN_OVERLOADED_TICKS = 8;

  /** About the CPU time that a step of the {@link LeadershipShedder} moves, with a margin. */
  private static final int MIN_IDLE_PERCENT_DIFFERENCE = 20;

  /** One second, or longer if the ticks are late. */
  private static final int MAX_TICKS_WITHOUT_SUCCESSOR = 20;

  /** From here on, the host has caused the saturation, and not a hot partition. */
  private static final int MIN_STOLEN_PERCENT = 25;

  private enum State {
    NORMAL,
    /** The node takes no partition, and gives some away while its input waits. */
    SATURATED,
    /** The node gives all partitions away. */
    SLOW
  }

  private final HostContext host;
  private final LeadershipShedder shedder;
  private final DelayWindow tickDelays;
  private final DelayWindow syncDelays;
  private final Map<Integer, Long> declineNanosByPeerId = new HashMap<>();
  private long lastTickNanos;

  /** The log position whose fsync is being timed since {@link #syncStartNanos}, or null. */
  private @Nullable Long syncPosition;

  private long syncStartNanos;
  private long syncCount;
  private boolean isInputDelayed;

  /** One bit of {@link #isInputDelayed} per tick. */
  private int delayedTickBits;

  private int idlePercent;
  private int stolenPercent;
  private boolean isLoopLate;
  private boolean isReplayingLog;
  private boolean isCommittingResults;
  private long typicalDelayNanos;
  private long checkpointMillis;
  private double ownBytesPerSecond;
  private double provenBytesPerSecond;

  private State state = State.NORMAL;
  private boolean hasNarrowLinks;
  private long stepDownEndNanos;
  private int overloadedTickCount;

  /** The total time that a slow node must spend without its cause before it leads again. */
  private long holdNanos = MIN_HOLD_NANOS;

  /** When the current hold ends, or else the earliest time at which the node can be slow again. */
  private long holdEndNanos;

  /** Whether the latest hold has ended recently, or its cause has outlasted it. */
  private boolean isReturning;

  /** Whether a returning node shows that it cannot carry a further partition. */
  private boolean isReturnPaused;

  SlowNodeDetector(HostContext host) {
    this.host = host;
    shedder = new LeadershipShedder(host);
    lastTickNanos = host.loop.getNanoTime();
    tickDelays = new DelayWindow(lastTickNanos);
    syncDelays = new DelayWindow(lastTickNanos);
    stepDownEndNanos = lastTickNanos;
    holdEndNanos = lastTickNanos - RELAPSE_NANOS;
  }

  boolean isSlow() {
    return state == State.SLOW;
  }

  /**
   * Reports that the healthy followers of a group have been out of sync for {@code tickCount}. If
   * this node is the cause, it steps down everywhere, and the followers hold elections.
   */
  void onSuccessorMissing(int tickCount) {
    if (isSlow()
        && (hasNarrowLinks || tickCount > MAX_TICKS_WITHOUT_SUCCESSOR)
        && !hasSteppedDown()
        && !isCommittingResults
        && host.getReplicationPeerIds().stream().allMatch(host::isConnected)) {
      stepDownEndNanos = host.loop.getNanoTime() + MIN_HOLD_NANOS;
    }
  }

  /** While true, this node neither leads nor campaigns, and its peers discard its appends. */
  boolean hasSteppedDown() {
    return isSlow() && stepDownEndNanos - host.loop.getNanoTime() > 0;
  }

  /** Returns the latest report of {@code peerId}, if that is connected. */
  SpeedReport getPeerReport(int peerId) {
    LinkMeter link = host.findLinkMeter(peerId);
    return link == null ? SpeedReport.IDLE : link.report;
  }

  /** Returns whether {@code peerId} declines partitions, or has within {@code periodNanos}. */
  boolean hasPeerDeclined(int peerId, long periodNanos) {
    Long declineNanos = declineNanosByPeerId.get(peerId);
    return getPeerReport(peerId).isSlow()
        || (declineNanos != null && lastTickNanos - declineNanos < periodNanos);
  }

  /** Returns whether a cause other than its own load keeps this node from leading its share. */
  boolean isImpaired() {
    return isSlow() || (isStarved() && (state == State.SATURATED || isReturning));
  }

  void setInputDelayed(boolean isDelayed) {
    isInputDelayed = isDelayed;
  }

  /** A replay takes the CPU time that a first partition's cold code would need. */
  void setReplayingLog(boolean isReplaying) {
    isReplayingLog = isReplaying;
  }

  void setCommittingResults(boolean isCommitting) {
    isCommittingResults = isCommitting;
  }

  /** Smooths the samples, which have the resolution of the kernel's ticks. */
  void addCpuSample(CpuSample sample) {
    idlePercent = (idlePercent + sample.idlePercent()) / 2;
    stolenPercent = (stolenPercent + sample.stolenPercent()) / 2;
  }

  void onDurable(long position, long nowNanos) {
    if (syncPosition != null && position >= syncPosition) {
      syncPosition = null;
      syncDelays.addSample(nowNanos - syncStartNanos, nowNanos);
    }
  }

  SpeedReport createReport(int peerId) {
    LinkMeter meter = host.findLinkMeter(peerId);
    return new SpeedReport(
        state != State.NORMAL || isReturnPaused || isReplayingLog,
        hasSteppedDown(),
        isOverloaded(),
        isStarved(),
        isCommittingResults,
        getUsableIdlePercent(),
        TimeUnit.NANOSECONDS.toMillis(typicalDelayNanos),
        (long) ownBytesPerSecond / 1024,
        meter == null
            ? 0
            : TimeUnit.NANOSECONDS.toMillis(
                meter.getNarrowDelayNanos(provenBytesPerSecond, host.loop.getNanoTime())),
        host.placement.formatVersion() >= SpeedReport.CHECKPOINT_MILLIS_FORMAT_VERSION
            ? checkpointMillis
            : 0);
  }

  /**
   * Returns whether {@code peerId} would lead a partition that checkpoints limit much more slowly.
   */
  boolean hasSlowerCheckpoints(int peerId) {
    return checkpointMillis > 0
        && getPeerReport(peerId).checkpointMillis()
            > Math.max(
                MIN_DELAY_RATIO * checkpointMillis, TimeUnit.NANOSECONDS.toMillis(MIN_SYNC_NANOS));
  }

  /** Returns for how much longer this node must be fit before it takes partitions again. */
  long getRemainingHoldNanos() {
    return state == State.NORMAL ? 0 : holdEndNanos - lastTickNanos;
  }

  void tick(long nowNanos) {
    long elapsedNanos = nowNanos - lastTickNanos;
    sampleDelays(nowNanos);
    List<LinkMeter> links =
        host.getReplicationPeerIds().stream()
            .map(host::findLinkMeter)
            .filter(Objects::nonNull)
            .filter(meter -> nowNanos - meter.startNanos >= MIN_LINK_AGE_NANOS)
            .toList();
    updateReportedFigures(links, nowNanos);
    host.getReplicationPeerIds().stream()
        .filter(peerId -> getPeerReport(peerId).isSlow())
        .forEach(peerId -> declineNanosByPeerId.put(peerId, nowNanos));
    List<SpeedReport> peers =
        links.stream()
            .filter(link -> link.hasRecentReport(nowNanos))
            .map(link -> link.report)
            .filter(report -> !report.isSlow())
            .toList();

    long cpuNanos = tickDelays.getLastingNanos(nowNanos);
    // An idle log keeps its old samples, after busy peers have replaced theirs of the same time.
    long diskNanos =
        isSlow() || syncDelays.hasRecentSample(nowNanos) ? syncDelays.getLastingNanos(nowNanos) : 0;
    long linkNanos =
        findDelayOfMostLinks(
            links,
            link ->
                Math.max(
                    link.getNarrowDelayNanos(provenBytesPerSecond, nowNanos),
                    TimeUnit.MILLISECONDS.toNanos(link.report.narrowLinkDelayMillis())));
    long delayNanos =
        Math.max(Math.max(cpuNanos, diskNanos < MIN_SYNC_NANOS ? 0 : diskNanos), linkNanos);
    hasNarrowLinks = linkNanos >= MIN_DELAY_NANOS;
    boolean isDelayed = delayNanos >= MIN_DELAY_NANOS;
    // The longer that a starved node's commits take, the fewer ticks follow one.
    boolean isSaturated =
        isStarved() ? isOverloaded() : Integer.bitCount(delayedTickBits) >= MIN_SATURATED_TICKS;
    if (state != State.NORMAL) {
      boolean hasCause =
          isSlow()
              ? isDelayed && haveHalf(peers, report -> isFaster(report, delayNanos))
              : isSaturated && havePeersIdleCpus(peers);
      // Input stops waiting with the last partition, but the stolen time does not.
      hasCause |=
          stolenPercent >= MIN_STOLEN_PERCENT && haveHalf(peers, report -> !report.isStarved());
      // A restart of the hold would never end it on a machine with brief recurring delays.
      holdEndNanos += hasCause ? elapsedNanos : 0;
      continueHold(links, peers, hasCause, nowNanos);
    }
    updateReturn(peers, nowNanos);
    if (isSlow()) {
      return;
    }
    if (isDelayed
        && (state == State.SATURATED || nowNanos - holdEndNanos >= 0)
        && !(delayNanos < MIN_DELAY_DURING_COPY_NANOS && isCopyingSnapshot())
        && canPeersTakeAll(peers, delayNanos)) {
      startHold(State.SLOW, nowNanos);
      LOGGER.warn(
          "Node {} is much slower than its peers, and leads nothing for at least {} s. Its event loop is {} ms late, its log takes {} ms to sync, and its links queue for {} ms",
          host.nodeId,
          TimeUnit.NANOSECONDS.toSeconds(holdNanos),
          TimeUnit.NANOSECONDS.toMillis(cpuNanos),
          TimeUnit.NANOSECONDS.toMillis(diskNanos),
          TimeUnit.NANOSECONDS.toMillis(linkNanos));
    } else if (isSaturated && state == State.SATURATED) {
      shedder.shedPartitions(peerId -> hasIdleCpus(getPeerReport(peerId)), isStarved(), nowNanos);
    } else if (isSaturated && havePeersIdleCpus(peers)) {
      startHold(State.SATURATED, nowNanos);
      LOGGER.warn(
          "Node {} is saturated with {}% of its CPU time idle, and hands partitions to peers that have more",
          host.nodeId, idlePercent);
    }
  }

  /** A CPU quota shows in the lateness of the event loop, and not in the stolen time. */
  private boolean isStarved() {
    return stolenPercent >= MIN_STOLEN_PERCENT || isLoopLate;
  }

  private boolean isLeading() {
    return host.replicas.entrySet().stream()
        .anyMatch(
            entry ->
                entry.getKey() != Placement.CONTROL_GROUP_ID
                    && entry.getValue().getLeaderId() == host.nodeId);
  }

  private int getUsableIdlePercent() {
    return isLoopLate ? 0 : idlePercent;
  }

  private boolean isOverloaded() {
    return Integer.bitCount(delayedTickBits) >= MIN_OVERLOADED_TICKS;
  }

  /**
   * After a hold, the partitions return one after another. That pauses while this node does not
   * keep up with those that it has, unless its own load is the cause and its peers are no better
   * off.
   */
  private void updateReturn(List<SpeedReport> peers, long nowNanos) {
    boolean isStarvedAlone = isStarved() && haveHalf(peers, report -> !report.isStarved());
    isReturning &= nowNanos - holdEndNanos < RELAPSE_NANOS || isStarvedAlone;
    isReturnPaused =
        isReturning
            && (isStarvedAlone
                ? (isLoopLate && isLeading())
                    || isOverloaded()
                    || host.replicas.values().stream().anyMatch(PartitionReplica::hasApplyBacklog)
                : isOverloaded() && (isStarved() || haveHalf(peers, SpeedReport::hasCapacity)));
  }

  private void sampleDelays(long nowNanos) {
    tickDelays.addSample(nowNanos - lastTickNanos - Timeouts.TICK, nowNanos);
    lastTickNanos = nowNanos;
    delayedTickBits = (delayedTickBits << 1) | (isInputDelayed ? 1 : 0);
    // A disk that completes nothing is stalled, which the DiskMonitor handles without a hold.
    if (syncPosition != null && host.logStore.getSyncCount() > syncCount) {
      syncDelays.addSample(nowNanos - syncStartNanos, nowNanos);
    }
    syncCount = host.logStore.getSyncCount();
    long writtenPosition = host.logStore.getWrittenPosition();
    if (syncPosition == null && writtenPosition > host.logStore.getDurablePosition()) {
      syncPosition = writtenPosition;
      syncStartNanos = nowNanos;
    }
  }

  private void updateReportedFigures(List<LinkMeter> links, long nowNanos) {
    isLoopLate = tickDelays.getMedianNanos(nowNanos) >= MIN_DELAY_NANOS;
    typicalDelayNanos =
        Math.max(
            Math.max(tickDelays.getMedianNanos(nowNanos), syncDelays.getMedianNanos(nowNanos)),
            findDelayOfMostLinks(links, link -> link.delays.getMedianNanos(nowNanos)));
    checkpointMillis =
        host.replicas.values().stream()
            .mapToLong(replica -> TimeUnit.NANOSECONDS.toMillis(replica.getRecentCheckpointNanos()))
            .filter(millis -> millis > 0)
            .min()
            .orElse(0);
    ownBytesPerSecond = 0;
    provenBytesPerSecond = 0;
    for (LinkMeter link : links) {
      ownBytesPerSecond =
          Math.max(
              Math.max(ownBytesPerSecond, link.getUndelayedBytesPerSecond()),
              link.probe.getProvenBytesPerSecond(nowNanos));
      provenBytesPerSecond =
          Math.max(
              Math.max(provenBytesPerSecond, ownBytesPerSecond),
              1024.0 * link.report.kibibytesPerSecond());
    }
  }

  private void startHold(State newState, long nowNanos) {
    if (state == State.NORMAL) {
      holdNanos =
          nowNanos - holdEndNanos < RELAPSE_NANOS
              ? Math.min(HOLD_GROWTH_FACTOR * holdNanos, MAX_HOLD_NANOS)
              : MIN_HOLD_NANOS;
    }
    state = newState;
    isReturning = false;
    overloadedTickCount = 0;
    holdEndNanos = nowNanos + holdNanos;
  }

  /** A slow leader is better than peers that are down, or that cannot carry its load. */
  private void continueHold(
      List<LinkMeter> links, List<SpeedReport> peers, boolean hasCause, long nowNanos) {
    boolean hasCapacity = haveHalf(peers, SlowNodeDetector::canCarryLoad);
    overloadedTickCount = Math.max(0, overloadedTickCount + (hasCapacity ? -1 : 1));
    if (overloadedTickCount
        > (hasCause ? MAX_OVERLOADED_TICKS : MAX_OVERLOADED_TICKS_WITHOUT_CAUSE)) {
      endHold("its peers are overloaded", nowNanos + holdNanos);
    } else if (!isSlow()
        && !isStarved()
        && links.stream().anyMatch(link -> link.report.isStarved())
        && peers.stream().allMatch(SpeedReport::isStarved)) {
      endHold("its peers are short of CPU time", nowNanos);
    } else if (links.isEmpty()) {
      endHold("its peers are unreachable", nowNanos);
    } else if (nowNanos - holdEndNanos >= 0) {
      endHold("it is no longer much slower than its peers", nowNanos);
    }
  }

  private void endHold(String reason, long nextHoldNanos) {
    state = State.NORMAL;
    isReturning = true;
    holdEndNanos = nextHoldNanos;
    LOGGER.info("Node {} may lead again, because {}", host.nodeId, reason);
  }

  /**
   * Both ends of a bad link see its delay, but only the faulty node sees it on most links. A
   * starved peer answers late on any link.
   */
  private long findDelayOfMostLinks(List<LinkMeter> links, ToLongFunction<LinkMeter> delay) {
    long[] sortedDelays =
        links.stream().filter(link -> !link.report.isStarved()).mapToLong(delay).sorted().toArray();
    return isMajority(sortedDelays.length)
        ? sortedDelays[sortedDelays.length - 1 - host.getReplicationPeerIds().size() / 2]
        : 0;
  }

  private boolean isMajority(long peerCount) {
    return 2 * peerCount > host.getReplicationPeerIds().size();
  }

  private static boolean haveHalf(List<SpeedReport> peers, Predicate<SpeedReport> condition) {
    return !peers.isEmpty() && 2 * peers.stream().filter(condition).count() >= peers.size();
  }

  private boolean isCopyingSnapshot() {
    return host.replicas.values().stream().anyMatch(PartitionReplica::isCopyingSnapshot);
  }

  /** Without most peers, the rest get several times their load, and need the idle time for it. */
  private boolean canPeersTakeAll(List<SpeedReport> peers, long delayNanos) {
    List<SpeedReport> fasterPeers =
        peers.stream().filter(report -> isFaster(report, delayNanos)).toList();
    return isMajority(fasterPeers.stream().filter(SpeedReport::hasCapacity).count())
        || (2 * fasterPeers.stream().filter(SlowNodeDetector::hasMuchIdleTime).count()
            >= Math.max(1, peers.size()));
  }

  private static boolean hasMuchIdleTime(SpeedReport report) {
    return report.idlePercent() >= 2 * MIN_IDLE_PERCENT_DIFFERENCE;
  }

  /** A single peer needs a margin, since the other may be about to shed to it as well. */
  private boolean havePeersIdleCpus(List<SpeedReport> peers) {
    List<SpeedReport> idlePeers = peers.stream().filter(this::hasIdleCpus).toList();
    return 2L * idlePeers.size() > peers.stream().filter(report -> !report.isStarved()).count()
        || (lacksCpuTime() && idlePeers.stream().anyMatch(SlowNodeDetector::hasMuchIdleTime));
  }

  private boolean lacksCpuTime() {
    return isStarved() || idlePercent < MIN_IDLE_PERCENT_DIFFERENCE / 2;
  }

  private boolean hasIdleCpus(SpeedReport report) {
    return canTakePartitions(report)
        && !report.isStarved()
        && report.idlePercent() - getUsableIdlePercent() >= MIN_IDLE_PERCENT_DIFFERENCE;
  }

  /** A peer's commits wait for a starved follower if its other one is starved too, or down. */
  private boolean canTakePartitions(SpeedReport report) {
    return lacksCpuTime() ? canCarryLoad(report) : report.hasCapacity();
  }

  /** Input that waits beside idle CPUs may be waiting for this node. */
  private static boolean canCarryLoad(SpeedReport report) {
    return report.hasCapacity()
        || (!report.isSlow() && report.idlePercent() >= MIN_IDLE_PERCENT_DIFFERENCE);
  }

  private static boolean isFaster(SpeedReport report, long delayNanos) {
    return TimeUnit.MILLISECONDS.toNanos(report.delayMillis()) <= delayNanos / MIN_DELAY_RATIO;
  }
}
