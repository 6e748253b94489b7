package dev.dockslip.raft;

import dev.dockslip.raft.Message.RecoveryRequest;
import dev.dockslip.raft.Message.RecoveryResponse;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a replica that may have lost votes and entries can vote again.
 *
 * <p>The replica polls <em>every</em> other voter. A majority would not do: a candidate or leader
 * outside it could still hold a forgotten vote or acknowledgement and use it later. If fewer than a
 * quorum of the voters are recovering, every past quorum has a member that remembers, so
 *
 * <ul>
 *   <li>the highest term reported is at least that of any forgotten vote that can matter, and
 *   <li>the most up-to-date log reported holds every entry that is or will be committed with a
 *       forgotten acknowledgement.
 * </ul>
 *
 * <p>The poll runs twice, because a candidate could use a forgotten vote and then lose its own disk
 * between two responses of the first round. Its other voters report that term in the second.
 * Recovery ends when the replica has caught up with a leader of at least that term and with that
 * log. It gives up its vote in that term. journal/disk-loss.md has the full argument.
 */
final class Recovery {
  private static final int ROUND_COUNT = 2;

  /** The duration of a round after which its pending voters are reported as not responding. */
  private static final int NO_RESPONSE_TICKS = 10;

  private final RaftContext context;
  private final RandomGenerator random;
  private final Set<Integer> pendingIds = new TreeSet<>();
  private final Set<Integer> recoveringIds = new TreeSet<>();
  private Membership membership;
  private int completedRoundCount;
  private int roundTickCount;
  private long nonce;
  private @Nullable BlockingVoters blockingVoters;
  private EntryId requiredLastId = EntryId.NONE;

  Recovery(RaftContext context, RandomGenerator random) {
    this.context = context;
    this.random = random;
    this.membership = context.log.getMembership();
    startRound();
  }

  void tick() {
    if (!membership.equals(context.log.getMembership())) {
      membership = context.log.getMembership();
      completedRoundCount = 0;
      startRound();
    }
    if (completedRoundCount < ROUND_COUNT && (pendingIds.isEmpty() || isQuorumSufficient())) {
      finishRound();
      startRound();
    } else if (completedRoundCount < ROUND_COUNT && ++roundTickCount >= NO_RESPONSE_TICKS) {
      blockingVoters =
          new BlockingVoters(BlockingVoters.Reason.NO_RESPONSE, List.copyOf(pendingIds));
    }
    if (completedRoundCount < ROUND_COUNT) {
      for (int voterId : pendingIds) {
        context.transport.send(voterId, new RecoveryRequest(context.getTerm(), nonce));
      }
    } else if (isCaughtUp()) {
      context.saveHardState(new HardState(context.getTerm(), context.nodeId, false));
    }
  }

  /** Returns the voters that blocked the poll at the last tick, or null if none did. */
  @Nullable BlockingVoters findBlockingVoters() {
    return blockingVoters;
  }

  /** Records {@code response}, whose term the replica has already adopted. */
  void handleResponse(int senderId, RecoveryResponse response) {
    if (response.nonce() == nonce && pendingIds.remove(senderId)) {
      if (response.recovering()) {
        recoveringIds.add(senderId);
      }
      if (response.last().compareTo(requiredLastId) > 0) {
        requiredLastId = response.last();
      }
    }
  }

  /**
   * Returns whether a quorum of intact voters has responded, and that suffices. It does for a
   * non-voter among an odd number of voters, so that a learner can replace a dead voter. If its
   * promotion had committed, that quorum would reveal it. Until then, every quorum that includes
   * this replica contains a quorum of the other voters, so nothing depends on what it has
   * forgotten.
   */
  private boolean isQuorumSufficient() {
    int voterCount = membership.voters().size();
    return !membership.isVoter(context.nodeId)
        && voterCount % 2 == 1
        && voterCount - pendingIds.size() - recoveringIds.size() >= membership.getQuorumSize();
  }

  private boolean isCaughtUp() {
    RaftLog log = context.log;
    return context.hasCurrentCommit() && log.getLastId().compareTo(requiredLastId) >= 0;
  }

  private void finishRound() {
    if (recoveringIds.size() < membership.getQuorumSize()) {
      completedRoundCount++;
      blockingVoters = null;
    } else {
      completedRoundCount = 0;
      blockingVoters =
          new BlockingVoters(BlockingVoters.Reason.RECOVERING, List.copyOf(recoveringIds));
    }
  }

  private void startRound() {
    nonce = random.nextLong();
    roundTickCount = 0;
    pendingIds.clear();
    pendingIds.addAll(membership.voters());
    recoveringIds.clear();
    if (pendingIds.remove(context.nodeId)) {
      recoveringIds.add(context.nodeId);
    }
  }
}
