package dev.dockslip.raft;

/**
 * One entry of a Raft log. Indexes and terms start at 1.
 *
 * @param payload never modified after construction
 */
public record Entry(long index, long term, Type type, byte[] payload) {
  /** What the payload holds. The ordinal is stored, so new types go last. */
  public enum Type {
    /** Empty. A new leader's first entry. */
    NO_OP,
    /** A command of the replicated state machine. */
    COMMAND,
    /** The group's new membership. */
    MEMBERSHIP
  }
}
