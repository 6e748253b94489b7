package dev.dockslip.engine.invocation;

import dev.dockslip.engine.crash.CrashSuspects;
import dev.dockslip.engine.crash.InputIds;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.spi.Violation;
import java.util.concurrent.TimeUnit;

/**
 * Collects the evidence against open invocations that may endanger a node, where one run proves
 * nothing. See journal/containment.md.
 *
 * <p>After an inconclusive {@link Violation}, an invocation is rerun as a suspect, apart from the
 * other suspects. A long run is also counted in the log until it ends, so that later leaders know
 * how many leaders were lost during runs of that invocation, whatever the cause. {@link
 * CrashSuspects} covers the runs that end their process before that count has committed.
 */
public final class Quarantine {
  /** A shorter run would end before its count had committed. */
  private static final long MIN_COUNTED_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** One lost run is what any failover causes. A second delays the key, and a third pauses it. */
  private static final int MAX_LOST_RUN_COUNT = 3;

  /** Stands for a conclusive violation. Earlier releases pause the key for it too. */
  private static final int CONCLUSIVE_COUNT = Byte.MAX_VALUE;

  /** Lets the failed nodes restart, and an unrelated series of failovers end. */
  private static final long LAST_RUN_DELAY_NANOS = TimeUnit.SECONDS.toNanos(10);

  private static final int MAX_VIOLATION_COUNT = 3;

  /** Lets the other callbacks that were stopped end, and their garbage be collected. */
  private static final long SUSPECT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final RunnableKeys runQueue;
  private final LeaderClock clock;
  private final CrashSuspects crashSuspects;

  private final StoredCounts unfinishedRunCounts;

  /** Stored, because the collections that a violation causes can end the leader's term. */
  private final StoredCounts violationCounts;

  public Quarantine(
      Journal journal, RunnableKeys runQueue, LeaderClock clock, CrashSuspects crashSuspects) {
    this.crashSuspects = crashSuspects;
    this.runQueue = runQueue;
    this.clock = clock;
    unfinishedRunCounts = new StoredCounts(journal, Table.UNFINISHED_RUN_COUNT);
    violationCounts = new StoredCounts(journal, Table.VIOLATION_COUNT);
    for (KeyId keyId : unfinishedRunCounts.listKeysWithCount(MAX_LOST_RUN_COUNT - 1)) {
      runQueue.startBackoff(keyId, clock.getNanoTime() + LAST_RUN_DELAY_NANOS);
    }
  }

  /** Applies what is known of its input to {@code run}. Returns false if it must not start yet. */
  public boolean prepareRun(Execution run) {
    if (run.source == Execution.Source.OPEN_INVOCATION) {
      applyCounts(run);
    }
    switch (crashSuspects.judgeInput(run.getInputId(), run.getContentId(), clock.getNanoTime())) {
      case RUN -> {}
      case HOLD -> {
        return run.hasConclusiveViolation();
      }
      case TRIAL -> {
        if (run.source != Execution.Source.OPEN_INVOCATION) {
          return false;
        }
        run.isTrial = true;
        crashSuspects.beginTrial(run.getInputId(), run::isAbandoned, clock.getNanoTime());
      }
      case QUARANTINE ->
          run.reportViolation(crashSuspects.createViolation(run.getInputId(), run.getContentId()));
    }
    return true;
  }

  /** Has the key of a run that must not start yet try again. */
  void delayRun(Execution run) {
    runQueue.startBackoff(run.keyId, clock.getNanoTime() + CrashSuspects.RECHECK_DELAY.toNanos());
  }

  /** Lets {@code invocation} run again, whatever crashes it has caused. */
  void allowRetry(KeyId keyId, Invocation invocation) {
    crashSuspects.allowRetry(
        InputIds.computeInputId(InputIds.hashKeyAndStep(keyId, invocation), invocation.trigger()));
  }

  private void applyCounts(Execution run) {
    run.isSuspect = violationCounts.getCount(run.keyId) > 0;
    int count = unfinishedRunCounts.getCount(run.keyId);
    if (count >= MAX_LOST_RUN_COUNT) {
      String message =
          count == CONCLUSIVE_COUNT
              ? "this invocation endangered the JVM of the previous leader"
              : MAX_LOST_RUN_COUNT
                  + " leaders were lost while they ran this invocation, which may be the cause";
      run.reportViolation(new Violation(new Error(message), /* isConclusive= */ true));
    }
  }

  void countRunIfLong(Execution run, long durationNanos) {
    if (!run.isTrial && crashSuspects.hasTrial()) {
      // If this leader is lost now, the trial is the likely cause.
      discountRun(run);
    } else if (!run.isCounted && durationNanos >= MIN_COUNTED_RUN_NANOS) {
      run.isCounted = true;
      unfinishedRunCounts.addToCount(run.keyId, 1);
    }
  }

  /**
   * Takes back the count of a run that a planned handover ends, unless it is known to be at fault.
   */
  public void discountRun(Execution run) {
    if (run.isCounted) {
      run.isCounted = false;
      unfinishedRunCounts.addToCount(run.keyId, -1);
    }
    if (run.hasConclusiveViolation()
        && unfinishedRunCounts.getCount(run.keyId) < MAX_LOST_RUN_COUNT) {
      unfinishedRunCounts.setCount(run.keyId, CONCLUSIVE_COUNT);
    }
  }

  /** Notes that {@code run} has ended. Returns whether its invocation is rerun. */
  boolean endRun(Execution run) {
    Violation violation = run.getViolation();
    // Any other input ends for good with this run's record, or comes back as an open invocation.
    if (run.source == Execution.Source.OPEN_INVOCATION) {
      crashSuspects.endRun(run.getInputId(), run.getContentId(), run.isTrial, violation == null);
    }
    if (violation != null && !violation.isContention()) {
      violationCounts.addToCount(run.keyId, 1);
    }
    if (violation == null
        || violation.isConclusive()
        || violationCounts.getCount(run.keyId) >= MAX_VIOLATION_COUNT) {
      clearEvidence(run.keyId);
      return false;
    }
    discountRun(run);
    runQueue.startBackoff(run.keyId, clock.getNanoTime() + SUSPECT_DELAY_NANOS);
    return true;
  }

  public void clearEvidence(KeyId keyId) {
    unfinishedRunCounts.setCount(keyId, 0);
    violationCounts.setCount(keyId, 0);
  }
}
