package dev.dockslip.engine.replication;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.replication.PeerMessage.Hello;
import dev.dockslip.engine.replication.PeerMessage.PlacementUpdate;
import dev.dockslip.protocol.FormatVersions;
import dev.dockslip.protocol.MalformedDataException;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.PlacementFormat;
import dev.dockslip.protocol.transport.Connection;
import dev.dockslip.storage.log.LogStore;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the partitions and peer links of one node share. */
final class HostContext {
  final int nodeId;
  final int maxFormatVersion;

  final ReplicationHost.Environment environment;
  final HostListener listener;
  final LogStore logStore;
  final HostLoop loop;
  final PeerConnections connections;
  final ProposalBatcher proposals;
  final RoundScheduler rounds;
  final NodeMetadata metadata;
  final BootHistory bootHistory;
  final AddressProbe addressProbe;
  final ExtendedLeaseMarker extendedLeaseMarker;
  final QueueingLimit queueingLimit = new QueueingLimit();
  final PeerLiveness peerLiveness = new PeerLiveness(this::onPeerDown);
  final ClockEstimator clockEstimator = new ClockEstimator();
  final SurvivorClock survivorClock;
  final SlowNodeDetector slowNodeDetector;
  final DiskMonitor diskMonitor;
  final ReadMonitor logReadMonitor;
  final ReadMonitor stateReadMonitor;
  final HandoverPacer handoverPacer = new HandoverPacer();
  final Map<Integer, PartitionReplica> replicas = new LinkedHashMap<>();
  final Map<Integer, RetainedCopy> retainedCopies = new LinkedHashMap<>();
  final Map<Integer, OutboundLink> outboundLinks = new LinkedHashMap<>();

  /** What members have reported of themselves while no controller could commit it, by id. */
  final Map<Integer, Placement.Member> reportedMembers = new HashMap<>();

  private final ArrayDeque<PartitionReplica> changedReplicas = new ArrayDeque<>();
  private final ArrayDeque<OutboundLink> changedLinks = new ArrayDeque<>();
  private final Map<Integer, PeerDelay> peerDelays = new HashMap<>();

  /** The members of earlier timelines by id. A restored one may lack a node that has a link. */
  private final Map<Integer, Placement.Member> formerMembers = new HashMap<>();

  private final Placement configuredPlacement;
  private final Consumer<Placement> placementChangeHandler;
  private final Runnable foundingHandler;
  private Set<Integer> replicationPeerIds = new TreeSet<>();
  private Set<Integer> removedIds = Set.of();
  private boolean isFlushScheduled;

  /** The log position that must be durable before a link is used. */
  long requiredPosition;

  /** The newest placement that this node has seen. */
  Placement placement;

  /** The groups of {@link #placement} that have a replica on this node. */
  List<Placement.Partition> localGroups = List.of();

  /** Set while this founder waits for the others. Meanwhile {@link #placement} has version 0. */
  @Nullable FoundingQuorum foundingQuorum;

  boolean isStarted;
  boolean isHandingOver;
  boolean isDiskSpaceLow;
  boolean isCertificateExpired;

  /** When the node noticed that, while {@link #isCertificateExpired}. */
  long certificateExpiryNanos;

  /** While set, the node receives no snapshot. */
  boolean isDiskReserveExhausted;

  /**
   * Creates a context that passes the previous placement to {@code placementChangeHandler}, and
   * runs {@code foundingHandler} when a {@link FoundingQuorum} is reached.
   */
  HostContext(
      int nodeId,
      Placement configuredPlacement,
      int maxFormatVersion,
      ReplicationHost.Environment environment,
      HostListener listener,
      PeerConnections.Acceptor acceptor,
      Consumer<Placement> placementChangeHandler,
      Runnable foundingHandler) {
    this.foundingHandler = foundingHandler;
    this.nodeId = nodeId;
    this.maxFormatVersion = maxFormatVersion;
    this.configuredPlacement = configuredPlacement;
    this.placementChangeHandler = placementChangeHandler;
    this.environment = environment;
    this.listener = listener;
    this.logStore = environment.logStore();
    this.loop = new HostLoop(environment, this::closeConnections);
    this.connections = new PeerConnections(loop, environment.network(), acceptor);
    this.proposals = new ProposalBatcher(loop);
    this.rounds = new RoundScheduler(loop, proposals);
    this.metadata = new NodeMetadata(logStore);
    this.survivorClock = new SurvivorClock(loop::getNanoTime, environment.wallClockNanos());
    this.slowNodeDetector = new SlowNodeDetector(this);
    this.diskMonitor = new DiskMonitor(logStore);
    this.logReadMonitor = new ReadMonitor(logStore.getReadTracker());
    this.stateReadMonitor = new ReadMonitor(environment.stateStore().getReadTracker());
    long startPosition = logStore.getWrittenPosition();
    metadata.claimStore(configuredPlacement.clusterId(), nodeId);
    if (maxFormatVersion == FormatVersions.MIN) {
      metadata.markStoreFromFormat4();
    }
    extendedLeaseMarker = new ExtendedLeaseMarker(logStore, metadata);
    Placement stored = metadata.getPlacement(maxFormatVersion);
    if (stored != null
        && logStore.getCondition() == LogStore.Condition.INTACT
        && FoundingQuorum.isUnused(nodeId, stored, metadata)) {
      foundingQuorum = new FoundingQuorum(nodeId, stored);
    }
    this.placement =
        stored == null || foundingQuorum != null
            ? Placement.createEmpty(configuredPlacement.clusterId(), List.of())
            : stored;
    addressProbe =
        new AddressProbe(
            this, requireNonNull(configuredPlacement.findMember(nodeId)).peerAddress());
    this.bootHistory =
        new BootHistory(
            metadata,
            environment.random().nextLong(),
            startPosition,
            TimeUnit.NANOSECONDS.toMillis(environment.wallClockNanos().getAsLong()));
  }

