package dev.dockslip.raft;

import java.util.List;

/** The voters because of which a replica cannot end its recovery. */
public record BlockingVoters(Reason reason, List<Integer> nodeIds) {
  /** What is wrong with those voters. */
  public enum Reason {
    /** They have not answered the replica's poll. */
    NO_RESPONSE,
    /** They are recovering, and form a quorum. */
    RECOVERING
  }
}
