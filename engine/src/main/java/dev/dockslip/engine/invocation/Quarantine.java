package dev.dockslip.engine.invocation;

import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Collects the evidence against open invocations that may endanger a node, where one run proves
 * nothing. See journal/containment.md.
 *
 * <p>After an inconclusive {@link Violation}, an invocation is rerun as a suspect, apart from the
 * other suspects. A long run is also counted in the log until it ends, so that later leaders know
 * how many leaders were lost during runs of that invocation, whatever the cause.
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

  private final Journal journal;
  private final RunnableKeys runQueue;
  private final LeaderClock clock;

  /** The rows of {@link Table#UNFINISHED_RUN_COUNT}. */
  private final Map<KeyId, Integer> unfinishedRunCounts = new HashMap<>();

  private final Map<KeyId, Integer> violationCounts = new HashMap<>();

  public Quarantine(Journal journal, RunnableKeys runQueue, LeaderClock clock) {
    this.runQueue = runQueue;
    this.clock = clock;
    this.journal = journal;
    byte[] prefix = Table.UNFINISHED_RUN_COUNT.getPrefix();
    journal.scan(
        prefix,
        prefix,
        (key, value) -> {
          KeyId keyId = KeyId.readFrom(Table.readFields(key));
          int count = new ByteReader(value).readVarintAsInt();
          unfinishedRunCounts.put(keyId, count);
          if (count == MAX_LOST_RUN_COUNT - 1) {
            runQueue.startBackoff(keyId, clock.getNanoTime() + LAST_RUN_DELAY_NANOS);
          }
          return true;
        });
  }

  /** Applies what is known of an open invocation to its next {@code run}. */
  public void prepareRun(Execution run) {
    if (run.source != Execution.Source.OPEN_INVOCATION) {
      return;
    }
    run.isSuspect = violationCounts.containsKey(run.keyId);
    int count = unfinishedRunCounts.getOrDefault(run.keyId, 0);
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
    if (!run.isCounted && durationNanos >= MIN_COUNTED_RUN_NANOS) {
      run.isCounted = true;
      addToCount(run.keyId, 1);
    }
  }

  /**
   * Takes back the count of a run that a planned handover ends, unless it is known to be at fault.
   */
  public void discountRun(Execution run) {
    if (run.isCounted) {
      run.isCounted = false;
      addToCount(run.keyId, -1);
    }
    if (run.hasConclusiveViolation()
        && unfinishedRunCounts.getOrDefault(run.keyId, 0) < MAX_LOST_RUN_COUNT) {
      setCount(run.keyId, CONCLUSIVE_COUNT);
    }
  }

  /** Notes that {@code run} has ended. Returns whether its invocation is rerun. */
  boolean endRun(Execution run) {
    Violation violation = run.getViolation();
    if (violation != null && violation.isContention()) {
      discountRun(run);
      runQueue.startBackoff(run.keyId, clock.getNanoTime() + SUSPECT_DELAY_NANOS);
      return true;
    }
    int count = violation == null ? 0 : violationCounts.getOrDefault(run.keyId, 0) + 1;
    clearEvidence(run.keyId);
    if (violation == null || violation.isConclusive() || count == MAX_VIOLATION_COUNT) {
      return false;
    }
    violationCounts.put(run.keyId, count);
    runQueue.startBackoff(run.keyId, clock.getNanoTime() + SUSPECT_DELAY_NANOS);
    return true;
  }

  public void clearEvidence(KeyId keyId) {
    if (!unfinishedRunCounts.isEmpty() && unfinishedRunCounts.containsKey(keyId)) {
      setCount(keyId, 0);
    }
    if (!violationCounts.isEmpty()) {
      violationCounts.remove(keyId);
    }
  }

  private void addToCount(KeyId keyId, int difference) {
    setCount(keyId, unfinishedRunCounts.getOrDefault(keyId, 0) + difference);
  }

  private void setCount(KeyId keyId, int count) {
    byte[] rowKey = Table.UNFINISHED_RUN_COUNT.startKey(keyId).toByteArray();
    if (count == 0) {
      unfinishedRunCounts.remove(keyId);
      journal.delete(rowKey);
    } else {
      unfinishedRunCounts.put(keyId, count);
      journal.put(rowKey, new ByteWriter().writeVarint(count).toByteArray());
    }
  }
}