  /**
   * Offers the placement that a peer has sent on {@code connection}. One whose format is too new
   * stops the node, and one with other founders ends the connection. Neither is stored.
   */
  void handlePlacementUpdate(Connection connection, PlacementUpdate update) {
    Placement offered =
        PlacementFormat.decodePlacement(update.encodedPlacement(), maxFormatVersion);
    if (FoundingQuorum.areFoundedSeparately(placement, offered)) {
      String error = FoundingQuorum.describeConflict(nodeId, placement, offered);
      if (offered.findMember(nodeId) != null) {
        // The other cluster's clients would get this node's answers.
        throw new IllegalStateException(error);
      }
      connection.send(PeerMessage.encodeFrame(new PlacementUpdate(placement)));
      throw new MalformedDataException(error);
    }
    if (offered.timelineId() < placement.timelineId()) {
      connection.send(PeerMessage.encodeFrame(new PlacementUpdate(placement)));
    }
    offerPlacement(offered);
  }

  /** Adopts and stores {@code offered} unless it is outdated. */
  void offerPlacement(Placement offered) {
    if (!offered.clusterId().equals(placement.clusterId())) {
      throw new MalformedDataException(
          "placement is of cluster %s, expected %s"
              .formatted(offered.clusterId(), placement.clusterId()));
    }
    if (foundingQuorum != null && offered.version() > 0) {
      FoundingQuorum.checkSettings(nodeId, foundingQuorum.proposal, offered);
      adoptProposal(foundingQuorum);
    }
    if (isSuccessor(offered)) {
      NodeIdFence.checkPlacement(nodeId, configuredPlacement, placement, offered);
      Placement previous = placement;
      if (offered.timelineId() != previous.timelineId()) {
        CopyLineages.saveLineages(this);
        previous.members().forEach(member -> formerMembers.put(member.id(), member));
      }
      placement = PlacementMerger.mergePlacements(previous, offered);
      metadata.putPlacement(placement);
      reportedMembers
          .keySet()
          .removeIf(id -> !Objects.equals(previous.findMember(id), placement.findMember(id)));
      placementChangeHandler.accept(previous);
      scheduleFlush();
    }
  }

  private boolean isSuccessor(Placement offered) {
    if (offered.timelineId() == placement.timelineId()) {
      // Each founder has its own version 1.
      return offered.version() > placement.version()
          || (offered.version() == placement.version()
              && offered.version() > 1
              && !offered.equals(placement));
    }
    if (Placement.getRecoveryId(offered.timelineId())
        == Placement.getRecoveryId(placement.timelineId())) {
      // Their logs have the same terms, so Raft could not tell them apart.
      throw new IllegalStateException(
          "node %d is in timeline %016x and a peer in timeline %016x, which two recoveries or restores started in the same second; its data is unchanged. Start the nodes of one timeline with empty data directories"
              .formatted(nodeId, placement.timelineId(), offered.timelineId()));
    }
    return offered.timelineId() > placement.timelineId();
  }

  /** Takes the founding placement of a node that does not use it yet either. */
  void handleProposal(int senderId, PlacementUpdate update) {
    if (foundingQuorum != null
        && foundingQuorum.addProposal(
            senderId,
            PlacementFormat.decodePlacement(update.encodedPlacement(), maxFormatVersion))) {
      adoptProposal(foundingQuorum);
    }
  }

  private void adoptProposal(FoundingQuorum quorum) {
    foundingQuorum = null;
    placement = quorum.proposal;
    foundingHandler.run();
    scheduleFlush();
  }

