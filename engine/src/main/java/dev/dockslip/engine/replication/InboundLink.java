package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.Application;
import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.HelloResponse;
import dev.dockslip.engine.replication.PeerMessage.Ping;
import dev.dockslip.engine.replication.PeerMessage.PlacementUpdate;
import dev.dockslip.engine.replication.PeerMessage.Pong;
import dev.dockslip.engine.replication.PeerMessage.Progress;
import dev.dockslip.engine.replication.PeerMessage.Raft;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.raft.Message;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Receives one peer's messages, and remembers how far that peer's disk has come. Unless the two
 * share a group, that memory can predate a recovery of the peer; see {@link
 * BootHistory#isNearCurrentBoot}.
 */
final class InboundLink implements PeerConnections.Handler {
  /** Without a ping for this long, the peer's heartbeats are late too. */
  private static final int OVERDUE_PING_TICKS = 4;

  /** A group without a message among this many pings has stopped sending, and is not delayed. */
  private static final int SILENT_GROUP_PING_COUNT = 5;

  /** Two seconds. A peer that sends no byte for longer has failed, and is not merely delayed. */
  private static final int MAX_SILENT_TICKS = 40;

  /** Delays that are at most this far apart count as one. */
  private static final long MAX_DELAY_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

  private static final long MIN_PROBE_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final HostContext host;
  private final int peerId;
  private final HostListener listener;
  private @Nullable Connection connection;
  private DiskPosition peerPosition;
  private DiskPosition savedPeerPosition;

  /** The newest version that the peer has, or has been sent on this connection. */
  private long peerPlacementVersion;

  /** The value of {@link #pingCount} at each group's last message. */
  private final Map<Integer, Long> pingCountsByGroup = new LinkedHashMap<>();

  private @Nullable Ping lastPing;
  private long pingCount;
  private long ticksSincePing;
  private long silentTicks;
  private int queuedTicks;
  private long reportedRoundTripNanos;
  private boolean hasReceivedSinceTick;
  private long delayStartNanos;
  private long lastDelayNanos;

  InboundLink(HostContext host, int peerId, HostListener listener) {
    this.host = host;
    this.peerId = peerId;
    this.listener = listener;
    delayStartNanos = host.loop.getNanoTime();
    lastDelayNanos = delayStartNanos;
    this.peerPosition = host.metadata.getPeerPosition(peerId);
    this.savedPeerPosition = peerPosition;
  }

  /** Replaces the previous connection, so that none of its messages can follow newer ones. */
  void attach(Connection newConnection, Hello hello) {
    if (connection != null) {
      host.connections.close(connection);
    }
    connection = newConnection;
    host.peerLiveness.setConnected(peerId, true);
    peerPlacementVersion = 0;
    // The peer judges the remembered position by the groups that the two share.
    sendPlacementIfNewer(hello.placementVersion());
    sendReply(
        new HelloResponse(
            host.bootHistory.getCurrentBoot().bootId(), host.placement.version(), peerPosition));
    OutboundLink outboundLink = host.outboundLinks.get(peerId);
    if (outboundLink != null) {
      outboundLink.onPeerConnected(hello.bootId());
    }
  }

  /** While bytes arrive but pings do not, tells the groups and the peer that the link works. */
  void tick() {
    if (++ticksSincePing >= OVERDUE_PING_TICKS && hasReceivedSinceTick && lastPing != null) {
      sendPong(lastPing);
      reportDelay();
    }
    if (hasReceivedSinceTick && lastPing != null) {
      probeOtherLinksIfQueued();
    }
    silentTicks = hasReceivedSinceTick ? 0 : silentTicks + 1;
    hasReceivedSinceTick = false;
  }

  /** Returns null if the link is down or silent. */
  @Nullable InboundProgress findProgress() {
    if (lastPing == null || silentTicks > MAX_SILENT_TICKS) {
      return null;
    }
    PeerDelay delay = host.getPeerDelay(peerId);
    return new InboundProgress(
        pingCount,
        Math.max(delay.getQueueingNanos(host.loop.getNanoTime()), delay.getRoundTripNanos()),
        lastDelayNanos != delayStartNanos
            && host.loop.getNanoTime() - lastDelayNanos
                < InboundProgress.MAX_BACKLOG_SILENCE_NANOS);
  }

  void savePeerPosition() {
    if (!peerPosition.equals(savedPeerPosition)) {
      savedPeerPosition = peerPosition;
      host.metadata.putPeerPosition(peerId, peerPosition);
      host.scheduleFlush();
    }
  }

  void forgetPeerPosition() {
    peerPosition = DiskPosition.UNKNOWN;
    savePeerPosition();
  }

  @Override
  public void handleMessage(PeerMessage message) {
    if (host.isRemoved(peerId)) {
      host.connections.close(requireNonNull(connection));
      return;
    }
    OutboundLink outboundLink = host.outboundLinks.get(peerId);
    if (outboundLink != null) {
      outboundLink.resumeBlockedReplicas();
    }
    hasReceivedSinceTick = true;
    switch (message) {
      case Progress progress -> handleProgress(progress.position());
      case Raft raft when raft.message() instanceof Message.Append && hasPeerSteppedDown() -> {}
      case Raft raft -> {
        PartitionReplica replica = host.findSharedReplica(raft.partition(), peerId);
        if (!RetainedCopy.handleMessage(host, peerId, raft) && replica != null) {
          if (isHeartbeatOrResponse(raft.message())) {
            pingCountsByGroup.put(raft.partition(), pingCount);
          }
          replica.handleMessage(peerId, raft.message());
        }
      }
      case PeerMessage.UncheckedVote vote -> {
        PartitionReplica replica = host.findSharedReplica(vote.partition(), peerId);
        if (replica != null
            && replica.getLeaderId() == 0
            && replica.getArchiveCheck().admitUncheckedVote()) {
          replica.handleMessage(peerId, vote.vote());
        }
      }
      case Application application -> listener.onNodeMessage(peerId, application.payload());
      case PeerMessage.Relayed relayed -> handleRelayed(relayed);
      case PlacementUpdate update -> host.handlePlacementUpdate(requireNonNull(connection), update);
      case PeerMessage.RoundTrip roundTrip -> reportedRoundTripNanos = roundTrip.nanos();
      case PeerMessage.Archived notice -> {
        PartitionReplica replica = host.findSharedReplica(notice.partition(), peerId);
        if (replica != null) {
          replica.getArchiver().handleNotice(notice);
        }
      }
      case Ping ping -> handlePing(ping);
      default -> throw message.createUnexpectedError();
    }
  }

  @Override
  public void onPartialFrame() {
    hasReceivedSinceTick = true;
  }

  @Override
  public void onClose() {
    connection = null;
    lastPing = null;
    pingCountsByGroup.clear();
    host.peerLiveness.setConnected(peerId, false);
  }

  private static boolean isHeartbeatOrResponse(Message message) {
    return message instanceof Message.Append
        || message instanceof Message.AppendAccepted
        || message instanceof Message.AppendRejected;
  }

  /** Its heartbeats would postpone the elections until the link's queue is empty. */
  private boolean hasPeerSteppedDown() {
    return host.slowNodeDetector.getPeerReport(peerId).hasSteppedDown();
  }

  private void handlePing(Ping ping) {
    host.getPeerDelay(peerId)
        .addPing(
            ping.timestamp(),
            reportedRoundTripNanos,
            /* isFirst= */ lastPing == null,
            host.loop.getNanoTime());
    reportedRoundTripNanos = 0;
    lastPing = ping;
    pingCount++;
    ticksSincePing = 0;
    sendPong(ping);
    sendPlacementIfNewer(ping.placementVersion());
  }

  private void sendPong(Ping ping) {
    sendReply(
        new Pong(
            ping.timestamp(),
            host.environment.wallClockNanos().getAsLong(),
            host.slowNodeDetector.createReport(peerId)));
  }

  /** The peer gives up its partitions only if it learns that another link carries more. */
  private void probeOtherLinksIfQueued() {
    long now = host.loop.getNanoTime();
    boolean isQueued = host.getPeerDelay(peerId).getQueueingNanos(now) > MIN_PROBE_DELAY_NANOS;
    queuedTicks = isQueued ? queuedTicks + 1 : 0;
    if (queuedTicks < OVERDUE_PING_TICKS || !host.isReplicationPeer(peerId)) {
      return;
    }
    for (int otherId : host.getReplicationPeerIds()) {
      LinkMeter meter = host.findLinkMeter(otherId);
      if (otherId != peerId && meter != null) {
        meter.probe.startIfDue(now);
      }
    }
  }

  private void reportDelay() {
    long now = host.loop.getNanoTime();
    if (now - lastDelayNanos > MAX_DELAY_GAP_NANOS) {
      delayStartNanos = now;
    }
    lastDelayNanos = now;
    // An overloaded leader keeps its backlog in its log, so the link's queue alone does not show
    // it.
    long delayNanos =
        Math.max(now - delayStartNanos, host.getPeerDelay(peerId).getQueueingNanos(now));
    // A slow node causes its own delays, so they do not count against the peer.
    boolean postponesElection =
        (host.slowNodeDetector.isSlow()
                || host.slowNodeDetector.getPeerReport(peerId).isCommittingResults()
                || host.queueingLimit.checkDelay(peerId, delayNanos, now))
            && !hasPeerSteppedDown();
    pingCountsByGroup.values().removeIf(count -> pingCount - count >= SILENT_GROUP_PING_COUNT);
    for (int group : pingCountsByGroup.keySet()) {
      PartitionReplica replica = host.findSharedReplica(group, peerId);
      if (replica != null) {
        replica.onMessagesDelayed(peerId, postponesElection);
      }
    }
  }

  private void handleRelayed(PeerMessage.Relayed relayed) {
    if (relayed.receiverId() == host.nodeId) {
      if (!host.isRemoved(relayed.senderId())) {
        listener.onNodeMessage(relayed.senderId(), relayed.payload());
      }
    } else if (relayed.senderId() == peerId
        && host.placement.findMember(relayed.receiverId()) != null) {
      host.getOutboundLink(relayed.receiverId())
          .sendApplicationMessage(relayed, relayed.payload().length);
    }
  }

  private void sendPlacementIfNewer(long reportedVersion) {
    if (host.placement.version() > Math.max(reportedVersion, peerPlacementVersion)) {
      peerPlacementVersion = host.placement.version();
      sendReply(new PlacementUpdate(host.placement));
    }
  }

  private void sendReply(PeerMessage message) {
    requireNonNull(connection).send(PeerMessage.encodeFrame(message));
  }

  private void handleProgress(DiskPosition position) {

    peerPosition = position;
    // A new boot is saved before any response to its recovery requests, which wait for the fsync.
    // Otherwise a crash here could restore evidence of a rollback that the peer has recovered from.
    if (position.bootId() != savedPeerPosition.bootId()) {
      savePeerPosition();
    }
  }
}
