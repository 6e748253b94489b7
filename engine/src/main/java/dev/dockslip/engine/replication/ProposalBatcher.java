package dev.dockslip.engine.replication;

import dev.dockslip.protocol.transport.EventLoop;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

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

  /** A replica, as the batcher sees it. */
  interface Proposer {
    /** Appends {@code command}, and returns false instead if {@code term} has ended. */
    boolean appendCommand(long term, byte[] command);
  }

  private record Proposal(Proposer proposer, long term, byte[] command) {}

  private final EventLoop loop;

  /** Bounded by each leader's limit on its uncommitted entries. */
  private final List<Proposal> waitingProposals = new ArrayList<>();

  /** Those that have not committed their part of the last batch. */
  private final Set<Proposer> replicatingProposers = new HashSet<>();

  private long maxIntervalNanos;
  private long lastReleaseNanos;
  private volatile long nextReleaseNanos;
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

  void addProposal(Proposer proposer, long term, byte[] command) {
    waitingProposals.add(new Proposal(proposer, term, command));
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

  /** Returns the time until the next release, unless a commit brings it forward. Thread-safe. */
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
    long delayNanos = nextReleaseNanos - loop.getNanoTime();
    if (delayNanos > 0) {
      loop.schedule(delayNanos, release);
    } else {
      loop.execute(release); // After the proposals that are already queued on the loop.
    }
  }

  /** Appends the waiting proposals now. */
  void releaseProposals() {
    lastReleaseNanos = loop.getNanoTime();
    wasLastExpedited = isNextExpedited;
    isNextExpedited = false;
    long byteCount =
        waitingProposals.stream().mapToLong(proposal -> proposal.command().length).sum();
    maxIntervalNanos =
        byteCount < LARGE_BATCH_BYTES ? MAX_LIGHT_LOAD_INTERVAL_NANOS : MAX_INTERVAL_NANOS;
    setInterval(maxIntervalNanos);
    replicatingProposers.clear();
    for (Proposal proposal : waitingProposals) {
      if (proposal.proposer().appendCommand(proposal.term(), proposal.command())) {
        replicatingProposers.add(proposal.proposer());
      }
    }
    waitingProposals.clear();
    if (replicatingProposers.isEmpty()) {
      setInterval(0);
    }
  }

  private void setInterval(long intervalNanos) {
    nextReleaseNanos = lastReleaseNanos + intervalNanos;
    isReleaseScheduled = false;
    generation++;
  }
}
