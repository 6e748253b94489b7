package dev.dockslip.server.scheduling;

import static java.util.Objects.requireNonNull;

import dev.dockslip.engine.spi.HandlerRun;
import dev.dockslip.server.containment.HeapShare;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the runs of a key type whose slow runs have used up their {@link HeapShare}, or whose
 * abandoned runs keep too many threads. Other key types continue. Thread-safe.
 */
final class RunAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunAdmission.class);

  /** A key type with less than this fraction of the abandoned runs' limit is not delayed by it. */
  private static final int MIN_SHARE_DIVISOR = 16;

  /** Lets the admitted runs show their memory use before more follow. */
  private static final int MAX_ADMISSIONS_PER_TICK = 64;

  private static final long PURGE_INTERVAL_MILLIS = 1000;
  private static final long LOG_INTERVAL_MILLIS = 60_000;

  private record Waiter(HandlerRun run, Consumer<HeapShare.Lease> continuation) {}

  private final int maxAbandonedRunCount;
  private final Map<String, KeyTypeState> keyTypes = new ConcurrentHashMap<>();
  private final AtomicInteger abandonedRunCount = new AtomicInteger();

  RunAdmission(int maxAbandonedRunCount) {
    this.maxAbandonedRunCount = maxAbandonedRunCount;
  }

  /** Returns whether {@code run} must pass {@link #tryAdmit} even if it is expected to be fast. */
  boolean isRestricted(HandlerRun run) {
    if (!HeapShare.hasOverdrawnShare() && abandonedRunCount.get() < maxAbandonedRunCount) {
      return false;
    }
    KeyTypeState state = getState(run);
    return state.heap.isOverdrawn() || state.lacksThreads();
  }

  /** Returns the run's lease, or returns null and passes it to {@code continuation} later. */
  HeapShare.@Nullable Lease tryAdmit(HandlerRun run, Consumer<HeapShare.Lease> continuation) {
    return getState(run).tryAdmit(new Waiter(run, continuation));
  }

  /** Charges a run that has started without a lease. */
  HeapShare.Lease chargeRun(HandlerRun run) {
    return getState(run).heap.acquireLease();
  }

  void addAbandonedRuns(HandlerRun run, int difference) {
    getState(run).abandonedCount.addAndGet(difference);
    abandonedRunCount.addAndGet(difference);
  }

  boolean hasWaitingRuns() {
    return keyTypes.values().stream().anyMatch(KeyTypeState::hasWaiters);
  }

  void admitWaitingRuns() {
    keyTypes.values().forEach(state -> state.pollAdmissions().forEach(Runnable::run));
  }

  private KeyTypeState getState(HandlerRun run) {
    return keyTypes.computeIfAbsent(run.getKeyType(), KeyTypeState::new);
  }

  private static long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private final class KeyTypeState {
    private final String name;
    private final HeapShare heap = new HeapShare();
    private final AtomicInteger abandonedCount = new AtomicInteger();
    private final WaitingRuns<Waiter> waiters = new WaitingRuns<>();
    private long nextPurgeMillis = Long.MIN_VALUE;
    private long nextLogMillis = Long.MIN_VALUE;

    KeyTypeState(String name) {
      this.name = name;
    }

    boolean lacksThreads() {
      return abandonedRunCount.get() >= maxAbandonedRunCount
          && abandonedCount.get() > maxAbandonedRunCount / MIN_SHARE_DIVISOR;
    }

    synchronized boolean hasWaiters() {
      return !waiters.isEmpty();
    }

    synchronized HeapShare.@Nullable Lease tryAdmit(Waiter waiter) {
      HeapShare.Lease lease = hasWaiters() ? null : tryAcquireLease();
      if (lease == null) {
        waiters.addRun(
            waiter, waiter.run().getTimerDelayMillis(), waiter.run().followsCall(), getNowMillis());
        logDelay();
      }
      return lease;
    }

    synchronized List<Runnable> pollAdmissions() {
      if (!hasWaiters()) {
        return List.of();
      }
      long nowMillis = getNowMillis();
      if (nowMillis >= nextPurgeMillis) {
        nextPurgeMillis = nowMillis + PURGE_INTERVAL_MILLIS;
        waiters.removeRuns(waiter -> waiter.run().isAbandoned());
      }
      List<Runnable> admissions = new ArrayList<>();
      while (hasWaiters() && admissions.size() < MAX_ADMISSIONS_PER_TICK) {
        HeapShare.Lease lease = tryAcquireLease();
        if (lease == null) {
          break;
        }
        Waiter waiter = requireNonNull(waiters.pollRun(nowMillis));
        admissions.add(() -> waiter.continuation().accept(lease));
      }
      return admissions;
    }

    private HeapShare.@Nullable Lease tryAcquireLease() {
      return lacksThreads() ? null : heap.tryAcquireLease();
    }

    private void logDelay() {
      if (getNowMillis() < nextLogMillis) {
        return;
      }
      nextLogMillis = getNowMillis() + LOG_INTERVAL_MILLIS;
      if (lacksThreads()) {
        LOGGER.error(
            "Runs of key type {} wait, because {} abandoned runs have not returned. Set a timeout on their blocking operations, and restart the node",
            name,
            abandonedCount.get());
      } else {
        LOGGER.info(
            "Runs of key type {} wait, because its slow runs fill their share of the heap", name);
      }
    }
  }
}
