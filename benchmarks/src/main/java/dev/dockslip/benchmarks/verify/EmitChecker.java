package dev.dockslip.benchmarks.verify;

import dev.dockslip.benchmarks.workload.Workload;
import dev.dockslip.benchmarks.workload.WorkloadApplication.Progress;
import java.util.BitSet;

/**
 * Checks that each key's emits continue its count and checksum, and end at the expected totals, and
 * that each reminder fires once. Threads may check different keys concurrently.
 */
public final class EmitChecker {
  private final Workload workload;
  private final Violations violations;

  /** Each key's latest event count and checksum, adjacent so that they share a cache line. */
  private final long[] totals;

  private final BitSet firedReminders = new BitSet();

  public EmitChecker(Workload workload, Violations violations) {
    this.workload = workload;
    this.violations = violations;
    totals = new long[2 * workload.getKeyCount()];
  }

  /** Checks the next emit of its key, and returns its event's sequence number, or -1. */
  public int checkEmit(Progress emit) {
    int sequence = workload.parseSequence(emit.eventId());
    int keyIndex = Workload.parseKeyIndex(emit.key());
    if (sequence < 0 || keyIndex >= workload.getKeyCount()) {
      violations.add("emit " + emit + " belongs to no event of this run");
      return -1;
    }
    if (emit.marksReminder()) {
      checkReminder(sequence);
      return sequence;
    }
    long expectedCount = totals[2 * keyIndex] + 1;
    long expectedChecksum = Workload.updateChecksum(totals[2 * keyIndex + 1], emit.eventId());
    if (emit.eventCount() != expectedCount || emit.checksum() != expectedChecksum) {
      violations.add(
          "emit %s is out of order: expected event_count %d and checksum %d"
              .formatted(emit, expectedCount, expectedChecksum));
    }
    totals[2 * keyIndex] = emit.eventCount();
    totals[2 * keyIndex + 1] = emit.checksum();
    return sequence;
  }

  /**
   * Returns the count in a checked emit of the key: the latest or, on another thread, an earlier
   * one.
   */
  public long getEventCount(int keyIndex) {
    return totals[2 * keyIndex];
  }

  /** Checks every key's last emit, once no thread calls {@link #checkEmit} any more. */
  public void checkLastEmits(ExpectedResults expected) {
    for (int keyIndex : workload.getKeyIndexes()) {
      expected.checkTotals(
          "last emit", keyIndex, totals[2 * keyIndex], totals[2 * keyIndex + 1], violations);
    }
    BitSet mismatches = (BitSet) firedReminders.clone();
    mismatches.xor(expected.reminderSequences);
    mismatches.stream()
        .forEach(
            sequence ->
                violations.add(
                    "the reminder of event %s %s"
                        .formatted(
                            workload.formatEventId(sequence),
                            firedReminders.get(sequence) ? "was never set" : "never fired")));
  }

  private synchronized void checkReminder(int sequence) {
    if (firedReminders.get(sequence)) {
      violations.add("the reminder of event " + workload.formatEventId(sequence) + " fired twice");
    }
    firedReminders.set(sequence);
  }
}
