package dev.dockslip.engine.replay;

import dev.dockslip.engine.invocation.KeyData;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.protocol.message.JournalRecord;
import dev.dockslip.protocol.message.JournalRecord.StateOperation;
import dev.dockslip.protocol.message.JournalRecord.TimerChange;
import java.util.Arrays;

/**
 * A record lists every write of a timer outside the main row, even one that changes nothing. Which
 * timers those are depends on the release, so a replay compares only the effective changes.
 */
final class NetTimerChanges {
  private NetTimerChanges() {}

  /** Returns {@code record} without the timer changes that {@code previousData} already has. */
  static JournalRecord removeRedundantChanges(JournalRecord record, KeyData previousData) {
    return record.withChanges(
        record.stateChanges(),
        record.timerChanges().stream()
            .filter(change -> !isRedundant(change, record, previousData))
            .toList());
  }

  private static boolean isRedundant(
      TimerChange change, JournalRecord record, KeyData previousData) {
    Trigger.Timer previous;
    try {
      previous = removesTimer(record, change.name()) ? null : previousData.getTimer(change.name());
    } catch (IllegalStateException _) {
      return false; // KnownRows lacks the timer's row.
    }
    return previous == null
        ? change.cancelled()
        : !change.cancelled()
            && previous.dueTime() == change.dueTimeMillis()
            && Arrays.equals(previous.payload(), change.payload());
  }

  /** Returns whether {@code record} fired timer {@code name}, or deleted its key. */
  private static boolean removesTimer(JournalRecord record, String name) {
    boolean isFired =
        !record.redriven()
            && record.trigger() instanceof JournalRecord.Timer timer
            && timer.name().equals(name);
    return isFired
        || (!record.stateChanges().isEmpty()
            && record.stateChanges().getFirst().operation() == StateOperation.DELETE_KEY);
  }
}
