package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.application.RepairEvent.Failure;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RepairHistory.Command;
import dev.dockslip.verification.chaos.history.RepairHistory.DeadLetterEmit;
import dev.dockslip.verification.chaos.history.RepairHistory.Delivery;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Accounts for each input of a repaired key through failures, skips, redrives and discards. */
final class DeadLetterChecker {
  private DeadLetterChecker() {}

  /** An input ends as one commit, one listed dead letter or one discard, as its commands say. */
  static void checkInputs(RepairIndex index, Reporter reporter) {
    RepairHistory history = index.key();
    for (RepairHistory.Input input : history.inputs()) {
      RepairEvent event = input.event();
      List<Delivery> commits = index.findDeliveries(Trigger.EVENT, event.inputId());
      List<DeadLetterEmit> letters = index.findDeadLetters(event.inputId());
      if (!letters.isEmpty()) {
        checkRuns(history, event, letters, commits, reporter);
        checkOutcome(history, letters.getFirst(), commits, reporter);
      } else if (commits.size() != 1) {
        reporter.report("an input has " + commits.size() + " commits", event, commits);
      }
    }
    Set<String> deadLetterIds =
        history.deadLetters().stream()
            .map(letter -> Long.toString(letter.invocationId()))
            .collect(Collectors.toSet());
    for (Command command : history.commands()) {
      if (EnumSet.of(Action.SKIP, Action.REDRIVE, Action.DISCARD).contains(command.action())
          && command.answer() == Answer.SUCCEEDED
          && !deadLetterIds.contains(command.target())) {
        reporter.report("a command succeeded without a dead letter", command);
      }
    }
  }

  /** Each dead letter has a cause, and each further run has a redrive, and the reverse. */
  private static void checkRuns(
      RepairHistory history,
      RepairEvent event,
      List<DeadLetterEmit> letters,
      List<Delivery> commits,
      Reporter reporter) {
    long invocationId = letters.getFirst().invocationId();
    if (event.failure() != Failure.TERMINAL
        && history.findPossibleCommands(Action.SKIP, invocationId).isEmpty()) {
      reporter.report("a dead letter has neither a terminal failure nor a skip", event, letters);
    }
    List<Command> skips = history.findSuccessfulCommands(Action.SKIP, invocationId);
    if (skips.size() > letters.size()) {
      reporter.report("more skips succeeded than runs failed", skips, letters);
    }
    // The client repeats an unanswered redrive, so one command can run a failing letter twice.
    int rerunCount = letters.size() + commits.size() - 1;
    List<Command> redrives = history.findPossibleCommands(Action.REDRIVE, invocationId);
    if (rerunCount < history.findSuccessfulCommands(Action.REDRIVE, invocationId).size()
        || (rerunCount > 0 && redrives.isEmpty())) {
      reporter.report("a dead letter ran " + rerunCount + " more times", letters, redrives);
    }
  }

  private static void checkOutcome(
      RepairHistory history, DeadLetterEmit letter, List<Delivery> commits, Reporter reporter) {
    long invocationId = letter.invocationId();
    List<Command> discards = history.findPossibleCommands(Action.DISCARD, invocationId);
    for (RepairHistory.FinalState state : history.finalStates()) {
      int outcomeCount =
          commits.size()
              + Collections.frequency(state.deadLetterIds(), invocationId)
              + history.findSuccessfulCommands(Action.DISCARD, invocationId).size();
      if (outcomeCount > 1 || (outcomeCount == 0 && discards.isEmpty())) {
        reporter.report(
            "a dead letter has " + outcomeCount + " outcomes", letter, commits, discards, state);
      }
    }
  }
}
