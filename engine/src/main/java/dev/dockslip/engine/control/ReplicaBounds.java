package dev.dockslip.engine.control;

import dev.dockslip.protocol.Placement;

/** The replica counts of a node that need no move for balance, and their average, rounded down. */
record ReplicaBounds(int minCount, int averageCount, int maxCount) {
  /** The deviation from the average that is accepted for fewer peers, or for a node's speed. */
  private static final double TOLERANCE = 0.25;

  static ReplicaBounds computeBounds(Placement placement) {
    long nodeCount = placement.members().stream().filter(Placement.Member::isEligible).count();
    double average =
        (double) placement.partitions().size()
            * placement.getReplicaCount()
            / (double) Math.max(1, nodeCount);
    return new ReplicaBounds(
        Math.min((int) average, (int) Math.ceil(average * (1 - TOLERANCE))),
        (int) average,
        (int) Math.ceil(average * (1 + TOLERANCE)));
  }
}
