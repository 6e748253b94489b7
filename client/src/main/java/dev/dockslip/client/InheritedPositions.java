package dev.dockslip.client;

/**
 * What earlier instances of a producer have left on one partition.
 *
 * @param usedPosition the partition applies no input up to here
 * @param settledPosition the partition may have deleted the outcomes up to here
 * @param lastRefusedPosition the highest position that a full inbox has refused, or 0
 */
record InheritedPositions(long usedPosition, long settledPosition, long lastRefusedPosition) {
  static final InheritedPositions NONE = new InheritedPositions(0, 0, 0);

  /** Returns the outcome of an input that repeats the event of a settled {@code position}. */
  Outcome getSettledOutcome(long position) {
    return position > lastRefusedPosition
        ? Outcome.ACCEPTED
        : new Outcome(
            Outcome.Status.UNKNOWN,
            null,
            "an earlier instance used position %d, and full inboxes refused some of its inputs up to position %d"
                .formatted(position, lastRefusedPosition));
  }
}
