package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.protocol.transport.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The links to all nodes and the routes to all partitions.
 *
 * <p>A new leader notifies every connection, so failover normally takes no timeout in the client.
 * In case that notification is missed, the replicas of a partition are polled while its leader is
 * unknown or silent. Suspecting a healthy node therefore costs only a few metadata requests.
 */
final class Router implements NodeLink.Listener, ClientLoop.Activity {
  private static final int POLL_INTERVAL_TICKS = 2;
  private static final int PLACEMENT_CHECK_INTERVAL_TICKS = 20;

  /** Lets the answer to the recovery that has undone a split reach its client. */
  private static final Duration ABORT_DELAY = Duration.ofSeconds(2);

  /** Receives what nodes send outside of any route. */
  interface NodeObserver {
    void onNotification(Response notification);

    default void onLinkReady(NodeLink link) {}

    /**
     * A split has moved the keys from {@code child}'s first hash on. No answer that {@code parent}
     * has given so far follows the cutover, and both routes are reset afterwards.
     */
    default void onSplit(Route parent, Route child) {}

    /** Returns whether the observer waits for notifications from any node. */
    default boolean needsAllLinks() {
      return false;
    }
  }

  private final ClientLoop loop;
  private final ClientSettings settings;
  private final Network network;
  private final Map<Integer, NodeLink> linksByNodeId = new LinkedHashMap<>();
  private final Map<Integer, Route> routesByPartition = new LinkedHashMap<>();
  private final List<NodeObserver> observers = new CopyOnWriteArrayList<>();

  /** Those of every node seen so far, because nodes differ during a deployment. Thread-safe. */
  private final Set<String> keyTypes = ConcurrentHashMap.newKeySet();

  /**
   * Their nodes have had other founding partitions, since the last node that had the right ones.
   */
  private final Set<NodeLink> refoundedLinks = new LinkedHashSet<>();

  private final PlacementReports placementReports = new PlacementReports();
  private final InputReporter inputReporter;
  private final CompletableFuture<Void> undoneSplit = new CompletableFuture<>();
  private volatile Placement placement;
  private long tickCount;

  /** The newest placement version that a node has announced, and that node. */
  private long announcedVersion;

  private @Nullable NodeLink announcingLink;

  Router(ClientLoop loop, Network network, ClientSettings settings, Response.Metadata metadata) {
    this.loop = loop;
    this.settings = settings;
    this.network = network;
    placement = metadata.placement();
    keyTypes.addAll(metadata.keyTypes());

    updateRoutes();
    inputReporter =
        new InputReporter(loop, routesByPartition, this::getPlacement, this::getReadyLinks);
  }

  void start() {
    loop.addActivity(this);
    updateLinks();
  }

  ClientLoop getLoop() {
    return loop;
  }

  InputReporter getInputReporter() {
    return inputReporter;
  }

  /** See {@link DockslipClient#stageInputs}. Thread-safe. */
  StagedInputs stageInputs(List<Submission> submissions, LongSupplier stallNanos) {
    inputReporter.requestStart();
    return inputReporter.getStagedIndex().addInputs(this, submissions, stallNanos);
  }

  /** See {@link DockslipClient#announceInputs}. Thread-safe. */
  InputArrival announceInputs() {
    inputReporter.requestStart();
    return inputReporter.getStagedIndex().addArrival(this);
  }

  /** See {@link DockslipClient#closeAsync}. Thread-safe. */
  CompletableFuture<Void> close() {
    return loop.closeAfter(
        () -> {
          observers.clear();
          return inputReporter.close();
        });
  }

  Duration getRequestTimeout() {
    return settings.requestTimeout();
  }

  Placement getPlacement() {
    return placement;
  }

  /**
   * Returns the routes to the founding partitions in the placement's order, and then the others by
   * id.
   */
  Collection<Route> getRoutes() {
    return routesByPartition.values();
  }

