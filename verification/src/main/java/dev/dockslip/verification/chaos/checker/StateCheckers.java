package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that each key has one sequence of invocations, which its emits and its state share. */
final class StateCheckers {
  private StateCheckers() {}

  /** The consumer received the emit of each committed invocation once, in the key's order. */
  static void checkEmits(HistoryIndex index, Reporter reporter) {
    index.forEachKey(deliveries -> checkVersions(deliveries, reporter));
    index
        .getHistory()
        .finalStates()
        .forEach(
            (key, ledger) -> {
              int emitCount = index.getDeliveries(key).size();
              if (emitCount != ledger.version()) {
                reporter.report(
                    "key " + key + " has " + emitCount + " emits, but its state is", ledger);
              }
            });
  }

  /** Each invocation started from the state that the previous one committed. */
  static void checkSingleWriter(HistoryIndex index, Reporter reporter) {
    index.forEachKey(deliveries -> checkStateChain(deliveries, reporter));
  }

  /** Values and map entries hold the changes of exactly the invocations that emitted. */
  static void checkAtomicity(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    history
        .finalStates()
        .forEach(
            (key, ledger) -> {
              Ledger expected = index.findLedger(key, index.getDeliveries(key).size());
              if (!ledger.equals(expected)) {
                reporter.report(
                    "the state of key " + key + " is not that of its last emit", ledger, expected);
              }
            });
    index.forEachKey(deliveries -> checkMapEntries(history, deliveries, reporter));
    for (Delivery delivery : history.deliveries()) {
      if (history.getEvent(delivery.getInvocation().inputId()).operation() == Operation.FAIL) {
        reporter.report("a failed invocation had an effect", delivery);
      }
    }
    for (History.DeadLetterDelivery letter : history.deadLetters()) {
      int inputId = letter.inputId();
      if (history.getEvent(inputId).operation() != Operation.FAIL) {
        reporter.report("a valid input became a dead letter", history.getEvent(inputId));
      }
    }
  }

  private static void checkVersions(List<Delivery> deliveries, Reporter reporter) {
    int lastVersion = 0;
    for (Delivery delivery : deliveries) {
      if (delivery.getVersion() != lastVersion + 1) {
        reporter.report("an emit does not follow version " + lastVersion, delivery);
      }
      lastVersion = delivery.getVersion();
    }
  }

  private static void checkStateChain(List<Delivery> deliveries, Reporter reporter) {
    Set<Long> invocationIds = new HashSet<>();
    Ledger ledger = Ledger.EMPTY;
    long previousNowMs = 0;
    for (Delivery delivery : deliveries) {
      Invocation invocation = delivery.getInvocation();
      if (!ledger.append(invocation).equals(delivery.receipt().ledger())) {
        reporter.report("an invocation did not start from the previous state", delivery, ledger);
      }
      if (!invocationIds.add(delivery.invocationId())) {
        reporter.report("an invocation id was reused", delivery);
      }
      if (invocation.nowMs() < previousNowMs) {
        reporter.report("now() decreased from " + previousNowMs, delivery);
      }
      ledger = delivery.receipt().ledger();
      previousNowMs = invocation.nowMs();
    }
  }

  private static void checkMapEntries(
      History history, List<Delivery> deliveries, Reporter reporter) {
    Map<Integer, Long> entries = new HashMap<>();
    for (Delivery delivery : deliveries) {
      Invocation invocation = delivery.getInvocation();
      Event event = history.getEvent(invocation.inputId());
      if (invocation.trigger() == Trigger.EVENT && event.operation() == Operation.PUT_ENTRY) {
        long expected = entries.getOrDefault(event.operand(), Invocation.NO_RESULT);
        if (invocation.result() != expected) {
          reporter.report("a map entry is not the last one written, " + expected, delivery, event);
        }
        entries.put(event.operand(), (long) event.inputId());
      }
    }
  }
}
