package dev.dockslip.engine.scheduler;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntSupplier;

/**
 * The CPU time that a node's backlogs and maintenance may use. Weights within a partition are not
 * enough, because a partition without input would take the cores from those that have some.
 *
 * <p>The budget is halved in each period in which the commits of input are delayed, down to a
 * floor, and otherwise grows until it is unlimited. A delay counts from the node's lowest recent
 * latency, so slow links and disks are none. Thread-safe. See journal/work-classes.md.
 */
public final class BackgroundBudget {
  /** Input has this many times the time of a background class, when both have work. */
  static final int FOREGROUND_RATIO = 8;

  /** An invocation with two calls takes three commits, and has a latency goal of 100 ms. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private static final double MAX_DELAYED_FRACTION = 0.05;

  /** Long enough for the delayed commits of one budget to end in the next period. */
  private static final long PERIOD_NANOS = 3 * MAX_DELAY_NANOS / 2;

  /** A saturated node commits in bursts, with up to this many periods between them. */
  private static final int MAX_EMPTY_PERIOD_COUNT = 10;

  /** Undoes a halving in about half a second. */
  private static final double GROWTH_FACTOR = 1.04;

  /** The base latency follows a slower path at 1 ms per second. */
  private static final long BASE_GROWTH_NANOS = PERIOD_NANOS / 1000;

  private final int workerThreadCount;
  private final IntSupplier leaderCount;
  private final LongAdder commitCount = new LongAdder();
  private final LongAdder delayedCount = new LongAdder();
  private final LongAccumulator minLatencyNanos = new LongAccumulator(Math::min, Long.MAX_VALUE);
  private volatile long baseLatencyNanos = Long.MAX_VALUE - BASE_GROWTH_NANOS;
  private volatile double coreCount = Double.POSITIVE_INFINITY;
  private long periodStartNanos;

  /** Starts at 1, so that 0 stands for a partition that has never reported a backlog. */
  private final AtomicLong periodCount = new AtomicLong(1);

  /** The partitions that have reported a backlog in this period, and in the previous one. */
  private final AtomicInteger backlogCount = new AtomicInteger();

  private volatile int lastBacklogCount;

  /** For how many more periods without a commit most input counts as delayed. */
  private int delayedPeriodCount;

  public BackgroundBudget(int workerThreadCount, IntSupplier leaderCount, long nowNanos) {
    this.workerThreadCount = workerThreadCount;
    this.leaderCount = leaderCount;
    periodStartNanos = nowNanos;
  }

  /** Creates a budget that is unlimited without any tick. */
  public static BackgroundBudget createUnlimited() {
    return new BackgroundBudget(Integer.MAX_VALUE, () -> Integer.MAX_VALUE, /* nowNanos= */ 0);
  }

  /** Records the time from the arrival of a batch or single event until it was durable. */
  public void recordCommitLatency(long nanos) {
    commitCount.increment();
    minLatencyNanos.accumulate(nanos);
    if (nanos - baseLatencyNanos > MAX_DELAY_NANOS) {
      delayedCount.increment();
    }
  }

  /** Returns the seconds of CPU time per second, which are infinite while input is not delayed. */
  public double getCoreCount() {
    return coreCount;
  }

  /**
   * Returns the fraction of one leader's time, which is 1 if there is no limit. The leaders with a
   * backlog divide the time among themselves, because the others would not use their parts.
   *
   * @param backlogPeriod the leader's latest result of {@link #reportBacklog}, or 0
   */
  public double getPartitionShare(long backlogPeriod) {
    boolean hasBacklog = backlogPeriod != 0 && periodCount.get() - backlogPeriod <= 1;
    int userCount = hasBacklog ? Math.max(lastBacklogCount, backlogCount.get()) : getLeaderCount();
    return Math.min(1, coreCount / Math.max(1, userCount));
  }

  /**
   * Counts the caller among the partitions with a backlog, and returns the value to pass next time.
   */
  public long reportBacklog(long reportedPeriod) {
    long period = periodCount.get();
    if (period != reportedPeriod) {
      backlogCount.incrementAndGet();
    }
    return period;
  }

  /** Returns whether most of the latest commits were delayed. Called on the event loop. */
  public boolean isMostInputDelayed() {
    return delayedPeriodCount > 0;
  }

  /** Lowers the budget to its floor, before a backlog is released. Called on the event loop. */
  public void resetToFloor() {
    coreCount = computeFloor();
  }

  /** Called on the event loop. */
  public void tick(long nowNanos) {
    if (nowNanos - periodStartNanos < PERIOD_NANOS) {
      return;
    }
    periodStartNanos = nowNanos;
    lastBacklogCount = backlogCount.getAndSet(0);
    periodCount.incrementAndGet();
    long periodCommitCount = commitCount.sumThenReset();
    if (periodCommitCount > 0) {
      baseLatencyNanos =
          Math.min(baseLatencyNanos + BASE_GROWTH_NANOS, minLatencyNanos.getThenReset());
    }

    double ceiling = Math.max(workerThreadCount, getLeaderCount());
    long periodDelayedCount = delayedCount.sumThenReset();
    if (periodCommitCount == 0) {
      delayedPeriodCount = Math.max(0, delayedPeriodCount - 1);
    } else {
      delayedPeriodCount = 2 * periodDelayedCount > periodCommitCount ? MAX_EMPTY_PERIOD_COUNT : 0;
    }
    if (periodDelayedCount > MAX_DELAYED_FRACTION * periodCommitCount) {
      coreCount = Math.max(computeFloor(), Math.min(coreCount, countUsableThreads()) / 2);
    } else {
      coreCount = coreCount < ceiling ? coreCount * GROWTH_FACTOR : Double.POSITIVE_INFINITY;
    }
  }

  private double computeFloor() {
    return countUsableThreads() / FOREGROUND_RATIO;
  }

  /** A partition runs on one thread at a time. */
  private double countUsableThreads() {
    return Math.min(workerThreadCount, getLeaderCount());
  }

  private int getLeaderCount() {
    return Math.max(1, leaderCount.getAsInt());
  }
}
