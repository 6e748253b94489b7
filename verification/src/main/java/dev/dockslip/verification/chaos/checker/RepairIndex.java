package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.DeadLetterEmit;
import dev.dockslip.verification.chaos.history.RepairHistory.Delivery;
import java.util.List;
import java.util.function.BiConsumer;

/** The look-ups on the history of one repaired {@code key}, which is part of {@code run}. */
record RepairIndex(RepairHistory key, History run) {
  /** Returns a checker that applies {@code keyChecker} to every repaired key. */
  static BiConsumer<HistoryIndex, Reporter> checkEachKey(
      BiConsumer<RepairIndex, Reporter> keyChecker) {
    return (index, reporter) ->
        index
            .getHistory()
            .repairs()
            .forEach(
                (key, history) ->
                    keyChecker.accept(
                        new RepairIndex(history, index.getHistory()),
                        (problem, evidence) ->
                            reporter.report("key " + key + ": " + problem, evidence)));
  }

  RepairEvent getEvent(int inputId) {
    return key.inputs().get(inputId).event();
  }

  List<Delivery> findDeliveries(Trigger trigger, int inputId) {
    return key.deliveries().stream()
        .filter(delivery -> delivery.receipt().inputId() == inputId)
        .filter(delivery -> delivery.receipt().trigger() == trigger)
        .toList();
  }

  List<DeadLetterEmit> findDeadLetters(int inputId) {
    return key.deadLetters().stream().filter(letter -> letter.inputId() == inputId).toList();
  }
}
