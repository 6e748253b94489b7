package dev.dockslip.engine.recovery;

import dev.dockslip.engine.NodeEnvironment;
import dev.dockslip.engine.replication.ReplicationHost;
import dev.dockslip.engine.replication.SurvivorClock;
import dev.dockslip.protocol.Placement;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Frame;
import dev.dockslip.protocol.message.FrameCodec;
import dev.dockslip.protocol.message.RecoveryMessage;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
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

  private final ReplicationHost replication;
  private final NodeEnvironment environment;
  private final List<Poll> polls = new ArrayList<>();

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
      case RecoveryMessage.Query query -> {
        RecoveryMessage.NodeState state = replication.answerQuery(query);
        if (state != null) {
          sendMessage(senderId, state);
        }
      }
      case RecoveryMessage.NodeState state -> polls.forEach(poll -> poll.addState(senderId, state));
      case RecoveryMessage.ClockConfirmation confirmation -> replication.confirmClock(confirmation);
    }
  }

  private void sendMessage(int nodeId, RecoveryMessage message) {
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
    private final Map<Integer, Long> clockErrorsMillis = new TreeMap<>();
    private int queryCount;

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
      if (placement.timelineId() != timelineId) {
        start();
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
      for (int nodeId : silentIds) {
        replication.exchangePlacement(nodeId);
        sendMessage(nodeId, new RecoveryMessage.Query(getNanoTime()));
      }
      environment
          .eventLoop()
          .schedule(QUERY_INTERVAL_NANOS, () -> queryMembers(archive, timelineId));
    }

    void addState(int nodeId, RecoveryMessage.NodeState state) {
      long now = getNanoTime();
      if (state.timestamp() - startNanos >= 0 && now - state.timestamp() >= 0) {
        states.put(nodeId, state);
        // The node has read its clock between the query and the response.
        long closestTime =
            Math.clamp(
                state.wallClockMillis(), getOperatorTime(state.timestamp()), getOperatorTime(now));
        clockErrorsMillis.put(nodeId, state.wallClockMillis() - closestTime);
      }
    }

    private Response finishPoll(Placement placement, ArchiveState archive) {
      RecoveryPlanner planner;
      try {
        planner = new RecoveryPlanner(placement, request, states, archive, environment.random());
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
        replication.offerPlacement(next);
        environment.eventLoop().execute(() -> listMemberIds().forEach(replication::sendPlacement));
      }
    }

    private long getOperatorTime(long nanoTime) {
      return request.wallClockMillis() + TimeUnit.NANOSECONDS.toMillis(nanoTime - startNanos);
    }
  }
}