  /** Returns the ids of all partitions, in the placement's order. Thread-safe. */
  List<Integer> listPartitions() {
    return placement.partitions().stream().map(Placement.Partition::id).toList();
  }

  Route getRoute(int partition) {
    return requireNonNull(routesByPartition.get(partition), "unknown partition");
  }

  List<NodeLink> getReadyLinks() {
    return linksByNodeId.values().stream().filter(NodeLink::isReady).toList();
  }

  Set<Integer> getLinkedNodeIds() {
    return new TreeSet<>(linksByNodeId.keySet());
  }

  /** See {@link DockslipClient#awaitUndoneSplit}. Thread-safe. */
  CompletableFuture<Void> awaitUndoneSplit() {
    return undoneSplit.copy();
  }

  /** Describes the health of the link to a node, for error messages. */
  String describeLink(int nodeId) {
    NodeLink link = linksByNodeId.get(nodeId);
    return link == null ? "the node is not a member" : link.describeState();
  }

  /** Sends {@code request} once, or not at all if the node is not connected. */
  void sendIfReady(int nodeId, Request request, Consumer<Response> callback) {
    NodeLink link = linksByNodeId.get(nodeId);
    if (link != null && link.isReady()) {
      link.send(request, callback);
    }
  }

  boolean isLinkReady(int nodeId) {
    NodeLink link = linksByNodeId.get(nodeId);
    return link != null && link.isReady();
  }

  void addObserver(NodeObserver observer) {
    observers.add(observer);
  }

  void removeObserver(NodeObserver observer) {
    observers.remove(observer);
  }

  /** Returns the id of the partition of {@code key}, after validating the key. Thread-safe. */
  int findPartition(String key) {
    Limits.checkKey("key", key);
    return placement.findPartition(key).id();
  }

  /**
   * Returns the id of the partition that coordinates a producer's or subscription's {@code name}.
   */
  int findNamePartition(String name) {
    Limits.checkKey("key", name);
    return placement.findFoundingPartition(name).id();
  }

  /** Throws {@link IllegalArgumentException} if there is no {@code partition}. Thread-safe. */
  void checkPartition(int partition) {
    if (getPlacement().findPartitionById(partition) == null) {
      throw new IllegalArgumentException("the cluster has no partition " + partition);
    }
  }

  /** Throws {@link IllegalArgumentException} if no node has {@code keyType}. Thread-safe. */
  void checkKeyType(String keyType) {
    if (!keyTypes.contains(keyType)) {
      throw new IllegalArgumentException(
          "unknown key type '" + keyType + "'; the application has " + new TreeSet<>(keyTypes));
    }
  }

  /** Sends {@code request} until it is answered or the request timeout passes. Thread-safe. */
  <R extends Response> CompletableFuture<R> call(
      Request.ToPartition request, Class<R> responseType) {
    return call(request, responseType, settings.requestTimeout());
  }

  <R extends Response> CompletableFuture<R> call(
      Request.ToPartition request, Class<R> responseType, Duration timeout) {
    return startCall(request, responseType, timeout, /* maxWait= */ Duration.ZERO);
  }

  /** Like {@link #call}, for a request that waits up to {@code maxWait} for emits. */
  <R extends Response> CompletableFuture<R> pollEmits(
      Request.ToPartition request, Class<R> responseType, Duration maxWait) {
    return startCall(request, responseType, settings.requestTimeout().plus(maxWait), maxWait);
  }

  private <R extends Response> CompletableFuture<R> startCall(
      Request.ToPartition request, Class<R> responseType, Duration timeout, Duration maxWait) {
    Requests.checkEncodable(request);
    return loop.startOperation(
        result ->
            new PartitionCall<>(
                    this, request, responseType, result::complete, result::completeExceptionally)
                .start(timeout),
        maxWait);
  }

