package dev.dockslip.verification.simulation.fault;

/** The faults of seeded runs. Each run enables a random subset. */
public enum FaultType {
  /** Resets connections, which loses a suffix of their frames. */
  CONNECTION_RESET,
  /** Stalls single connections, which deliver late, often after their replacement. */
  CONNECTION_STALL,
  /** Splits all hosts, clients included, into two sides. */
  PARTITION,
  /** Cuts a node from its peers but not from clients, so that it becomes a zombie. */
  PEER_ISOLATION,
  /** Like {@link #PEER_ISOLATION}, but connections are reset and refused, as after a kill. */
  PEER_REFUSAL,

  /** Blocks all that a node sends, or all that it receives. */
  ONE_WAY_PARTITION,
  /** Blocks random links, in one direction each. */
  PARTIAL_PARTITION,
  KILL,
  POWER_LOSS,
  POWER_LOSS_OF_ALL_NODES,
  PAUSE,
  DISK_STALL,
  DISK_SPACE_LOW,
  FAILED_FSYNC,
  /** Kills a node between two operations of one disk task. */
  KILL_DURING_DISK_WRITE,
  CORRUPT_LOG,
  EMPTY_DISK,
  EMPTY_STATE_STORE,
  /**
   * Empties a disk while one peer lags and all others are down, so the two must not form a
   * majority.
   */
  EMPTY_DISK_WITH_LAGGING_PEER,
  /** Restores an old file-level backup. */
  RESTORED_BACKUP,
  /** Restores an old block-level snapshot, which only peers can detect. */
  ROLLED_BACK_DISK,
  /** Moves the wall clock of one of a fixed minority of the nodes, by up to hours. */
  CLOCK_JUMP,
  LEADERSHIP_TRANSFER,
  /** Drains a node, and then reactivates it or tries to remove it. */
  NODE_DRAIN,
  /** Hands over a node's leadership, and restarts it. */
  GRACEFUL_RESTART,
  /** Restarts nodes in turn with an application version whose calls differ. */
  DEPLOYMENT,
  /** Makes a service slow, throttle, fail, or execute calls and drop its responses. */
  SERVICE_OUTAGE,
  PRODUCER_CRASH,
  /** Starts a second instance of a producer while the first is paused or still running. */
  PRODUCER_TAKEOVER,
  CONSUMER_CRASH,
  CONSUMER_PAUSE,
  /** Pauses keys, and skips invocations that have not failed. */
  OPERATOR_INTERFERENCE
}
