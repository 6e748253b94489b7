package dev.dockslip.engine.replication;

import dev.dockslip.engine.archive.LogArchive;
import dev.dockslip.engine.limit.MemoryBudgets;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.protocol.transport.ConnectionListener;
import dev.dockslip.protocol.transport.EventLoop;
import dev.dockslip.protocol.transport.Network;
import dev.dockslip.raft.Timeouts;
import dev.dockslip.storage.log.LogStore;
import dev.dockslip.storage.state.StateStore;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the Raft groups of one node over its log store and its connections to peers.
 *
 * <p>The host stores the newest placement that it has seen, exchanges it with every node that it
 * connects to, and runs the replicas that it assigns to this node. Every method runs on the event
 * loop.
 *
 * <p>A replica whose disk is empty, corrupt, copied or rolled back does not vote until it has
 * recovered, which needs a majority of intact replicas. A rollback that the log store cannot see is
 * detected on connecting to a peer that has seen a later position. It goes unnoticed only if the
 * node first forms a majority with peers that have not, which takes a second fault.
 */
public final class ReplicationHost {
  /** The size limit of a command or node message. A frame has room for one, besides a batch. */
  public static final int MAX_PAYLOAD_BYTES = 24 << 20;

  /** The wait reason by which the controller knows not to place replicas on a node. */
  public static final String DIVERGED_COPY_REASON =
      "it takes no new replica while it keeps a copy from another history";

  /** The wait reason by which the controller knows that a node cannot lead its share. */
  public static final String SLOW_NODE_REASON =
      "it is much slower than its peers, and leads fewer partitions";