  @Override
  public @Nullable String findMismatch(NodeLink link, Response.Metadata metadata) {
    UUID clusterId = metadata.placement().clusterId();
    if (!clusterId.equals(placement.clusterId())) {
      return "belongs to cluster " + clusterId + " instead of " + placement.clusterId();
    }
    int partitionCount = metadata.placement().listFoundingPartitions().size();
    int expectedCount = placement.listFoundingPartitions().size();
    if (partitionCount != expectedCount) {
      String mismatch =
          "has %d partitions instead of %d, so the cluster was founded again; connect a new client"
              .formatted(partitionCount, expectedCount);
      refoundedLinks.add(link);
      if (refoundedLinks.containsAll(linksByNodeId.values())) {
        loop.abort("every node " + mismatch);
      }
      return mismatch;
    }
    refoundedLinks.clear();
    if (metadata.placement().timelineId() > placement.timelineId()) {
      for (Placement.Partition own : placement.partitions()) {
        Placement.Partition offered = metadata.placement().findPartitionById(own.id());
        if (offered == null || offered.firstHash() != own.firstHash()) {
          String mismatch =
              "lacks partition %d, whose split a restore or a recovery has undone; connect a new client"
                  .formatted(own.id());
          long timelineId = metadata.placement().timelineId();
          loop.schedule(ABORT_DELAY.toNanos(), () -> abortUnlessFollowing(timelineId, mismatch));
          return mismatch;
        }
      }
    }
    return link.equals(linksByNodeId.get(metadata.nodeId()))
        ? null
        : "is node " + metadata.nodeId() + ", whose address in the placement differs";
  }

  @Override
  public void onMetadata(NodeLink link, Response.Metadata metadata, boolean handshake) {
    keyTypes.addAll(metadata.keyTypes());
    if (metadata.placement().version() > placement.version()) {
      adoptPlacement(metadata.placement());
    } else if (metadata.placement().version() == placement.version()) {
      metadata.placement().members().forEach(this::tryReportedAddress);
    }
    // A node knows of the splits of its own leaders before any version has them.
    if (metadata.placement().timelineId() == placement.timelineId()
        && metadata.placement().partitions().stream()
            .anyMatch(partition -> !routesByPartition.containsKey(partition.id()))) {
      adoptPlacement(placement.mergeSplitsOf(metadata.placement()));
    }
    if (link.isReady()) {
      placementReports.addReport(link, metadata, placement);
    }
    // updateLinks has stopped the link if its own metadata removes the node or changes its address.
    if (handshake && link.isReady()) {
      observers.forEach(observer -> observer.onLinkReady(link));
    }
    for (Response.Leader leader : metadata.leaders()) {
      Route route = routesByPartition.get(leader.partition());
      if (route != null) {
        route.updateLeader(leader);
      }
    }
    getRoutes().forEach(Route::updateLink);
  }

  @Override
  public void onNotification(NodeLink link, Response notification) {
    if (notification instanceof Response.Leader leader) {
      // The child of a split has a leader before it has keys.
      Route route = routesByPartition.get(leader.partition());
      if (route != null) {
        route.handleNotification(link, leader);
      }
    } else if (notification instanceof Response.InputQuery query) {
      inputReporter.handleQuery(link, query);
    } else if (notification instanceof Response.PlacementChanged change) {
      if (change.version() > announcedVersion) {
        announcedVersion = change.version();
        announcingLink = link;
      }
    } else {
      observers.forEach(observer -> observer.onNotification(notification));
    }
  }

  @Override
  public void onDisconnect(NodeLink link) {
    placementReports.removeLink(link);
    getRoutes().forEach(Route::updateLink);
  }

  @Override
  public void onTick(long nowNanos) {
    if (++tickCount % POLL_INTERVAL_TICKS == 0) {
      getRoutes().forEach(Route::pollReplicas);
      pollPlacement();
      inputReporter.onTick();
      if (observers.stream().anyMatch(NodeObserver::needsAllLinks)) {
        linksByNodeId.values().forEach(NodeLink::markInUse);
      }
    }
    if (tickCount % PLACEMENT_CHECK_INTERVAL_TICKS == 0) {
      replaceObsoletePlacement();
    }
  }

