package dev.dockslip.server.containment;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The heap that the concurrent callbacks of one key type or service may retain. A callback reserves
 * what its predecessors have allocated before it starts, and is charged more if it allocates more.
 * All shares of a JVM have one budget. Thread-safe.
 */
public final class HeapShare {
  private static final long BUDGET_BYTES = HeapUsage.MAX_BYTES / 3;

  /** Each share gets this much, whatever the others use. */
  private static final long MIN_SHARE_BYTES = BUDGET_BYTES / 16;

  /** Allocations include garbage, so the budget applies only if the live data may exceed this. */
  static final long UNRESTRICTED_HEAP_BYTES = HeapUsage.MAX_BYTES / 2;

  /** Fewer callbacks say little about the next ones. */
  private static final int MIN_SAMPLE_COUNT = 4;

  private static final long MAX_SAMPLE_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long HALF_LIFE_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final long REFUSAL_LIFETIME_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The shares that have leases. Its monitor guards all other state. */
  private static final Set<HeapShare> ACTIVE_SHARES = new HashSet<>();

  private static final HeapUsage HEAP = new HeapUsage();
  private static long lastCollectionCount;
  private static long totalChargedBytes;
  private static long lastSampleNanos = System.nanoTime();

  /** What has survived the latest collection, plus what the callbacks have allocated since. */
  private static long liveHeapBytes = HeapUsage.MAX_BYTES;

  private static volatile long uncollectedBytes;
  private static volatile long lastRefusalNanos = System.nanoTime() - REFUSAL_LIFETIME_NANOS;

  /** The live heap, plus the reservations that have not been allocated yet. */
  private static long projectedHeapBytes;

  private static volatile boolean hasOverdrawnShare;

  private final Set<Lease> leases = new HashSet<>();
  private long chargedBytes;
  private long meanRunningBytes;
  private final long[] finishedBytes = new long[2 * MIN_SAMPLE_COUNT];
  private long medianFinishedBytes;
  private long lastFinishNanos;
  private volatile boolean isOverdrawn;

  /** Returns whether {@link #isOverdrawn} may be true of any share. */
  public static boolean hasOverdrawnShare() {
    return hasOverdrawnShare;
  }

  /** Makes {@link HeapPolicy} request a collection, since garbage may have caused the refusal. */
  static void recordRefusal() {
    lastRefusalNanos = System.nanoTime();
  }

  /** Returns whether a callback has just been refused a lease or a response body. */
  static boolean isRefusing() {
    return System.nanoTime() - lastRefusalNanos < REFUSAL_LIFETIME_NANOS;
  }

  /** Returns whether a collection could show that much of what is charged is garbage. */
  static boolean hasUncollectedAllocations() {
    return uncollectedBytes >= MIN_SHARE_BYTES;
  }

  /** Returns whether the allocations alone, without the reservations, leave no room. */
  public boolean isOverdrawn() {
    return isOverdrawn;
  }

  /** Reserves memory for a callback, or returns null if that has to wait. */
  public @Nullable Lease tryAcquireLease() {
    synchronized (ACTIVE_SHARES) {
      if (System.nanoTime() - lastSampleNanos > MAX_SAMPLE_AGE_NANOS) {
        takeSample(); // A burst of callbacks can starve the guard's thread.
      }
      long bytes = estimateCallbackBytes();
      if (exceedsBudget(chargedBytes, totalChargedBytes + bytes, projectedHeapBytes + bytes)) {
        recordRefusal();
        return null;
      }
      return acquireLease();
    }
  }

  /** Charges a callback that is already running. */
  public Lease acquireLease() {
    synchronized (ACTIVE_SHARES) {
      Lease lease = new Lease();
      leases.add(lease);
      ACTIVE_SHARES.add(this);
      lease.setCharge(estimateCallbackBytes());
      projectedHeapBytes += lease.leaseBytes;
      return lease;
    }
  }

  /** Updates all charges. */
  static void takeSample() {
    synchronized (ACTIVE_SHARES) {
      updateLiveHeapBytes();
      long allocatedBytes = 0;
      for (HeapShare share : ACTIVE_SHARES) {
        allocatedBytes += share.updateCharges();
      }
      long usedBytes = ACTIVE_SHARES.isEmpty() ? 0 : liveHeapBytes;
      projectedHeapBytes = usedBytes + totalChargedBytes - allocatedBytes;
      boolean isAnyOverdrawn = false;
      for (HeapShare share : ACTIVE_SHARES) {
        share.isOverdrawn = exceedsBudget(share.sumRetainedBytes(), allocatedBytes, usedBytes);
        isAnyOverdrawn |= share.isOverdrawn;
      }
      hasOverdrawnShare = isAnyOverdrawn;
      lastSampleNanos = System.nanoTime();
    }
  }

