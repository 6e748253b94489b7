package dev.dockslip.verification.simulation.lifecycle;

/** The promises that a {@link LifecycleSimulation} checks. */
public enum LifecycleCheck {
  /** An event stays in its key's state and output, once, until something removes it. */
  KEYS_RETAINED("KeysRetained"),
  /** No read or consumer shows an event from before a completed erasure of its key. */
  ERASED_DATA_UNREADABLE("ErasedDataUnreadable"),
  /** No read shows an event from before a deletion of its key, or a purge of its type. */
  DELETED_KEYS_EMPTY("DeletedKeysEmpty"),
  /** A key that exists throughout gets a broadcast once, any other at most once. */
  BROADCASTS_EXACTLY_ONCE("BroadcastsExactlyOnce"),
  /** A listing, count or search has each key that exists throughout once, and no removed one. */
  LISTINGS_COMPLETE("ListingsComplete"),
  /** A key keeps its state for the idle timeout after each event. */
  EXPIRY_NEVER_EARLY("ExpiryNeverEarly"),
  /** All keys expire once the load has stopped, unless a clock was wrong. */
  IDLE_KEYS_EXPIRE("IdleKeysExpire"),
  /** No node fails, and the healed cluster completes every operation. */
  LIFECYCLE_COMPLETES("LifecycleCompletes");

  /** The name under which violations are reported. */
  public final String checkerName;

  LifecycleCheck(String checkerName) {
    this.checkerName = checkerName;
  }
}
