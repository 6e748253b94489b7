package dev.dockslip.client;

import static java.util.Objects.requireNonNull;

import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The path to one partition's leader.
 *
 * <p>Every event that may leave a request unanswered (a new leader, a step-down, a lost connection)
 * becomes one signal, {@link Observer#onRouteReset}. No callback of an earlier request runs after
 * it.
 */
final class Route {
  private static final int NO_LEADER = 0;

  /** After this many polls without a leader, the known term may belong to a replaced cluster. */
  private static final int MAX_LEADERLESS_POLL_COUNT = 10;

  /** A sender on a route. */
  interface Observer {
    /** Unanswered requests were abandoned, and the route may have become connected. */
    void onRouteReset();
  }

  private final Map<Integer, NodeLink> linksByNodeId;
  private final Set<Observer> observers = new LinkedHashSet<>();
  private Placement.Partition partition;
  private long term;
  private int splitCount;
  private int leaderlessPollCount;
  private int windowInputCount = SendWindow.INITIAL_INPUT_COUNT;
  private int leaderId = NO_LEADER;
  private @Nullable NodeLink leaderLink;

  /** Whether the last answer was a redirect. A second one is not followed, so none can loop. */
  private boolean redirected;

  /**
   * The link of a node that has refused a request as the elected leader, because it still replays
   * its log. It announces when it serves. Until then, resends would only keep its event loop busy.
   */
  private @Nullable NodeLink startingLink;

  Route(Placement.Partition partition, Map<Integer, NodeLink> linksByNodeId) {
    this.partition = partition;
    this.linksByNodeId = linksByNodeId;
  }

  int getPartition() {
    return partition.id();
  }

  /** Returns the node that requests go to. Inside a response's callback, that is its sender. */
  int getLeaderId() {
    return leaderId;
  }

  void setPartition(Placement.Partition newPartition) {
    partition = newPartition;
  }

  long getFirstHash() {
    return partition.firstHash();
  }

  /** Returns how many splits of the partition the client has followed. */
  int getSplitCount() {
    return splitCount;
  }

  void recordSplit() {
    splitCount++;
  }

  /** Returns the latest {@link SendWindow} of any producer, with which a new one starts. */
  int getWindowInputCount() {
    return windowInputCount;
  }

  void setWindowInputCount(int inputCount) {
    windowInputCount = inputCount;
  }

  boolean isConnected() {
    return leaderLink != null;
  }

  boolean isConnectedBy(NodeLink link) {
    return link.equals(leaderLink);
  }

  /** Returns false if the connections to at least half of the replicas have failed. */
  boolean mayReachMajority() {
    List<NodeLink> links = getReplicaLinks();
    return 2 * links.stream().filter(link -> !link.hasFailed()).count() > links.size();
  }

  void addObserver(Observer observer) {
    observers.add(observer);
  }

  void removeObserver(Observer observer) {
    observers.remove(observer);
  }

  /** Sends on a connected route. A reset follows a {@code NOT_LEADER} answer. */
  void send(Request.ToPartition request, Consumer<Response> callback) {
    send(request, /* mayWait= */ false, callback);
  }

  /** See {@link NodeLink#send(Request, boolean, Consumer)}. */
  void send(Request.ToPartition request, boolean mayWait, Consumer<Response> callback) {
    requireNonNull(leaderLink, "route is not connected")
        .send(
            request,
            mayWait,
            response -> {
              callback.accept(response);
              if (response instanceof Response.Failure failure
                  && failure.code() == ErrorCode.NOT_LEADER) {
                boolean isStarting = failure.leaderId() == leaderId;
                startingLink = isStarting ? leaderLink : startingLink;
                leaderId = redirected || isStarting ? NO_LEADER : failure.leaderId();
                redirected = true;
                reset();
              } else {
                redirected = false;
              }
            });
  }

  /** Takes in a node's view of the leader, unless it is outdated. */
  void updateLeader(Response.Leader leader) {
    adoptLeader(leader);
    updateLink();
  }

  /** Takes in that the node of {@code source} has started or stopped leading. */
  void handleNotification(NodeLink source, Response.Leader leader) {
    startingLink = null;
    if (source.equals(leaderLink)) {
      leaderId = NO_LEADER;
      adoptLeader(leader);
      reset();
    } else {
      updateLeader(leader);
    }
  }

  /** Resets the route if the leader's link has changed, connected or disconnected. */
  void updateLink() {
    if (startingLink != null && !startingLink.isReady()) {
      startingLink = null;
    }
    if (!Objects.equals(findLeaderLink(), leaderLink)) {
      reset();
    }
  }

  /**
   * If the route is in use, monitors its replicas, and asks who leads unless the leader responds.
   */
  void pollReplicas() {
    if (observers.isEmpty()) {
      return;
    }
    leaderlessPollCount = leaderLink == null ? leaderlessPollCount + 1 : 0;
    if (leaderlessPollCount == MAX_LEADERLESS_POLL_COUNT) {
      leaderlessPollCount = 0;
      term = 0;
      startingLink = null;
    }
    List<NodeLink> links = getReplicaLinks();
    links.forEach(NodeLink::markInUse);
    if (leaderLink == null || !leaderLink.isResponsive()) {
      links.forEach(NodeLink::requestMetadata);
    }
  }

  /** Describes the leader and the replicas' links, for error messages. */
  String describeState() {
    return (leaderId == NO_LEADER
            ? "no leader is known"
            : "the last known leader is node " + leaderId)
        + getReplicaLinks().stream()
            .map(NodeLink::describeState)
            .collect(Collectors.joining("; ", " (", ")"));
  }

  private void adoptLeader(Response.Leader leader) {
    NodeLink link = linksByNodeId.get(leader.leaderId());
    if (link != null && !link.equals(startingLink) && leader.term() >= term) {
      if (leader.term() > term) {
        link.connectNow();
      }
      term = leader.term();
      leaderId = leader.leaderId();
    }
  }

  /** Abandons the unanswered requests, and has their senders repeat them. */
  void reset() {
    if (leaderLink != null) {
      leaderLink.abandonRequests(partition.id());
    }
    leaderLink = findLeaderLink();
    List.copyOf(observers).forEach(Observer::onRouteReset);
  }

  private @Nullable NodeLink findLeaderLink() {
    NodeLink link = linksByNodeId.get(leaderId);
    return link != null && link.isReady() ? link : null;
  }

  private List<NodeLink> getReplicaLinks() {
    // A child may be from an older placement than the members.
    return partition.replicas().stream().map(linksByNodeId::get).filter(Objects::nonNull).toList();
  }
}
