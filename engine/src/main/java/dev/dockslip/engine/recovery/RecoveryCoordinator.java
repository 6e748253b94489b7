package dev.dockslip.engine.recovery;

import dev.dockslip.engine.NodeEnvironment;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.engine.replication.SurvivorClock;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.Message;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers {@link Request.Recover} on any node, and the polls of other nodes.
 *
 * <p>A recovery takes effect through one placement, which starts a new timeline and spreads like
 * any other. There is no further state, so an interrupted recovery is either complete or is planned
 * again. Every method is called on the event loop.
 */
public final class RecoveryCoordinator {
  private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryCoordinator.class);
  private static final long QUERY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A member is silent after this many queries. They outlast the timeout of a dead connection. */
  private static final int MAX_QUERY_COUNT = 15;

  private static final int MAX_POLL_COUNT = 8;

  /** A lock outlasts the poll that took it, unless that has started a timeline. */
  private static final long LOCK_NANOS = (MAX_QUERY_COUNT + 5) * QUERY_INTERVAL_NANOS;

  /** Keeps two nodes from applying plans at once, which could give both the same recovery id. */
  private record Lock(int nodeId, long timelineId, long nanoTime) {}

  private final ReplicationHost replication;
  private final NodeEnvironment environment;
  private final List<Poll> polls = new ArrayList<>();
  private @Nullable Lock lock;

  /** The last timeline that this node has started. Its placement takes effect in a later task. */
  private long startedTimelineId;

  public RecoveryCoordinator(ReplicationHost replication, NodeEnvironment environment) {
    this.replication = replication;
    this.environment = environment;
  }

  /** Polls the members, and then passes the plan or a refusal to {@code responder}. */
  public void handleRequest(Request.Recover request, Consumer<Response> responder) {
    if (polls.size() >= MAX_POLL_COUNT) {
      responder.accept(
          new Response.Failure(
              ErrorCode.OVERLOADED, "the node is planning " + MAX_POLL_COUNT + " recoveries"));
      return;
    }
    Poll poll = new Poll(request, responder);
    polls.add(poll);
    poll.start();
  }

  public Response skipArchiveCheck() {
    LOGGER.warn("An operator lets the replicas start without the unreachable archive");
    replication.skipArchiveCheck();
    return new Response.Done();
  }

  public void handleMessage(int senderId, RecoveryMessage message) {
    switch (message) {
      case RecoveryMessage.Query query when query.isApplying() && !acquireLock(senderId) ->
          sendMessage(senderId, new RecoveryMessage.Conflict(query.timestamp()));
      case RecoveryMessage.Conflict conflict -> polls.forEach(poll -> poll.addConflict(conflict));
      case RecoveryMessage.Query query -> {
        RecoveryMessage.NodeState state = replication.answerQuery(query);
        if (state != null) {
          List<RecoveryMessage.CopyLineage> lineages = replication.listCopyLineages();
          sendMessage(
              senderId,
              lineages.isEmpty() ? state : new RecoveryMessage.DivergedState(state, lineages));
        }
      }
      case RecoveryMessage.NodeState state ->
          polls.forEach(poll -> poll.addState(senderId, state, List.of()));
      case RecoveryMessage.DivergedState diverged ->
          polls.forEach(poll -> poll.addState(senderId, diverged.state(), diverged.lineages()));
      case RecoveryMessage.ClockConfirmation confirmation -> replication.confirmClock(confirmation);
    }
  }

  private boolean acquireLock(int nodeId) {
    long timelineId = replication.getPlacement().timelineId();
    if (lock != null
        && lock.nodeId() != nodeId
        && lock.timelineId() == timelineId
        && getNanoTime() - lock.nanoTime() < LOCK_NANOS) {
      return false;
    }
    lock = new Lock(nodeId, timelineId, getNanoTime());
    return true;
  }

  private void sendMessage(int nodeId, Message message) {
    replication.sendToNode(nodeId, FrameCodec.encode(new Frame(Frame.NOTIFICATION_ID, message)));
  }

  private long getNanoTime() {
    return environment.eventLoop().getNanoTime();
  }

  private List<Integer> listMemberIds() {
    return replication.getPlacement().members().stream()
        .filter(member -> member.state() != Placement.MemberState.REMOVED)
        .map(Placement.Member::id)
        .toList();
  }

  /** One request's poll. It follows the placement, since a member may know of further ones. */
  private final class Poll {
    private final Request.Recover request;
    private final Consumer<Response> responder;
    private final long startNanos = getNanoTime();
    private final Map<Integer, RecoveryMessage.NodeState> states = new TreeMap<>();
    private final Map<Integer, List<RecoveryMessage.CopyLineage>> lineagesByNodeId =
        new TreeMap<>();
    private final Map<Integer, Long> clockErrorsMillis = new TreeMap<>();
    private final Set<Long> queryTimestamps = new HashSet<>();
    private int queryCount;
    private boolean hasConflict;

    Poll(Request.Recover request, Consumer<Response> responder) {
      this.request = request;
      this.responder = responder;
    }

    /** The archive is read first, so that a replica which keeps up has all that it had then. */
    void start() {
      Placement placement = replication.getPlacement();
      var _ =
          ArchiveState.readState(environment.archive(), placement, environment.eventLoop())
              .thenAccept(
                  archive ->
                      environment
                          .eventLoop()
                          .execute(() -> queryMembers(archive, placement.timelineId())));
    }

    private void queryMembers(ArchiveState archive, long timelineId) {
      Placement placement = replication.getPlacement();
      if (placement.timelineId() != timelineId || startedTimelineId > timelineId) {
        hasConflict = false;
        queryTimestamps.clear();
        start();
        return;
      }
      if (hasConflict) {
        polls.remove(this);
        responder.accept(
            new Response.Failure(
                ErrorCode.CONFLICT,
                "another node is applying a recovery; run the command again in a few seconds"));
        return;
      }
      List<Integer> memberIds = listMemberIds();
      states.keySet().retainAll(memberIds);
      states
          .values()
          .removeIf(
              state ->
                  state.timelineId() != placement.timelineId()
                      || state.placementVersion() > placement.version());
      List<Integer> silentIds = memberIds.stream().filter(id -> !states.containsKey(id)).toList();
      if (silentIds.isEmpty() || queryCount++ == MAX_QUERY_COUNT) {
        polls.remove(this);
        responder.accept(finishPoll(placement, archive));
        return;
      }
      RecoveryMessage.Query query =
          new RecoveryMessage.Query(getNanoTime(), /* isApplying= */ request.planId() != 0);
      queryTimestamps.add(query.timestamp());
      for (int nodeId : silentIds) {
        replication.exchangePlacement(nodeId);
        sendMessage(nodeId, query);
      }
      environment
          .eventLoop()
          .schedule(QUERY_INTERVAL_NANOS, () -> queryMembers(archive, timelineId));
    }

    void addState(
        int nodeId, RecoveryMessage.NodeState state, List<RecoveryMessage.CopyLineage> lineages) {
      long now = getNanoTime();
      if (queryTimestamps.contains(state.timestamp())) {
        states.put(nodeId, state);
        lineagesByNodeId.put(nodeId, lineages);
        // The node has read its clock between the query and the response.
        long closestTime =
            Math.clamp(
                state.wallClockMillis(), getOperatorTime(state.timestamp()), getOperatorTime(now));
        clockErrorsMillis.put(nodeId, state.wallClockMillis() - closestTime);
      }
    }

    void addConflict(RecoveryMessage.Conflict conflict) {
      hasConflict |= queryTimestamps.contains(conflict.timestamp());
    }

    private Response finishPoll(Placement placement, ArchiveState archive) {
      RecoveryPlanner planner;
      try {
        planner =
            new RecoveryPlanner(
                placement, request, states, lineagesByNodeId, archive, environment.random());
      } catch (IllegalArgumentException refusal) {
        return new Response.Failure(
            ErrorCode.INVALID_REQUEST, String.valueOf(refusal.getMessage()));
      }
      List<Response.ClockError> clockErrors =
          states.keySet().stream()
              .map(
                  nodeId ->
                      new Response.ClockError(nodeId, clockErrorsMillis.getOrDefault(nodeId, 0L)))
              .filter(error -> Math.abs(error.offsetMillis()) > SurvivorClock.TOLERANCE_MILLIS)
              .toList();
      Response.RecoveryPlan plan = planner.createPlan(clockErrors);
      if (plan.applied()) {
        applyPlan(plan, planner.getNextPlacement());
        planner.listEmptyStarts().forEach(start -> sendMessage(start.getKey(), start.getValue()));
      }
      return plan;
    }

    private void applyPlan(Response.RecoveryPlan plan, Placement next) {
      states.forEach(
          (nodeId, state) -> {
            if (plan.clockErrors().stream().noneMatch(error -> error.nodeId() == nodeId)) {
              sendMessage(nodeId, new RecoveryMessage.ClockConfirmation(state.clockOffsetNanos()));
            }
          });
      if (plan.refoundsControlGroup()) {
        LOGGER.warn("An operator starts {}", plan);
        startedTimelineId = next.timelineId();
        replication.offerPlacement(next);
        environment.eventLoop().execute(() -> listMemberIds().forEach(replication::sendPlacement));
      }
    }

    private long getOperatorTime(long nanoTime) {
      return request.wallClockMillis() + TimeUnit.NANOSECONDS.toMillis(nanoTime - startNanos);
    }
  }
}
