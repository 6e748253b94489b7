package dev.dockslip.raft;

import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets only the most up-to-date log of <em>all</em> replicas win the first election with a new
 * recovery id (see {@link Terms}).
 *
 * <p>Restored logs can differ in age, so a quorum need not hold every committed entry. Two old logs
 * would otherwise elect a leader that overwrites what the third has committed.
 */
final class NewestLogPoll {
  /** A response is current if its term has the recovery id, so requests need no nonce. */
  private static final long NO_NONCE = 0;

  /** An empty replica that is silent for longer may have been stopped for its restore. */
  private static final long MAX_EMPTY_RESPONSE_AGE_NANOS = Timeouts.RECOVERY_DELAY;

  private final RaftContext context;
  private final Map<Integer, RecoveryResponse> responses = new HashMap<>();

  /** The value of {@link #elapsedNanos} at the last response of each replica without any data. */
  private final Map<Integer, Long> emptyResponseNanos = new TreeMap<>();

  /** The replicas whose polls this one has answered, so that they may have won an election. */
  private final Set<Integer> pollerIds = new HashSet<>();

  private long elapsedNanos;

  NewestLogPoll(RaftContext context) {
    this.context = context;
  }

  /** Polls all voters again, because an operator may replace a log that was reported. */
  void tick() {
    elapsedNanos = context.isFirstElection() ? elapsedNanos + Timeouts.TICK : 0;
    if (elapsedNanos == 0) {
      emptyResponseNanos.clear();
    }
    if (context.isFirstElection() && context.getRole().getLeaderId() == 0) {
      emptyResponseNanos.entrySet().stream()
          .filter(entry -> elapsedNanos - entry.getValue() > MAX_EMPTY_RESPONSE_AGE_NANOS)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(this::forgetEmptyResponse);
      for (int voterId : listPolledIds()) {
        context.transport.send(voterId, new RecoveryRequest(context.getTerm(), NO_NONCE));
      }
    }
  }

  void handleResponse(int senderId, RecoveryResponse response) {
    responses.put(senderId, response);
    if (context.isFirstElection()
        && response.recovering()
        && response.last().index() == 0
        && !pollerIds.contains(senderId)
        && !context.mayHaveAnsweredBeforeStart()) {
      emptyResponseNanos.put(senderId, elapsedNanos);
    } else {
      emptyResponseNanos.remove(senderId);
    }
  }

  /**
   * A replica that polls can vote, and campaigns only after the response. So of two candidates,
   * neither takes the other for empty. Its later loss needs a command, which chooses a new recovery
   * id.
   */
  void handleRequest(int senderId, RecoveryRequest request) {
    if (request.nonce() == NO_NONCE) {
      forgetEmptyResponse(senderId);
      pollerIds.add(senderId);
      long term = context.getTerm();
      if (context.isFirstElection() && term == Terms.getFirstTerm(Terms.getRecoveryId(term))) {
        // No election has a recovery's first term, so a vote in it only records the response.
        context.saveHardState(context.getHardState().withVote(term, context.nodeId));
      }
    }
  }

  /** Returns whether {@code nodeId} has just reported that it has no data and cannot vote. */
  boolean isEmptyReplica(int nodeId) {
    return emptyResponseNanos.containsKey(nodeId);
  }

  private void forgetEmptyResponse(int nodeId) {
    if (emptyResponseNanos.remove(nodeId) != null) {
      responses.remove(nodeId);
    }
  }

  boolean permitsCampaign() {
    return !context.isFirstElection()
        || (elapsedNanos >= Timeouts.RECOVERY_DELAY && findBlockingVoters() == null);
  }

  /** Returns the voters that keep this replica from campaigning, or null if there are none. */
  @Nullable BlockingVoters findBlockingVoters() {
    if (!context.isFirstElection()) {
      return null;
    }
    List<Integer> pendingIds = new ArrayList<>();
    List<Integer> newerIds = new ArrayList<>();
    for (int voterId : listPolledIds()) {
      RecoveryResponse response = responses.get(voterId);
      if (response == null || Terms.isBeforeRecovery(response.term(), context.getTerm())) {
        pendingIds.add(voterId);
      } else if (response.last().compareTo(context.log.getLastId()) > 0) {
        newerIds.add(voterId);
      }
    }
    if (!pendingIds.isEmpty()) {
      return new BlockingVoters(BlockingVoters.Reason.NO_RESPONSE, pendingIds);
    }
    return newerIds.isEmpty()
        ? null
        : new BlockingVoters(BlockingVoters.Reason.NEWER_LOG, newerIds);
  }

  /** A learner, or a replica that an old log does not list, may hold the newest entries. */
  private List<Integer> listPolledIds() {
    return Stream.of(
            context.log.getMembership().getMembers(),
            context.replicaIds,
            emptyResponseNanos.keySet())
        .flatMap(Collection::stream)
        .filter(id -> id != context.nodeId && !context.getHardState().lostIds().contains(id))
        .distinct()
        .toList();
  }
}
