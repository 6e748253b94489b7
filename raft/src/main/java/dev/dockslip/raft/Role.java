package dev.dockslip.raft;

/** The behaviour of a replica within one term. A change of role or term creates a new instance. */
sealed interface Role permits Follower, Candidate, Leader {
  /** Returns the node id of the known leader, or 0. */
  int getLeaderId();

  void tick();

  /** Reacts to an advance of the storage's durable position. */
  void onDurable();
}