  /** Unlike the other wait reasons, this one does not excuse a receiver that is not in sync. */
  public static final String LOG_STALL_REASON = "writes of its log do not complete";

  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicationHost.class);

  /** One second. These writes also reveal a stalled disk while no entries are appended. */
  private static final int PEER_POSITION_SAVE_INTERVAL_TICKS = 20;

  private static final int RECOVERY_WARNING_INTERVAL_TICKS = 600;
  private static final int RECOVERY_WARNING_DELAY_TICKS = 40;
  private static final int PLACEMENT_FETCH_INTERVAL_TICKS = 4;
  private static final int RELAY_TURN_TICKS = 7;
  private static final int COPY_POLL_INTERVAL_TICKS = 10;

  /**
   * What the host runs on.
   *
   * @param wallClockNanos nanoseconds since the Unix epoch
   * @param random seeded differently on every start
   * @param backgroundExecutor runs the blocking reads and writes of snapshots
   * @param fatalErrorHandler told once that the host has stopped after a storage failure or a
   *     broken invariant
   */
  public record Environment(
      EventLoop eventLoop,
      Network network,
      LongSupplier wallClockNanos,
      RandomGenerator random,
      LogStore logStore,
      StateStore stateStore,
      MemoryBudgets memoryBudgets,
      Executor backgroundExecutor,
      @Nullable LogArchive archive,
      Consumer<Throwable> fatalErrorHandler) {}

  /** With two replicas, this makes an odd number of clocks. */
  private static final int CLOCK_WITNESS_COUNT = 3;

  private final HostContext host;
  private final HostListener listener;
  private final LocalReplicas localReplicas;
  private final StallDetector stallDetector;
  private final InboundConnections inboundConnections;
  private final SeedRotation seedRotation;
  private final WaitReasons waitReasons;
  private final ArchivePositionQueries archivePositionQueries;
  private long tickCount;
  private boolean hasCaughtUp;

  /**
   * Takes over the log store. If that holds no placement, the host asks other nodes for one.
   *
   * @param configuredPlacement names the cluster; its members are seeds as well, and their
   *     addresses override those of later placements
   * @param seeds the peer addresses of further members
   * @throws IllegalStateException if the store belongs to another node or cluster, or its placement
   *     has a format version above {@code maxFormatVersion}
   */
  public ReplicationHost(
      int nodeId,
      Placement configuredPlacement,
      List<String> seeds,
      int maxFormatVersion,
      Environment environment,
      HostListener listener) {
    this.listener = listener;
    LogStore logStore = environment.logStore();
    logStore.setListener(new LogListener());
    host =
        new HostContext(
            nodeId,
            configuredPlacement,
            maxFormatVersion,
            environment,
            listener,
            this::acceptConnection,
            this::applyPlacement,
            this::openReplicas);
    localReplicas = new LocalReplicas(host);
    stallDetector = new StallDetector(host);
    inboundConnections = new InboundConnections(host, listener);
    seedRotation = new SeedRotation(host, seeds, configuredPlacement);
    waitReasons = new WaitReasons(host, seedRotation);
    archivePositionQueries = new ArchivePositionQueries(host);
    LogTrust.applyLogCondition(host);
  }

  /** Opens the local replicas, which blocks, connects to their peers and starts the heartbeats. */
  public void start() {
    host.isStarted = true;
    host.addressProbe.start();
    openReplicas();
    host.loop.execute(this::tick);
  }

  /** Returns the newest placement that this node has seen. Its version is 0 if there is none. */
  public Placement getPlacement() {
    return host.placement;
  }

  /** Adopts {@code placement}, which the control group has committed, unless it is outdated. */
  public void offerPlacement(Placement placement) {
    // Later, because the caller is a replica's listener, and that replica may be deleted.
    host.loop.execute(() -> host.offerPlacement(placement));
  }

  /** Sends the placement to a member now, instead of with its next ping. */
  public void sendPlacement(int nodeId) {
    if (nodeId != host.nodeId && host.placement.findMember(nodeId) != null) {
      host.getOutboundLink(nodeId).sendPlacement();
    }
  }

  /** Makes this node and a member, if it runs, learn each other's placement. */
  public void exchangePlacement(int nodeId) {
    if (nodeId != host.nodeId) {
      host.getOutboundLink(nodeId).exchangePlacement();
    }
  }

  /** Tries the address that an unreachable member reports, until the placement has a new one. */
  public void offerAddress(Placement.Member reported) {
    if (!host.isConnected(reported.id()) && host.placement.findMember(reported.id()) != null) {
      host.reportedMembers.put(reported.id(), reported);
      host.getOutboundLink(reported.id()).onPlacementChanged();
    }
  }

  /** Asks the next seed or member for a newer placement. */
  public void fetchPlacement() {
    seedRotation.fetchPlacement();
  }

  /** Returns whether this node is {@code nodeId}, or its link to that node is established. */
  public boolean isConnected(int nodeId) {
    return host.isConnected(nodeId);
  }

  /** See {@link NodeMetadata#isStoreFromFormat4}. */
  public boolean isStoreFromFormat4() {
    return host.metadata.isStoreFromFormat4();
  }

  /** See {@link ArchivePositionQueries#addQuery}. */
  public void queryArchivePositions(Consumer<List<Response.ArchivePosition>> callback) {
    archivePositionQueries.addQuery(callback);
  }

  /** Returns the progress of each group that this node leads. */
  public List<GroupProgress> listLedGroups() {
    return host.replicas.values().stream()
        .map(PartitionReplica::getProgress)
        .filter(Objects::nonNull)
        .toList();
  }

  /**
   * Makes this node hand over every group that it leads, from now on, because it is about to stop.
   */
  public void startHandover() {
    host.isHandingOver = true;
  }

  /** While {@code isLow}, this node hands over every group that another replica can lead. */
  public void setDiskSpaceLow(boolean isLow) {
    host.isDiskSpaceLow = isLow;
  }

  /** Like {@link #setDiskSpaceLow}, because no client can open a connection to this node. */
  public void setCertificateExpired(boolean isExpired) {
    if (!host.isCertificateExpired) {
      host.certificateExpiryNanos = host.loop.getNanoTime();
    }
    host.isCertificateExpired = isExpired;
  }

  /** Tells the {@link SlowNodeDetector} whether most of this node's input waits. */
  public void setInputDelayed(boolean isDelayed) {
    host.slowNodeDetector.setInputDelayed(isDelayed);
  }

  /** See {@link SlowNodeDetector#getRemainingHoldNanos}. */
  public long getRemainingHoldNanos() {
    return host.slowNodeDetector.getRemainingHoldNanos();
  }

  /** Passes {@code sample} to the {@link SlowNodeDetector}. */
  public void addCpuSample(CpuSample sample) {
    host.slowNodeDetector.addCpuSample(sample);
  }

  /** While {@code isExhausted}, the node abandons the snapshots that it receives. */
  public void setDiskReserveExhausted(boolean isExhausted) {
    host.isDiskReserveExhausted = isExhausted;
  }

  /** Returns whether other nodes have taken over every group that they can. */
  public boolean isHandoverComplete() {
    return host.replicas.values().stream().allMatch(PartitionReplica::isHandoverComplete);
  }

  /** While {@code isCommitting}, slow links alone do not make the peers replace this leader. */
  public void setCommittingResults(boolean isCommitting) {
    host.slowNodeDetector.setCommittingResults(isCommitting);
  }

  /** Returns the state of {@link #setCommittingResults} on a peer. It overtakes queued messages. */
  public boolean isCommittingResults(int nodeId) {
    return host.slowNodeDetector.getPeerReport(nodeId).isCommittingResults();
  }

  /** Returns whether a slow link still delivers messages that this node has queued. */
  public boolean isDeliveringBacklog() {
    return host.outboundLinks.values().stream()
        .map(OutboundLink::findMeter)
        .anyMatch(meter -> meter != null && meter.isDeliveringBacklog(host.loop.getNanoTime()));
  }

  /** Returns the listener for accepted peer connections. */
  public ConnectionListener getPeerListener() {
    return host.connections;
  }

  /**
   * Sends {@code message} to any member, including this node. Messages arrive at most once. They
   * are dropped if the connection fails or is backed up, or if the placement lacks the node. While
   * the node is unreachable, other members forward them, and only then can they be reordered.
   */
  public void sendToNode(int nodeId, byte[] message) {
    checkPayloadSize("message", message);
    if (nodeId == host.nodeId) {
      host.loop.execute(() -> listener.onNodeMessage(nodeId, message));
    } else if (host.outboundLinks.containsKey(nodeId)
        || host.placement.findMember(nodeId) != null) {
      OutboundLink link = host.getOutboundLink(nodeId);
      OutboundLink relay = link.isUnreachable() ? selectRelay() : null;
      if (relay == null) {
        link.sendApplicationMessage(new PeerMessage.Application(message), message.length);
      } else {
        link.connectIfDue();
        relay.sendApplicationMessage(
            new PeerMessage.Relayed(host.nodeId, nodeId, message), message.length);
      }
    }
  }

  /** Like {@link #sendToNode}, for a few bytes that a backed-up connection must not drop. */
  public void sendNoticeToNode(int nodeId, byte[] message) {
    if (host.isReplicationPeer(nodeId) && host.isConnected(nodeId)) {
      host.getOutboundLink(nodeId).send(new PeerMessage.Application(message));
    } else {
      sendToNode(nodeId, message);
    }
  }

  /** Returns null unless {@code nodeId} shares a group with this node, and its messages arrive. */
  public @Nullable InboundProgress findInboundProgress(int nodeId) {
    return host.isReplicationPeer(nodeId)
        ? inboundConnections.getLink(nodeId).findProgress()
        : null;
  }

  /**
   * If this node leads {@code partition}, starts to hand it over to the replica on {@code nodeId}.
   */
  public void transferLeadership(int partition, int nodeId) {
    PartitionReplica replica = host.replicas.get(partition);
    if (replica != null) {
      replica.transferLeadership(nodeId);
    }
  }

  /** Returns the term in which this node holds the lease of {@code partition}, or 0. */
  public long getLeaseTerm(int partition) {
    PartitionReplica replica = host.replicas.get(partition);
    return replica != null && replica.hasLease(replica.getTerm()) ? replica.getTerm() : 0;
  }

  /** Returns the status of each local partition. */
  public List<PartitionStatus> getStatus() {
    return host.replicas.values().stream()
        .map(PartitionReplica::getStatus)
        .filter(status -> status.partition() != Placement.CONTROL_GROUP_ID)
        .toList();
  }

  /**
   * Returns whether the node has no placement yet, or has a replica that must catch up before it
   * votes: after the loss of its disk, or because it is new.
   */
  public boolean isRecovering() {
    return (host.placement.version() == 0 && host.foundingQuorum == null)
        || !localReplicas.listRecoveringGroups(/* includesJoining= */ true).isEmpty();
  }

  /**
   * Returns whether every local replica votes, has replayed its log and keeps up with its leader,
   * unless a move adds or removes it, or it belongs to the pending child of a split. A node with a
   * blocked read does not keep up.
   */
  public boolean isCaughtUp() {
    return host.placement.version() > 0
        && !host.hasStalledRead()
        && localReplicas.listRecoveringGroups(/* includesJoining= */ false).stream()
            .allMatch(id -> host.placement.getGroup(id).isPending())
        && host.replicas.entrySet().stream()
            .allMatch(
                entry ->
                    (entry.getValue().hasReplayedLog() && entry.getValue().isCaughtUp())
                        || entry.getKey() == Placement.CONTROL_GROUP_ID
                        || host.placement.getGroup(entry.getKey()).isPending()
                        || host.placement.getGroup(entry.getKey()).joining().contains(host.nodeId)
                        || host.placement.getGroup(entry.getKey()).leaving().contains(host.nodeId));
  }

  /** Answers {@code query}, or returns null while this node opens or replaces some of its data. */
  public RecoveryMessage.@Nullable NodeState answerQuery(RecoveryMessage.Query query) {
    List<RecoveryMessage.Copy> copies = localReplicas.listCopies();
    return copies == null || host.placement.version() == 0
        ? null
        : new RecoveryMessage.NodeState(
            query.timestamp(),
            host.bootHistory.getCurrentBoot().bootId(),
            host.placement.timelineId(),
            host.placement.version(),
            TimeUnit.NANOSECONDS.toMillis(host.environment.wallClockNanos().getAsLong()),
            host.survivorClock.getOffsetNanos(),
            copies);
  }

  /** Returns the lineages that accompany {@link #answerQuery}. */
  public List<RecoveryMessage.CopyLineage> listCopyLineages() {
    return CopyLineages.listReportedLineages(host);
  }

  /** Lets the replicas be elected whose {@link ArchiveCheck} cannot reach the store. */
  public void skipArchiveCheck() {
    host.replicas.values().forEach(replica -> replica.getArchiveCheck().skipIfUnreachable());
  }

  /** See {@link SurvivorClock}. */
  public void confirmClock(RecoveryMessage.ClockConfirmation confirmation) {
    host.survivorClock.confirmOffset(confirmation.clockOffsetNanos());
  }

  /** Describes what the local replicas wait for. Empty if all of them follow a leader. */
  public List<String> listWaitReasons() {
    return waitReasons.listReasons();
  }

  public StallDetector getStallDetector() {
    return stallDetector;
  }

  /** Closes the connections and stops calling listeners. The caller closes the stores. */
  public void close() {
    host.loop.stop();
  }

  /** Renders a frame of a peer connection, for traces. */
  public static String formatPeerFrame(byte[] frame) {
    return PeerMessage.decodeFrame(frame).toString();
  }

  static void checkPayloadSize(String name, byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "%s has %d bytes, above the limit of %d"
              .formatted(name, payload.length, MAX_PAYLOAD_BYTES));
    }
  }

  /** Takes the connected members in turn, since some may not reach the receiver either. */
  private @Nullable OutboundLink selectRelay() {

    List<OutboundLink> links =
        host.outboundLinks.entrySet().stream()
            .filter(entry -> entry.getValue().isEstablished() && !host.isRemoved(entry.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    return links.isEmpty() ? null : links.get((int) (tickCount / RELAY_TURN_TICKS % links.size()));
  }

  private void openReplicas() {

    if (host.placement.version() > 0) {
      listener.onPlacementChanged(host.placement);
    }
    localReplicas.openStoredReplicas();
    host.requiredPosition = host.logStore.getWrittenPosition();
    host.updateReplicationPeers();
  }

  private void applyPlacement(Placement previous) {
    if (host.placement.formatVersion() > previous.formatVersion()
        || !host.placement.deployment().equals(previous.deployment())) {
      // On every link, the placement precedes the first message in a new format, and the first
      // entry of a new application version. So no successor replays that entry with older code.
      host.outboundLinks.values().forEach(OutboundLink::sendPlacement);
    }
    if (host.placement.timelineId() != previous.timelineId()) {
      LOGGER.warn(
          "Node {} continues in timeline {}",
          host.nodeId,
          "%016x".formatted(host.placement.timelineId()));
    }
    listener.onPlacementChanged(host.placement);
    localReplicas.applyPlacement(previous);
    host.updateReplicationPeers()
        .forEach(peerId -> inboundConnections.getLink(peerId).forgetPeerPosition());
  }

  private void tick() {
    host.loop.schedule(Timeouts.TICK, this::tick);
    long now = host.loop.getNanoTime();
    long wallClockNanos = host.environment.wallClockNanos().getAsLong();
    host.clockEstimator.addSample(host.nodeId, now, wallClockNanos, host.loop.getNanoTime());
    host.diskMonitor.tick();
    host.logReadMonitor.tick();
    host.stateReadMonitor.tick();
    boolean isDiskStalled = host.diskMonitor.isStalled();
    hasCaughtUp = hasCaughtUp || isCaughtUp();
    host.slowNodeDetector.setReplayingLog(
        !hasCaughtUp && host.replicas.values().stream().anyMatch(PartitionReplica::isReplayingLog));
    host.slowNodeDetector.tick(now);
    host.extendedLeaseMarker.tick();
    inboundConnections.tick();
    host.outboundLinks.values().forEach(OutboundLink::tick);
    sampleWitnessClocks(now);
    for (PartitionReplica replica : host.replicas.values()) {
      replica.tick(host.loop.getNanoTime(), isDiskStalled);
    }
    archivePositionQueries.tick();
    if (tickCount % PEER_POSITION_SAVE_INTERVAL_TICKS == 0) {
      inboundConnections.savePeerPositions();
    }
    if (host.placement.version() == 0 && tickCount % PLACEMENT_FETCH_INTERVAL_TICKS == 0) {
      fetchPlacement();
    }
    if (tickCount % COPY_POLL_INTERVAL_TICKS == 0) {
      localReplicas.applyRecoveries();
      localReplicas.pollRetainedCopies();
      if (host.replicas.values().stream()
          .anyMatch(replica -> replica.findBlockingVoters() != null)) {
        // Any member may know of later replicas, or need this node's new address for a recovery.
        host.placement.members().forEach(member -> exchangePlacement(member.id()));
      }
    }
    if (tickCount % RECOVERY_WARNING_INTERVAL_TICKS == RECOVERY_WARNING_DELAY_TICKS) {
      warnIfWaiting();
    }
    if (host.metadata.getLossCause() != DataLossCause.NONE && !isRecovering()) {
      host.metadata.putLossCause(DataLossCause.NONE);
    }
    tickCount++;
    host.scheduleFlush();
  }

  /** Replaces the clock of a silent replica before another one can jump. */
  private void sampleWitnessClocks(long now) {
    if (host.localGroups.stream()
        .allMatch(group -> host.clockEstimator.hasRecentSamples(group.replicas(), now))) {
      return;
    }
    List<Integer> memberIds =
        host.placement.members().stream()
            .filter(member -> !member.dead() && !host.isRemoved(member.id()))
            .map(Placement.Member::id)
            .filter(id -> id != host.nodeId && !host.isReplicationPeer(id))
            .collect(Collectors.toCollection(ArrayList::new));
    // Spreads the witnesses of different nodes over the cluster.
    Collections.rotate(memberIds, -host.nodeId);
    int reachableCount = 0;
    for (int index = 0; index < memberIds.size() && reachableCount < CLOCK_WITNESS_COUNT; index++) {
      OutboundLink link = host.getOutboundLink(memberIds.get(index));
      link.sampleClock();
      reachableCount += link.isUnreachable() ? 0 : 1;
    }
  }

  private void warnIfWaiting() {
    List<String> reasons = listWaitReasons();
    if (!reasons.isEmpty() && !isCaughtUp()) {
      LOGGER.warn("Node {} waits: {}", host.nodeId, String.join(". ", reasons));
    }
  }

  private PeerConnections.@Nullable Handler acceptConnection(
      Connection connection, List<PeerMessage> messages) {
    return inboundConnections.acceptConnection(connection, messages);
  }

  private final class LogListener implements LogStore.Listener {
    @Override
    public void onDurable(long position) {
      host.loop.runGuarded(
          () -> {
            long now = host.loop.getNanoTime();
            host.slowNodeDetector.onDurable(position, now);
            host.outboundLinks.values().forEach(OutboundLink::onDurable);
            for (PartitionReplica replica : host.replicas.values()) {
              replica.onDurable(now, position);
            }
          });
    }

    @Override
    public void onCheckpointNeeded(int partition, long index) {
      host.loop.execute(
          () -> {
            PartitionReplica replica = host.replicas.get(partition);
            if (host.isStarted && replica != null) {
              replica.onCheckpointNeeded(index);
            }
          });
    }

    @Override
    public void onFailure(Throwable cause) {
      host.loop.fail(cause);
    }
  }

  /** Returns whether the node keeps the data of a replica that no longer follows its group. */
  public boolean hasRetainedCopies() {
    return !host.retainedCopies.isEmpty();
  }
}
