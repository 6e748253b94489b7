package dev.dockslip.kafka;

import dev.dockslip.client.DockslipException;
import dev.dockslip.client.Producer;
import java.util.concurrent.CompletionException;

/**
 * Detects that a release without leader epochs has run a source, which leaves the stored epochs
 * behind the offsets. Every instance opens the source's claim, and so adds 1 to the claim's epoch.
 * Instances of this release first count that opening, as the position of a producer without inputs.
 * An epoch above the count therefore comes from another release.
 */
final class RollbackDetector {
  private final Producer counter;
  private long openingCount;
  private long claimEpoch;

  RollbackDetector(Producer counter) {
    this.counter = counter;
    openingCount = counter.getHighestPosition();
  }

  /** Must precede each attempt to open the claim. */
  void countOpening() {
    counter.advancePosition(++openingCount).join();
  }

  /** Records the epoch of this instance's claim. Epochs that a recovery has skipped are counted. */
  void recordClaimEpoch(long epoch) {
    claimEpoch = epoch;
    if (counter.isFirstSinceRecovery()) {
      acceptOpenings();
    }
  }

  /** Returns false if a concurrent instance may explain the claim's epoch too. */
  boolean hasUncountedOpening() {
    return claimEpoch > openingCount && storeCount();
  }

  /** Counts all openings so far, once the leader epochs match the offsets. */
  void acceptOpenings() {
    if (claimEpoch > openingCount) {
      openingCount = claimEpoch;
      storeCount();
    }
  }

  /** Returns false if another instance has opened the counter. The claim decides between them. */
  private boolean storeCount() {
    try {
      counter.advancePosition(openingCount).join();
      return true;
    } catch (CompletionException exception) {
      if (ClusterRequests.hasReason(exception, DockslipException.Reason.FENCED)) {
        return false;
      }
      throw exception;
    }
  }
}