  /** Derives the local groups and their peers from the placement, and returns the former peers. */
  Set<Integer> updateReplicationPeers() {
    Set<Integer> formerPeerIds = replicationPeerIds;
    removedIds =
        placement.members().stream()
            .filter(member -> member.state() == Placement.MemberState.REMOVED)
            .map(Placement.Member::id)
            .collect(Collectors.toSet());
    replicationPeerIds = new TreeSet<>();
    localGroups = placement.listGroups(nodeId);
    localGroups.forEach(group -> replicationPeerIds.addAll(group.replicas()));
    replicationPeerIds.remove(nodeId);
    replicationPeerIds.forEach(this::getOutboundLink);
    outboundLinks.values().forEach(OutboundLink::onPlacementChanged);
    formerPeerIds.removeAll(replicationPeerIds);
    return formerPeerIds;
  }

  /** Returns whether the placement has a group with replicas on this node and on {@code peerId}. */
  boolean isReplicationPeer(int peerId) {
    return replicationPeerIds.contains(peerId);
  }

  Set<Integer> getReplicationPeerIds() {
    return replicationPeerIds;
  }

  /** A change of leader would restart the copy to the child. */
  boolean isSplitting(int partition) {
    return placement.listChildren(partition).stream().anyMatch(Placement.Partition::isPending);
  }

  /** One blocked read can hold the threads and locks that every partition needs. */
  boolean hasStalledRead() {
    return logReadMonitor.isStalled() || stateReadMonitor.isStalled();
  }

  /** Returns null unless the link to {@code peerId} is established. */
  @Nullable LinkMeter findLinkMeter(int peerId) {
    OutboundLink link = outboundLinks.get(peerId);
    return link == null ? null : link.findMeter();
  }

  /** Returns whether {@code peerId} was removed, so that nothing that it sends takes effect. */
  boolean isRemoved(int peerId) {
    return removedIds.contains(peerId);
  }

  /** Returns whether this node is {@code memberId}, or its link to that node is established. */
  boolean isConnected(int memberId) {
    OutboundLink link = outboundLinks.get(memberId);
    return memberId == nodeId || (link != null && link.isEstablished());
  }

  /** Returns a member's address. One in this node's configuration overrides the placement's. */
  String getPeerAddress(int peerId) {
    Placement.Member member = placement.findMember(peerId);
    return requireNonNull(member != null ? member : formerMembers.get(peerId))
        .withAddressesOf(reportedMembers.get(peerId))
        .withAddressesOf(configuredPlacement.findMember(peerId))
        .peerAddress();
  }

  /** Returns the link to a member. It connects when it is first needed. */
  PeerDelay getPeerDelay(int peerId) {
    return peerDelays.computeIfAbsent(peerId, _ -> new PeerDelay());
  }

  OutboundLink getOutboundLink(int peerId) {
    OutboundLink link = outboundLinks.get(peerId);
    if (link == null) {
      link = new OutboundLink(this, peerId);
      outboundLinks.put(peerId, link);
    }
    return link;
  }

  /**
   * Returns the replica that a message from {@code senderId} addresses, or null if the two nodes do
   * not share {@code partition}. That happens while one of them has an outdated placement.
   */
  @Nullable PartitionReplica findSharedReplica(int partition, int senderId) {
    PartitionReplica replica = replicas.get(partition);
    return replica != null && replica.isReplicatedOn(senderId) ? replica : null;
  }

  List<PartitionReplica> getSharedReplicas(int peerId) {
    return replicas.values().stream().filter(replica -> replica.isReplicatedOn(peerId)).toList();
  }

  Hello createHello(int peerId) {
    return new Hello(
        placement.formatVersion(),
        placement.clusterId(),
        nodeId,
        peerId,
        bootHistory.getCurrentBoot().bootId(),
        placement.version());
  }

  /** Returns an executor for blocking work. An exception of a task stops the node. */
  Executor createSerialExecutor() {
    return new SerialExecutor(
        environment.backgroundExecutor(), cause -> loop.execute(() -> loop.fail(cause)));
  }

  void scheduleFlush(PartitionReplica replica) {
    changedReplicas.addLast(replica);
    scheduleFlush();
  }

  void scheduleFlush(OutboundLink link) {
    changedLinks.addLast(link);
    scheduleFlush();
  }

  /**
   * Flushes after the tasks that are already queued on the loop. They share one frame per peer and
   * one fsync, so batches grow with the load and an idle node adds no delay.
   */
  void scheduleFlush() {
    if (!isFlushScheduled) {
      isFlushScheduled = true;
      loop.execute(this::flush);
    }
  }

  private void flush() {
    for (int count = changedReplicas.size(); count > 0 && !loop.isStopped(); count--) {
      changedReplicas.removeFirst().flush();
    }
    while (!changedLinks.isEmpty()) {
      changedLinks.removeFirst().flush();
    }
    isFlushScheduled = false;
    if (!changedReplicas.isEmpty()) {
      scheduleFlush();
    }
    if (!loop.isStopped()) {
      logStore.flush();
    }
  }

  private void onPeerDown(int peerId) {
    // Later, because a connection can close while a replica sends.
    loop.execute(() -> getSharedReplicas(peerId).forEach(replica -> replica.onPeerDown(peerId)));
  }

  private void closeConnections() {
    connections.closeAll();
  }
}
