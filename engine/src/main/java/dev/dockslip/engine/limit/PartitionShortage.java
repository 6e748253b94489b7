package dev.dockslip.engine.limit;

/**
 * A lack of disk space or memory on the replicas of a partition.
 *
 * @param description a verb phrase with the partition as its subject, for refusals
 */
public record PartitionShortage(Restriction restriction, String description) {
  /** What the leader stops. Each value includes those before it. */
  public enum Restriction {
    /** External input for keys that do not exist. Other input may delete keys. */
    NEW_KEYS,
    /** All external input. */
    INPUT,
    /** Also messages, timers, inboxes and calls. Reads, acknowledgements and commands continue. */
    HANDLERS
  }

  public boolean stopsHandlers() {
    return restriction == Restriction.HANDLERS;
  }
}
