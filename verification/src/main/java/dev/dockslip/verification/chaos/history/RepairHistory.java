package dev.dockslip.verification.chaos.history;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.KeyContents;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.application.RepairEvent.Effect;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.application.RepairRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;

/**
 * The observations of one key that an operator repairs, each list in the order of recording.
 *
 * @param inputs indexed by input id
 * @param deadLetters one for each run that ended in the dead letters, also after a redrive
 * @param finalStates one element, unless the run ended early
 */
public record RepairHistory(
    List<Input> inputs,
    List<Command> commands,
    List<Pause> pauses,
    List<Delivery> deliveries,
    List<DeadLetterEmit> deadLetters,
    List<CallAttempt> callAttempts,
    List<FinalState> finalStates) {

  /** An event, and the time from its submission until it was reported as durable. */
  public record Input(RepairEvent event, Interval interval) {}

  /** The commands of {@code Admin}. */
  public enum Action {
    PAUSE,
    RETRY,
    SKIP,
    RESOLVE,
    REDRIVE,
    DISCARD
  }

  /** What the client reported of a command. */
  public enum Answer {
    SUCCEEDED,
    REFUSED,
    UNKNOWN
  }

  /**
   * An operator's command.
   *
   * @param target the invocation id or call id that it names, or empty
   * @param result what a resolution gives the handler, or empty
   */
  public record Command(
      Action action, String target, String result, Interval interval, Answer answer) {}

  /**
   * A time in which the key got no command that resumes it.
   *
   * @param interval from an answer that showed the key as paused, to the end of a later read
   * @param isPausedAtEnd the result of that read
   */
  public record Pause(Interval interval, boolean isPausedAtEnd) {}

  /** A receipt that took effect in the consumer. */
  public record Delivery(RepairReceipt receipt, long invocationId, long timeUs) {}

  /** An emit of the output {@code dead-letters}. */
  public record DeadLetterEmit(int inputId, long invocationId, List<String> callIds, long timeUs) {}

  /** A request that the service received. {@code response} is empty if it rejected the attempt. */
  public record CallAttempt(String callId, RepairRequest request, String response, long timeUs) {}

  /** The key's contents and the invocation ids of its listed dead letters, after the run. */
  public record FinalState(KeyContents contents, List<Long> deadLetterIds) {}

  /** Returns a history with empty, thread-safe lists. */
  public static RepairHistory createEmpty() {
    return new RepairHistory(
        createList(),
        createList(),
        createList(),
        createList(),
        createList(),
        createList(),
        createList());
  }

  /** Counts the commands in {@code histories} that have {@code action} and {@code answer}. */
  public static long countCommands(
      Collection<RepairHistory> histories, Action action, Answer answer) {
    return histories.stream()
        .flatMap(history -> List.copyOf(history.commands).stream())
        .filter(command -> command.action() == action && command.answer() == answer)
        .count();
  }

  /** Returns the commands with {@code action} on {@code target} that may have taken effect. */
  public List<Command> findPossibleCommands(Action action, Object target) {
    return commands.stream()
        .filter(command -> command.action() == action && command.answer() != Answer.REFUSED)
        .filter(command -> command.target().equals(target.toString()))
        .toList();
  }

  /** Returns the commands with {@code action} on {@code target} that have taken effect. */
  public List<Command> findSuccessfulCommands(Action action, Object target) {
    return findPossibleCommands(action, target).stream()
        .filter(command -> command.answer() == Answer.SUCCEEDED)
        .toList();
  }

  /** Returns whether the consumer has seen an asynchronous call, and not yet its result. */
  public boolean hasOpenAsyncCall() {
    int openCount = 0;
    for (Delivery delivery : List.copyOf(deliveries)) {
      RepairReceipt receipt = delivery.receipt();
      if (receipt.trigger() == Trigger.CALL_RESULT) {
        openCount--;
      } else if (receipt.trigger() == Trigger.EVENT
          && inputs.get(receipt.inputId()).event().effects().contains(Effect.CALL_ASYNC)) {
        openCount++;
      }
    }
    return openCount > 0;
  }

  private static <T> List<T> createList() {
    return Collections.synchronizedList(new ArrayList<>());
  }
}
