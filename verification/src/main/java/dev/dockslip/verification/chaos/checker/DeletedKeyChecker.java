package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.KeyContents;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.RepairHistory.DeadLetterEmit;
import dev.dockslip.verification.chaos.history.RepairHistory.Delivery;
import dev.dockslip.verification.chaos.history.RepairHistory.FinalState;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Replays the commits of a repaired key on a model, and compares what its handlers found. */
final class DeletedKeyChecker {
  private record Cause(Trigger trigger, int inputId) {}

  private final Map<String, Integer> entries = new HashMap<>();

  /** The id of the input that set each timer. */
  private final Map<String, Integer> timers = new HashMap<>();

  private int value = KeyContents.NO_VALUE;

  private DeletedKeyChecker() {}

  /**
   * A key holds the state and timers of exactly the commits since its last deletion, and never
   * reuses an invocation id.
   */
  static void checkContents(RepairIndex index, Reporter reporter) {
    var model = new DeletedKeyChecker();
    for (Delivery delivery : index.key().deliveries()) {
      RepairReceipt receipt = delivery.receipt();
      RepairEvent event = index.getEvent(receipt.inputId());
      if (receipt.trigger() == Trigger.TIMER
          && !Objects.equals(model.timers.remove(event.computeSlot()), event.inputId())) {
        reporter.report("a timer fired that was not set", delivery);
      }
      if (!receipt.contents().equals(model.getContents())) {
        reporter.report("a handler did not find " + model.getContents(), delivery);
      }
      if (receipt.trigger() == Trigger.EVENT) {
        model.applyEvent(event);
      }
    }
    for (FinalState state : index.key().finalStates()) {
      if (!state.contents().equals(model.getContents())) {
        reporter.report("a read did not find " + model.getContents(), state);
      }
    }
    checkInvocationIds(index, reporter);
  }

  private static void checkInvocationIds(RepairIndex index, Reporter reporter) {
    Map<Long, Cause> causesById = new HashMap<>();
    for (Delivery delivery : index.key().deliveries()) {
      var cause = new Cause(delivery.receipt().trigger(), delivery.receipt().inputId());
      if (!cause.equals(causesById.computeIfAbsent(delivery.invocationId(), _ -> cause))) {
        reporter.report("an invocation id was reused", delivery);
      }
    }
    for (DeadLetterEmit letter : index.key().deadLetters()) {
      var cause = new Cause(Trigger.EVENT, letter.inputId());
      if (!cause.equals(causesById.computeIfAbsent(letter.invocationId(), _ -> cause))) {
        reporter.report("an invocation id was reused", letter);
      }
    }
  }

  private void applyEvent(RepairEvent event) {
    for (RepairEvent.Effect effect : event.effects()) {
      switch (effect) {
        case WRITE -> {
          value = event.inputId();
          entries.put(event.computeSlot(), value);
        }
        case SET_TIMER -> timers.put(event.computeSlot(), event.inputId());
        case DELETE_KEY -> {
          value = KeyContents.NO_VALUE;
          entries.clear();
          timers.clear();
        }
        case CALL, CALL_ASYNC -> {}
      }
    }
  }

  private KeyContents getContents() {
    return new KeyContents(value, Map.copyOf(entries), Set.copyOf(timers.keySet()));
  }
}
