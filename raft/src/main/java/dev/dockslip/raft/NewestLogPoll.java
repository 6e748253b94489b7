package dev.dockslip.raft;

import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Lets only the most up-to-date log of <em>all</em> voters win the first election with a new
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

  NewestLogPoll(RaftContext context) {
    this.context = context;
  }

  /** Polls all voters again, because an operator may replace a log that was reported. */
  void tick() {
    if (isRequired() && context.getRole().getLeaderId() == 0) {
      for (int voterId : listOtherVoters()) {
        context.transport.send(voterId, new RecoveryRequest(context.getTerm(), NO_NONCE));
      }
    }
  }

  void handleResponse(int senderId, RecoveryResponse response) {
    responses.put(senderId, response);
  }

  /** Returns the voters that keep this replica from campaigning, or null if there are none. */
  @Nullable BlockingVoters findBlockingVoters() {
    if (!isRequired()) {
      return null;
    }
    List<Integer> pendingIds = new ArrayList<>();
    List<Integer> newerIds = new ArrayList<>();
    for (int voterId : listOtherVoters()) {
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

  private boolean isRequired() {
    return !context.getHardState().recovering()
        && Terms.isBeforeRecovery(context.log.getLastId().term(), context.getTerm());
  }

  private List<Integer> listOtherVoters() {
    Membership membership = context.log.getMembership();
    // Without the lost voters, a learner may be the only replica with a committed entry.
    return (context.isForcedElection() ? membership.getMembers() : membership.voters())
        .stream().filter(id -> id != context.nodeId).toList();
  }
}
