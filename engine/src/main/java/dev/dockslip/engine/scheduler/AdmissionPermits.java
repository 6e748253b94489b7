package dev.dockslip.engine.scheduler;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Lets as many partitions work off their input and backlog as the node has worker threads, in turn.
 * The others run only for their mailboxes and obligations, which therefore wait for about one round
 * instead of a round of every saturated partition. Thread-safe. See journal/work-classes.md.
 */
public final class AdmissionPermits {
  private final SequencedSet<Holder> waitingHolders = new LinkedHashSet<>();
  private int freeCount;

  public AdmissionPermits(int permitCount) {
    freeCount = permitCount;
  }

  /** Adds a partition. {@code wakeAction} runs when it gets a permit for which it has waited. */
  public Holder createHolder(Runnable wakeAction) {
    return new Holder(wakeAction);
  }

  /** One partition's access to the permits. */
  public final class Holder {
    private final Runnable wakeAction;
    private boolean hasPermit;

    /** Whether the current round has begun with the permit. */
    private boolean isPermitUsed;

    private Holder(Runnable wakeAction) {
      this.wakeAction = wakeAction;
    }

    /** Returns whether the round that begins has a permit. */
    public boolean beginRound() {
      synchronized (AdmissionPermits.this) {
        if (!hasPermit && freeCount > 0) {
          freeCount--;
          hasPermit = true;
        }
        isPermitUsed = hasPermit;
        return hasPermit;
      }
    }

    /**
     * Passes a used or needless permit on, and waits for the next one if {@code needsPermit}. A
     * partition that waits already keeps its position.
     */
    public void endRound(boolean needsPermit) {
      Holder next;
      synchronized (AdmissionPermits.this) {
        if (hasPermit && (isPermitUsed || !needsPermit)) {
          hasPermit = false;
          freeCount++;
        }
        isPermitUsed = false;
        if (!needsPermit) {
          waitingHolders.remove(this);
        } else if (!hasPermit) {
          waitingHolders.add(this);
        }
        next = grantPermit();
      }
      if (next != null) {
        next.wakeAction.run();
      }
    }
  }

  /** No permit stays free while a partition waits, so one grant per change is enough. */
  private @Nullable Holder grantPermit() {
    if (freeCount == 0 || waitingHolders.isEmpty()) {
      return null;
    }
    freeCount--;
    Holder holder = waitingHolders.removeFirst();
    holder.hasPermit = true;
    return holder;
  }
}