  private static void updateLiveHeapBytes() {
    if (ACTIVE_SHARES.isEmpty()) {
      liveHeapBytes = HeapUsage.MAX_BYTES;
      return;
    }
    long collectionCount = HEAP.getCollectionCount();
    long byteCount = 0;
    for (HeapShare share : ACTIVE_SHARES) {
      for (Lease lease : share.leases) {
        byteCount += lease.sampleUncollectedBytes(collectionCount != lastCollectionCount);
      }
    }
    lastCollectionCount = collectionCount;
    uncollectedBytes = byteCount;
    liveHeapBytes = Math.min(HeapUsage.getUsedBytes(), HEAP.estimateSurvivingBytes() + byteCount);
  }

  private static boolean exceedsBudget(long shareBytes, long totalBytes, long heapBytes) {
    return shareBytes >= MIN_SHARE_BYTES
        && totalBytes > BUDGET_BYTES
        && heapBytes > UNRESTRICTED_HEAP_BYTES;
  }

  /** Returns the bytes that the running callbacks may retain. */
  private long updateCharges() {
    int runningCount = 0;
    for (Lease lease : leases) {
      if (lease.thread != null) {
        runningCount++;
      }
    }
    long retainedBytes = sumRetainedBytes();
    meanRunningBytes =
        runningCount < MIN_SAMPLE_COUNT ? 0 : Math.min(retainedBytes, liveHeapBytes) / runningCount;
    long reservationBytes = estimateCallbackBytes();
    long nowNanos = System.nanoTime();
    for (Lease lease : leases) {
      lease.setCharge(
          Math.max(lease.retainedBytes, lease.hasTimedOut(nowNanos) ? 0 : reservationBytes));
    }
    return retainedBytes;
  }

  private long sumRetainedBytes() {
    long byteCount = 0;
    for (Lease lease : leases) {
      byteCount += lease.retainedBytes;
    }
    return byteCount;
  }

  private long estimateCallbackBytes() {
    long halvingCount = (System.nanoTime() - lastFinishNanos) / HALF_LIFE_NANOS;
    return Math.max(
        meanRunningBytes, medianFinishedBytes >> Math.clamp(halvingCount, 0, Long.SIZE - 1));
  }

  /** The median ignores a first callback, which allocates much for its classes. */
  private void addFinishedCallback(long byteCount) {
    System.arraycopy(finishedBytes, 0, finishedBytes, 1, finishedBytes.length - 1);
    finishedBytes[0] = byteCount;
    long[] sortedBytes = finishedBytes.clone();
    Arrays.sort(sortedBytes);
    medianFinishedBytes = sortedBytes[sortedBytes.length / 2];
    lastFinishNanos = System.nanoTime();
  }

  /** The charge of one callback. */
  public final class Lease implements AutoCloseable {
    private @Nullable GuardedThread thread;
    private long retainedBytes;
    private long leaseBytes;
    private long attachNanos;
    private long allocatedBytes;

    /** The allocated bytes at the last sample before the latest collection. */
    private long collectedBytes;

    private Lease() {}

    /** Names the thread whose allocations are charged from now on. */
    public void attachThread(GuardedThread guardedThread) {
      synchronized (ACTIVE_SHARES) {
        thread = guardedThread;
        attachNanos = System.nanoTime();
        if (leases.size() == MIN_SAMPLE_COUNT) {
          leases.forEach(Lease::sampleAllocations);
          updateCharges();
        }
      }
    }

    @Override
    public void close() {
      synchronized (ACTIVE_SHARES) {
        if (thread != null) {
          // The margin keeps the admitted callbacks within the smaller budget for responses.
          addFinishedCallback(
              thread.estimateRetainedBytes(thread.getAllocatedBytes())
                  + thread.getResponseBytes() * 3 / 2);
        }
        setCharge(0);
        leases.remove(this);
        if (leases.isEmpty()) {
          ACTIVE_SHARES.remove(HeapShare.this);
          isOverdrawn = false;
          meanRunningBytes = 0;
        }
      }
    }

    private void sampleAllocations() {
      if (thread != null) {
        allocatedBytes = thread.getAllocatedBytes();
        retainedBytes = thread.estimateRetainedBytes(allocatedBytes);
      }
    }

    /** Returns the part of the retained bytes that no collection has examined. */
    private long sampleUncollectedBytes(boolean hasCollectionEnded) {
      if (hasCollectionEnded) {
        collectedBytes = allocatedBytes;
      }
      sampleAllocations();
      return Math.clamp(allocatedBytes - collectedBytes, 0, retainedBytes);
    }

    /** Such a callback may block forever, and must not keep a reservation for as long. */
    private boolean hasTimedOut(long nowNanos) {
      return thread != null
          && nowNanos - attachNanos > TimeUnit.NANOSECONDS.convert(thread.timeout);
    }

    private void setCharge(long newBytes) {
      chargedBytes += newBytes - leaseBytes;
      totalChargedBytes += newBytes - leaseBytes;
      leaseBytes = newBytes;
    }
  }
}