  @Override
  public boolean isTransport() {
    return true;
  }

  @Override
  public void onClientClose(DockslipException cause) {
    loop.removeActivity(this);
  }

  /**
   * Until the control group has recorded a cutover, only the nodes of its leaders list the child.
   * So a split is undone only if no node has shown it in {@code timelineId}.
   */
  private void abortUnlessFollowing(long timelineId, String mismatch) {
    if (placement.timelineId() < timelineId && undoneSplit.complete(null)) {
      loop.abort("the cluster " + mismatch);
    }
  }

  private void adoptPlacement(Placement newPlacement) {
    placement = newPlacement.mergeSplitsOf(placement);
    placementReports.clearReports();
    updateLinks();
    getReadyLinks().forEach(link -> link.recordFormatVersion(placement.formatVersion()));
    Set<Route> changedRoutes = new LinkedHashSet<>();
    for (Route child : updateRoutes()) {
      Route parent =
          getRoute(requireNonNull(placement.getGroup(child.getPartition()).origin()).parentId());
      parent.recordSplit();
      inputReporter.onSplit(parent, child);
      observers.forEach(observer -> observer.onSplit(parent, child));
      Collections.addAll(changedRoutes, parent, child);
    }
    changedRoutes.forEach(Route::reset);
  }

  /**
   * Makes the routes follow the placement, and returns the new ones. A parent precedes its child.
   */
  private List<Route> updateRoutes() {
    List<Placement.Partition> partitions = new ArrayList<>(placement.partitions());
    partitions.sort(
        Comparator.comparingInt(partition -> partition.origin() == null ? 0 : partition.id()));
    List<Route> addedRoutes = new ArrayList<>();
    for (Placement.Partition partition : partitions) {
      Route route = routesByPartition.remove(partition.id());
      if (route == null) {
        route = new Route(partition, linksByNodeId);
        addedRoutes.add(route);
      }
      route.setPartition(partition);
      routesByPartition.put(partition.id(), route);
    }
    return addedRoutes;
  }

  private void replaceObsoletePlacement() {
    Placement replacement = placementReports.findReplacement(getReadyLinks());
    if (replacement != null) {
      announcedVersion = 0;
      adoptPlacement(replacement);
      getRoutes().forEach(Route::updateLink);
    }
  }

  /** Nodes report their own settings, which differ while a change of address is rolled out. */
  private void tryReportedAddress(Placement.Member member) {
    NodeLink link = linksByNodeId.get(member.id());
    if (link != null && link.hasFailed() && !link.getAddress().equals(member.clientAddress())) {
      link.stop();
      startLink(member);
    }
  }

  /** Keeps one link to the current address of each member. */
  private void updateLinks() {
    for (int nodeId : getLinkedNodeIds()) {
      Placement.Member member = placement.findMember(nodeId);
      NodeLink link = requireNonNull(linksByNodeId.get(nodeId));
      if (member == null
          || member.state() == Placement.MemberState.REMOVED
          || !link.getAddress().equals(member.clientAddress())) {
        link.stop();
        linksByNodeId.remove(nodeId);
      }
    }
    for (Placement.Member member : placement.members()) {
      if (member.state() != Placement.MemberState.REMOVED
          && !linksByNodeId.containsKey(member.id())) {
        startLink(member);
      }
    }
  }

  private void startLink(Placement.Member member) {
    NodeLink link = new NodeLink(loop, network, member.clientAddress(), settings, this);
    linksByNodeId.put(member.id(), link);
    link.start();
  }

  /** Every node announces a new placement, but one of them is asked for it. */
  private void pollPlacement() {
    if (announcedVersion > placement.version()) {
      if (announcingLink != null && announcingLink.isResponsive()) {
        announcingLink.requestMetadata();
      } else {
        getReadyLinks().forEach(NodeLink::requestMetadata);
      }
    }
  }
}
