package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderContext;

/**
 * Bounds the inputs that {@link InboxSpill} stores. The bounds are fractions of what the rest of
 * the backlog leaves of its quota, so unacknowledged emits or a paused key do not prevent a spill.
 */
public final class SpillBudget {
  /** The quota divided by the least available part. Some keys get input even beyond the quota. */
  private static final int MIN_AVAILABLE_DIVISOR = 16;

  private final LeaderContext context;

  /**
   * The inbox bytes of keys that are paused or blocked, as of the last time that none could run.
   */
  private long blockedInboxBytes;

  public SpillBudget(LeaderContext context) {
    this.context = context;
  }

  /** Starts a round. With {@code isDrained}, no inbox waits for a turn or for a thread. */
  public void updateBlockedBytes(boolean isDrained) {
    blockedInboxBytes = isDrained ? getInboxBytes() : Math.min(blockedInboxBytes, getInboxBytes());
  }

  /** Returns whether queued requests may be spilled. */
  boolean hasQueueCapacity() {
    return getRunnableBytes() < getAvailableBytes() / 4;
  }

  /**
   * Returns the bytes that may still be spilled from producers' buffers. They end earlier than the
   * capacity for the queue, so that lasting overload leaves some of that.
   */
  long getRemainingProducerBytes() {
    return Math.max(0, getAvailableBytes() / 8 - getRunnableBytes());
  }

  private long getAvailableBytes() {
    long maxBytes = context.settings().maxBacklogBytes();
    long otherBytes = context.journal().getHeader().backlogBytes - getRunnableBytes();
    return Math.max(maxBytes - otherBytes, maxBytes / MIN_AVAILABLE_DIVISOR);
  }

  private long getRunnableBytes() {
    return getInboxBytes() - blockedInboxBytes;
  }

  private long getInboxBytes() {
    return context.journal().getHeader().backlogParts.getBytes(Table.INBOX);
  }
}
