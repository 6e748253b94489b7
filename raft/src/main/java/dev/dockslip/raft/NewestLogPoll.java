package dev.dockslip.raft;

import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  private final RaftContext context;
  private final Map<Integer, RecoveryResponse> responses = new HashMap<>();
  private long elapsedNanos;

  NewestLogPoll(RaftContext context) {
    this.context = context;
  }

  /** Polls all voters again, because an operator may replace a log that was reported. */
  void tick() {
    elapsedNanos = context.isFirstElection() ? elapsedNanos + Timeouts.TICK : 0;
    if (context.isFirstElection() && context.getRole().getLeaderId() == 0) {
      for (int voterId : listPolledIds()) {
        context.transport.send(voterId, new RecoveryRequest(context.getTerm(), NO_NONCE));
      }
    }
  }

  void handleResponse(int senderId, RecoveryResponse response) {
    responses.put(senderId, response);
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
    return Stream.concat(
            context.log.getMembership().getMembers().stream(), context.replicaIds.stream())
        .filter(id -> id != context.nodeId && !context.getHardState().lostIds().contains(id))
        .distinct()
        .toList();
  }
}
