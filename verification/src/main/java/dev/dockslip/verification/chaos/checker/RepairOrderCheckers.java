package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.DeadLetterEmit;
import dev.dockslip.verification.chaos.history.RepairHistory.Delivery;
import dev.dockslip.verification.chaos.history.RepairHistory.Input;
import dev.dockslip.verification.chaos.history.RepairHistory.Pause;

/** Checks when, and in which order, a repaired key runs its invocations. */
final class RepairOrderCheckers {
  private RepairOrderCheckers() {}

  /** A paused key stays paused, and starts no invocation, until a command resumes it. */
  static void checkPauses(RepairIndex index, Reporter reporter) {
    for (Pause pause : index.key().pauses()) {
      if (!pause.isPausedAtEnd()) {
        reporter.report("a pause ended without a command", pause);
      }
    }
    for (Delivery delivery : index.key().deliveries()) {
      checkRun(index, findEarliestStartUs(index, delivery), delivery.timeUs(), delivery, reporter);
    }
    for (DeadLetterEmit letter : index.key().deadLetters()) {
      long submitUs = index.key().inputs().get(letter.inputId()).interval().startUs();
      checkRun(index, submitUs, letter.timeUs(), letter, reporter);
    }
  }

  /** Inputs keep their order, except that a redrive follows those that were accepted before it. */
  static void checkOrder(RepairIndex index, Reporter reporter) {
    int lastInputId = -1;
    long lastRedriveUs = 0;
    for (Delivery delivery : index.key().deliveries()) {
      int inputId = delivery.receipt().inputId();
      if (delivery.receipt().trigger() != Trigger.EVENT) {
        continue;
      }
      if (!index.findDeadLetters(inputId).isEmpty()) {
        lastRedriveUs = Math.max(lastRedriveUs, findLastRedriveUs(index, delivery));
        continue;
      }
      if (inputId < lastInputId) {
        reporter.report("input " + lastInputId + " overtook an earlier one", delivery);
      }
      if (index.key().inputs().get(inputId).interval().endUs() < lastRedriveUs) {
        reporter.report("the redrive at " + lastRedriveUs + " overtook a waiting input", delivery);
      }
      lastInputId = inputId;
    }
  }

  private static void checkRun(
      RepairIndex index, long earliestStartUs, long latestEndUs, Object run, Reporter reporter) {
    for (Pause pause : index.key().pauses()) {
      if (pause.interval().contains(earliestStartUs) && pause.interval().contains(latestEndUs)) {
        reporter.report("an invocation ran during a pause", run, pause);
      }
    }
  }

  private static long findEarliestStartUs(RepairIndex index, Delivery delivery) {
    RepairReceipt receipt = delivery.receipt();
    Input input = index.key().inputs().get(receipt.inputId());
    long submitUs = input.interval().startUs();
    return receipt.trigger() == Trigger.TIMER
        ? submitUs + input.event().timerDelayMs() * 1000 - index.run().clockToleranceUs()
        : Math.max(submitUs, findLastRedriveUs(index, delivery));
  }

  /** Returns the start of the last successful redrive of {@code delivery}'s invocation, or 0. */
  private static long findLastRedriveUs(RepairIndex index, Delivery delivery) {
    return index.key().findSuccessfulCommands(Action.REDRIVE, delivery.invocationId()).stream()
        .mapToLong(command -> command.interval().startUs())
        .max()
        .orElse(0);
  }
}
