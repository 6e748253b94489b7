package dev.dockslip.raft;

/** A replica's fitness to lead and to count toward a quorum, best first. The ordinal is sent. */
public enum Health {
  HEALTHY,
  /** The state machine is far behind the commit index. The replica campaigns late. */
  LAGGING,
  /** Writes do not become durable. The replica does not campaign and is sent no entries. */
  STALLED,
  /** The replica may have lost votes or entries. It neither votes nor counts toward any quorum. */
  RECOVERING
}
