package dev.dockslip.engine.replication;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Group commit across the partitions that a node leads. The proposals of a batch share one frame
 * per peer, one fsync per replica and one acknowledgement, each of which costs far more than an
 * event.
 *
 * <p>The interval between batches follows the time that the last one took to commit. It is
 * therefore short where batches are cheap, grows when the CPU is scarce, and has passed on an idle
 * node. See journal/scaling.md.
 */
final class ProposalBatcher {
  private static final double INTERVAL_PER_COMMIT_TIME = 1.5;

  /** Also the most that a partition without a quorum can delay the others. */
  private static final long MAX_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** The limit after a small batch. The load is light then, so a slow commit was only delayed. */
  private static final long MAX_LIGHT_LOAD_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  static final int LARGE_BATCH_BYTES = 16 << 10;

  /** From this size on, a batch's fixed costs no longer matter, and it waits for no round. */
  static final int FULL_BATCH_BYTES = 1 << 20;

  /** A replica, as the batcher sees it. */
  interface Proposer {
    /** Appends {@code command}, and returns false instead if {@code term} has ended. */
    boolean appendCommand(long term, byte[] command);
  }

  /** Follows the batches, and tells when more proposals are expected. */
  interface Listener {
    default void onReleased() {}

    /** The last batch has committed {@code commitNanos} after its release. */
    default void onCommitted(long commitNanos) {}

    /** Returns the longest time until the proposals of the next round arrive, or 0 for none. */
    default long getNextRoundDelayNanos() {
      return 0;
    }
  }

  private record Proposal(Proposer proposer, long term, byte[] command) {}

  private final EventLoop loop;

  /** Bounded by each leader's limit on its uncommitted entries. */
  private final List<Proposal> waitingProposals = new ArrayList<>();

  /** Those that have not committed their part of the last batch. */
  private final Set<Proposer> replicatingProposers = new HashSet<>();

  private Listener listener = new Listener() {};
  private long waitingBytes;

  /** Set from the start of a round until its partitions have proposed, or until the release. */
  private @Nullable Long holdEndNanos;

  /** Whether the waiting proposals include those of a round, and so wait for no later one. */
  private boolean hasRoundProposals;

  private long maxIntervalNanos;
  private long lastReleaseNanos;
  private long nextReleaseNanos;
  private boolean isReleaseScheduled;
  private boolean isNextExpedited;
  private boolean wasLastExpedited;

  /** Counts the changes of the release time, each of which cancels the scheduled release. */
  private long generation;

  ProposalBatcher(EventLoop loop) {
    this.loop = loop;
    lastReleaseNanos = loop.getNanoTime();
    nextReleaseNanos = lastReleaseNanos;
  }

  void setListener(Listener newListener) {
    listener = newListener;
  }

  void addProposal(Proposer proposer, long term, byte[] command) {
    waitingProposals.add(new Proposal(proposer, term, command));
    if (waitingBytes < FULL_BATCH_BYTES && waitingBytes + command.length >= FULL_BATCH_BYTES) {
      cancelRelease();
    }
    waitingBytes += command.length;
    scheduleRelease();
  }

  /** Releases nothing until {@link #endHold}, for at most {@code timeoutNanos}. */
  void startHold(long timeoutNanos) {
    holdEndNanos = loop.getNanoTime() + timeoutNanos;
    cancelRelease();
    scheduleRelease();
  }

  /** Reports that a round has made its proposals. */
  void endHold() {
    holdEndNanos = null;
    hasRoundProposals = !waitingProposals.isEmpty();
    cancelRelease();
    scheduleRelease();
  }

  /**
   * Ends the current interval, unless the previous one was ended too. That at most doubles the
   * batches of an overloaded node, on which every proposal is urgent.
   */
  void expediteRelease() {
    if (!wasLastExpedited && !isNextExpedited) {
      isNextExpedited = true;
      setInterval(0);
      scheduleRelease();
    }
  }

  /** Returns the time until the next release, unless a commit brings it forward. */
  long getReleaseDelayNanos() {
    return nextReleaseNanos - loop.getNanoTime();
  }

  /** Reports that {@code proposer} has committed its whole log, or no longer leads. */
  void onReplicated(Proposer proposer) {
    if (replicatingProposers.remove(proposer)
        && replicatingProposers.isEmpty()
        && !isNextExpedited) {
      long commitNanos = loop.getNanoTime() - lastReleaseNanos;
      setInterval(Math.min((long) (commitNanos * INTERVAL_PER_COMMIT_TIME), maxIntervalNanos));
      scheduleRelease();
      listener.onCommitted(commitNanos);
    }
  }

  private void scheduleRelease() {
    if (waitingProposals.isEmpty() || isReleaseScheduled) {
      return;
    }
    isReleaseScheduled = true;
    long scheduledGeneration = generation;
    Runnable release =
        () -> {
          if (generation == scheduledGeneration) {
            releaseProposals();
          }
        };
    long delayNanos = Math.max(getReleaseDelayNanos(), getHoldNanos());
    if (delayNanos > 0) {
      loop.schedule(delayNanos, release);
    } else {
      loop.execute(release); // After the proposals that are already queued on the loop.
    }
  }

  /** Returns how long the waiting proposals wait for those of the current or the next round. */
  private long getHoldNanos() {
    if (holdEndNanos != null) {
      return holdEndNanos - loop.getNanoTime();
    }
    return hasRoundProposals || isNextExpedited || waitingBytes >= FULL_BATCH_BYTES
        ? 0
        : listener.getNextRoundDelayNanos();
  }

  /** Appends the waiting proposals now. */
  void releaseProposals() {
    lastReleaseNanos = loop.getNanoTime();
    wasLastExpedited = isNextExpedited;
    isNextExpedited = false;
    maxIntervalNanos =
        waitingBytes < LARGE_BATCH_BYTES ? MAX_LIGHT_LOAD_INTERVAL_NANOS : MAX_INTERVAL_NANOS;
    setInterval(maxIntervalNanos);
    replicatingProposers.clear();
    for (Proposal proposal : waitingProposals) {
      if (proposal.proposer().appendCommand(proposal.term(), proposal.command())) {
        replicatingProposers.add(proposal.proposer());
      }
    }
    waitingProposals.clear();
    waitingBytes = 0;
    holdEndNanos = null;
    hasRoundProposals = false;
    if (replicatingProposers.isEmpty()) {
      setInterval(0);
    }
    listener.onReleased();
  }

  private void setInterval(long intervalNanos) {
    nextReleaseNanos = lastReleaseNanos + intervalNanos;
    cancelRelease();
  }

  private void cancelRelease() {
    isReleaseScheduled = false;
    generation++;
  }
}
