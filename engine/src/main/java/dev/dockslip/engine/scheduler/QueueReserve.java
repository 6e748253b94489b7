package dev.dockslip.engine.scheduler;

import dev.dockslip.engine.input.QueuedArrivals;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.limit.MemoryAccount;
import dev.dockslip.engine.limit.MemoryUse;
import dev.dockslip.engine.processor.LeaderContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Admits a single event to a full queue if its key has a timer that is due soon, which a retry
 * might be too late to cancel. The reserve is counted apart from the queue, so it displaces no
 * other input.
 */
public final class QueueReserve {
  /** Allows for several retries at the interval of one second that an HTTP refusal asks for. */
  private static final long MAX_DUE_DELAY_MILLIS = 5000;

  /** The queue's limit divided by that of the reserve. */
  private static final int RESERVE_DIVISOR = 4;

  private static final int MAX_QUEUED_INPUTS_PER_KEY = 4;

  /** A lookup may read the disk, so lookups take at most one part in this many of the time. */
  private static final int LOOKUP_TIME_DIVISOR = 10;

  private static final long LOOKUP_WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final LeaderContext context;
  private final KeyStore keys;
  private final QueuedArrivals arrivals;

  /** Opened on first use, because each account lowers the other partitions' shares. */
  private @Nullable MemoryAccount memory;

  private long nextLookupNanos;

  public QueueReserve(LeaderContext context, KeyStore keys, QueuedArrivals arrivals) {
    this.context = context;
    this.keys = keys;
    this.arrivals = arrivals;
    nextLookupNanos = context.clock().getNanoTime() - LOOKUP_WINDOW_NANOS;
  }

  /** Returns whether {@code byteCount} bytes were reserved for an event of {@code keyId}. */
  public boolean tryReserveBytes(KeyId keyId, long arrivalTime, int byteCount) {
    if (isFull() || !canPrecedeImminentTimer(keyId, arrivalTime)) {
      return false;
    }
    if (memory == null) {
      memory = context.host().openAccount(MemoryUse.QUEUED_REQUESTS);
    }
    memory.addBytes(byteCount);
    return true;
  }

  public void releaseBytes(int byteCount) {
    if (memory != null && byteCount > 0) {
      memory.releaseBytes(byteCount);
    }
  }

  private boolean isFull() {
    return memory != null
        && (memory.getUsedBytes() >= context.settings().maxQueuedInputBytes() / RESERVE_DIVISOR
            || memory.isThirdExhausted());
  }

  private boolean canPrecedeImminentTimer(KeyId keyId, long arrivalTime) {
    // A hot key with a periodic timer would otherwise fill the reserve.
    if (arrivals.countQueuedInputs(keyId) >= MAX_QUEUED_INPUTS_PER_KEY) {
      return false;
    }
    long startNanos = context.host().getNanoTime();
    if (startNanos - nextLookupNanos < 0) {
      return false;
    }
    long dueTime = keys.load(keyId).data.getFirstDueTime();
    nextLookupNanos =
        startNanos
            - Math.min(startNanos - nextLookupNanos, LOOKUP_WINDOW_NANOS)
            + LOOKUP_TIME_DIVISOR * (context.host().getNanoTime() - startNanos);
    return arrivalTime < dueTime && dueTime <= context.clock().getTime() + MAX_DUE_DELAY_MILLIS;
  }
}
