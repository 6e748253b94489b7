package dev.dockslip.storage.state;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongSupplier;

/**
 * Paces the threads that observe RocksDB's files. Those change only through a commit or a
 * compaction, so the threads poll often only around one. Thread-safe.
 */
final class PollSchedule {
  /** At the highest compaction rate, 5 MiB are written meanwhile. */
  static final Duration ACTIVE_INTERVAL = Duration.ofMillis(20);

  /** Bounds the time to notice a compaction that RocksDB starts because of a file's age. */
  static final Duration IDLE_INTERVAL = Duration.ofMillis(500);

  /** Covers the time from a commit until the compaction that it causes has started. */
  static final Duration ACTIVE_DURATION = Duration.ofSeconds(1);

  private final LongSupplier nanoClock;
  private final Set<Thread> idleThreads = ConcurrentHashMap.newKeySet();
  private volatile long lastActivityNanos;

  PollSchedule(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastActivityNanos = nanoClock.getAsLong();
  }

  /** Reports that the files have just changed, or are about to, and ends the long waits. */
  void recordActivity() {
    lastActivityNanos = nanoClock.getAsLong();
    idleThreads.forEach(LockSupport::unpark);
  }

  Duration getInterval() {
    return nanoClock.getAsLong() - lastActivityNanos < ACTIVE_DURATION.toNanos()
        ? ACTIVE_INTERVAL
        : IDLE_INTERVAL;
  }

  void awaitNextPoll() {
    // Registers first, so that no activity falls between the reading and the wait.
    idleThreads.add(Thread.currentThread());
    Duration interval = getInterval();
    if (interval.equals(ACTIVE_INTERVAL)) {
      idleThreads.remove(Thread.currentThread());
    }
    LockSupport.parkNanos(interval.toNanos());
    idleThreads.remove(Thread.currentThread());
  }
}
