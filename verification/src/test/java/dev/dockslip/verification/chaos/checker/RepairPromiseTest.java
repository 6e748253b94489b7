package dev.dockslip.verification.chaos.checker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.KeyContents;
import dev.dockslip.verification.chaos.application.RepairEvent;
import dev.dockslip.verification.chaos.application.RepairEvent.Effect;
import dev.dockslip.verification.chaos.application.RepairEvent.Failure;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.application.RepairRequest;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RepairHistory.CallAttempt;
import dev.dockslip.verification.chaos.history.RepairHistory.Command;
import dev.dockslip.verification.chaos.history.RepairHistory.DeadLetterEmit;
import dev.dockslip.verification.chaos.history.RepairHistory.Delivery;
import dev.dockslip.verification.chaos.history.RepairHistory.FinalState;
import dev.dockslip.verification.chaos.history.RepairHistory.Input;
import dev.dockslip.verification.chaos.history.RepairHistory.Pause;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Shows that each check of a repaired key can fail. An event's invocation id is its input id. */
class RepairPromiseTest {
  private static final KeyContents EMPTY =
      new KeyContents(KeyContents.NO_VALUE, Map.of(), Set.of());
  private static final long DERIVED_INVOCATION_ID = 100;
  private static final long AFTER_WINDOW_US = 2_000_000;

  private final History run = History.createEmpty(0);
  private final RepairHistory history = RepairHistory.createEmpty();
  private long nowUs;

  @Test
  void acceptsCorrectHistory() {
    int caller = submitEvent(Failure.RETRYABLE, Effect.CALL, Effect.CALL, Effect.CALL_ASYNC);
    attemptCall("a", caller, 0, "first");
    attemptCall("b", caller, 1, "dropped", "first");
    resolveCall("b", "too early", Answer.REFUSED);
    nowUs += AFTER_WINDOW_US;
    holdPause(() -> submitEvent(Failure.NONE));
    resolveCall("b", "resolved", Answer.UNKNOWN);
    sendCommand(Action.SKIP, caller, Answer.SUCCEEDED);
    emitDeadLetter(caller, "a", "b");
    sendCommand(Action.REDRIVE, caller, Answer.SUCCEEDED);
    sendCommand(Action.REDRIVE, caller, Answer.REFUSED);
    commitEvent(caller + 1);
    commitEvent(caller, "first", "resolved");
    attemptCall("c", caller, RepairRequest.ASYNC_CALL_INDEX, "third");
    deliverReceipt(Trigger.CALL_RESULT, caller, DERIVED_INVOCATION_ID, EMPTY, "third");
    sendCommand(Action.DISCARD, failEvent(), Answer.UNKNOWN);
    int listed = failEvent();
    writeAndDeleteKey();
    listDeadLetters(listed);

    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsLostPause() {
    history.pauses().add(new Pause(advanceTime(), /* isPausedAtEnd= */ false));
    assertViolation(Promise.PAUSED_KEY, "ended without a command");
  }

  @Test
  void detectsCommitDuringPause() {
    holdPause(() -> commitEvent(submitEvent(Failure.NONE)));
    assertViolation(Promise.PAUSED_KEY, "ran during a pause");
  }

  @Test
  void detectsFailureDuringPause() {
    holdPause(this::failEvent);
    assertViolation(Promise.PAUSED_KEY, "ran during a pause");
  }

  @Test
  void detectsTimerDuringPause() {
    int inputId = submitEvent(Failure.NONE, Effect.SET_TIMER);
    commitEvent(inputId);
    holdPause(
        () -> {
          nowUs += 1000;
          deliverReceipt(Trigger.TIMER, inputId, DERIVED_INVOCATION_ID, EMPTY);
        });
    assertViolation(Promise.PAUSED_KEY, "ran during a pause");
  }

  @Test
  void detectsRedrivenRunDuringPause() {
    int inputId = failEvent();
    holdPause(() -> redriveEvent(inputId));
    assertViolation(Promise.PAUSED_KEY, "ran during a pause");
  }

  @Test
  void detectsInputThatOvertakesFailingOne() {
    int failing = submitEvent(Failure.RETRYABLE);
    commitEvent(submitEvent(Failure.NONE));
    commitEvent(failing);
    assertViolation(Promise.REPAIR_ORDER, "overtook an earlier one");
  }

  @Test
  void detectsRedriveThatOvertakesWaitingInput() {
    int failed = failEvent();
    int waiting = submitEvent(Failure.NONE);
    redriveEvent(failed);
    commitEvent(waiting);
    assertViolation(Promise.REPAIR_ORDER, "overtook a waiting input");
  }

  @Test
  void detectsLostOrRepeatedInput() {
    int inputId = submitEvent(Failure.RETRYABLE);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "0 commits");
    commitEvent(inputId);
    commitEvent(inputId);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "2 commits");
  }

  @Test
  void detectsCommandWithoutDeadLetter() {
    int inputId = submitEvent(Failure.RETRYABLE);
    commitEvent(inputId);
    for (Action action : List.of(Action.SKIP, Action.REDRIVE, Action.DISCARD)) {
      history.commands().clear();
      sendCommand(action, inputId, Answer.SUCCEEDED);
      assertViolation(Promise.DEAD_LETTER_OUTCOME, "succeeded without a dead letter");
    }
  }

  @Test
  void detectsRefusedOrRepeatedSkipThatTookEffect() {
    int inputId = submitEvent(Failure.RETRYABLE);
    sendCommand(Action.SKIP, inputId, Answer.REFUSED);
    emitDeadLetter(inputId);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "neither a terminal failure nor a skip");
    sendCommand(Action.SKIP, inputId, Answer.SUCCEEDED);
    sendCommand(Action.SKIP, inputId, Answer.SUCCEEDED);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "more skips succeeded");
  }

  @Test
  void detectsLostRedrive() {
    sendCommand(Action.REDRIVE, failEvent(), Answer.SUCCEEDED);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "ran 0 more times");
  }

  @Test
  void detectsRefusedRedriveThatTookEffect() {
    int inputId = failEvent();
    sendCommand(Action.REDRIVE, inputId, Answer.REFUSED);
    commitEvent(inputId);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "ran 1 more times");
  }

  @Test
  void detectsLostDeadLetter() {
    failEvent();
    history.finalStates().add(new FinalState(EMPTY, List.of()));
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "0 outcomes");
  }

  @Test
  void detectsDeadLetterThatSurvivesItsRedrive() {
    int inputId = failEvent();
    redriveEvent(inputId);
    listDeadLetters(inputId);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "2 outcomes");
  }

  @Test
  void detectsLostDiscard() {
    int inputId = failEvent();
    sendCommand(Action.DISCARD, inputId, Answer.SUCCEEDED);
    listDeadLetters(inputId);
    assertViolation(Promise.DEAD_LETTER_OUTCOME, "2 outcomes");
  }

  @Test
  void detectsNewCallId() {
    int inputId = commitCall();
    attemptCall("b", inputId, 0, "second");
    assertViolation(Promise.RESOLVED_CALL, "the ids a and b");
  }

  @Test
  void detectsNewCallBody() {
    var request = new RepairRequest("0", commitCall(), 0, 0, List.of(), /* nonce= */ 1);
    history.callAttempts().add(new CallAttempt("a", request, "", nowUs));
    assertViolation(Promise.RESOLVED_CALL, "two bodies");
  }

  @Test
  void detectsAttemptAfterWindowUnlessFaultHeldIt() {
    int inputId = commitCall();
    nowUs += AFTER_WINDOW_US;
    attemptCall("a", inputId, 0, "first");
    assertViolation(Promise.RESOLVED_CALL, "follows the idempotency window");
    run.faults().add(Interval.ALL);
    assertThat(findViolations()).isEmpty();
  }

  @Test
  void detectsResolutionThatHandlerDidNotSee() {
    commitCall();
    nowUs += AFTER_WINDOW_US;
    resolveCall("a", "resolved", Answer.SUCCEEDED);
    assertViolation(Promise.RESOLVED_CALL, "the results resolved and first");
  }

  @Test
  void detectsRefusedOrEarlyResolutionThatTookEffect() {
    int inputId = submitEvent(Failure.NONE, Effect.CALL);
    resolveCall("a", "resolved", Answer.REFUSED);
    commitEvent(inputId, "resolved");
    assertViolation(Promise.RESOLVED_CALL, "neither the service nor a resolution");
    resolveCall("a", "resolved", Answer.SUCCEEDED);
    assertViolation(Promise.RESOLVED_CALL, "before its deadline");
  }

  @Test
  void detectsDeadLetterThatOmitsItsCall() {
    attemptCall("a", failEvent(), 0, "first");
    assertViolation(Promise.RESOLVED_CALL, "matches no commit or dead letter");
  }

  @Test
  void detectsAsynchronousCallOfFailedInvocation() {
    int inputId = submitEvent(Failure.TERMINAL, Effect.CALL_ASYNC);
    attemptCall("a", inputId, RepairRequest.ASYNC_CALL_INDEX, "first");
    emitDeadLetter(inputId, "a");
    assertViolation(Promise.RESOLVED_CALL, "matches no commit or dead letter");
  }

  @Test
  void detectsAsynchronousResultThatDeletionDropped() {
    commitEvent(submitEvent(Failure.NONE, Effect.CALL_ASYNC, Effect.DELETE_KEY));
    assertViolation(Promise.RESOLVED_CALL, "0 asynchronous results");
  }

  @Test
  void detectsContentsThatSurviveDeletion() {
    writeAndDeleteKey();
    int inputId = submitEvent(Failure.NONE);
    for (KeyContents contents :
        List.of(
            new KeyContents(0, Map.of(), Set.of()),
            new KeyContents(KeyContents.NO_VALUE, Map.of("0", 0), Set.of()),
            new KeyContents(KeyContents.NO_VALUE, Map.of(), Set.of("0")))) {
      deliverReceipt(Trigger.EVENT, inputId, inputId, contents);
      assertViolation(Promise.DELETED_KEY, "a handler did not find");
      history.deliveries().removeLast();
    }
  }

  @Test
  void detectsReadOfDeletedValue() {
    writeAndDeleteKey();
    history.finalStates().add(new FinalState(new KeyContents(0, Map.of(), Set.of()), List.of()));
    assertViolation(Promise.DELETED_KEY, "a read did not find");
  }

  @Test
  void detectsTimerOfDeletedKey() {
    writeAndDeleteKey();
    deliverReceipt(Trigger.TIMER, 0, DERIVED_INVOCATION_ID, EMPTY);
    assertViolation(Promise.DELETED_KEY, "a timer fired that was not set");
  }

  @Test
  void detectsInvocationIdReusedByCommit() {
    writeAndDeleteKey();
    deliverReceipt(Trigger.EVENT, submitEvent(Failure.NONE), /* invocationId= */ 0, EMPTY);
    assertViolation(Promise.DELETED_KEY, "id was reused");
  }

  @Test
  void detectsInvocationIdReusedByDeadLetter() {
    writeAndDeleteKey();
    history.deadLetters().add(new DeadLetterEmit(submitEvent(Failure.TERMINAL), 0, List.of(), 0));
    assertViolation(Promise.DELETED_KEY, "id was reused");
  }

  private int submitEvent(Failure failure, Effect... effects) {
    int inputId = history.inputs().size();
    var event = new RepairEvent(inputId, List.of(effects), /* timerDelayMs= */ 1, failure, 0);
    history.inputs().add(new Input(event, advanceTime()));
    return inputId;
  }

  private void commitEvent(int inputId, String... results) {
    deliverReceipt(Trigger.EVENT, inputId, inputId, EMPTY, results);
  }

  private int failEvent() {
    int inputId = submitEvent(Failure.TERMINAL);
    emitDeadLetter(inputId);
    return inputId;
  }

  private void redriveEvent(int inputId) {
    sendCommand(Action.REDRIVE, inputId, Answer.SUCCEEDED);
    commitEvent(inputId);
  }

  private int commitCall() {
    int inputId = submitEvent(Failure.NONE, Effect.CALL);
    attemptCall("a", inputId, 0, "first");
    commitEvent(inputId, "first");
    return inputId;
  }

  private void writeAndDeleteKey() {
    int writer = submitEvent(Failure.NONE, Effect.WRITE, Effect.SET_TIMER);
    commitEvent(writer);
    String slot = history.inputs().get(writer).event().computeSlot();
    int deleter = submitEvent(Failure.NONE, Effect.DELETE_KEY);
    var contents = new KeyContents(writer, Map.of(slot, writer), Set.of(slot));
    deliverReceipt(Trigger.EVENT, deleter, deleter, contents);
  }

  private void deliverReceipt(
      Trigger trigger, int inputId, long invocationId, KeyContents contents, String... results) {
    var receipt = new RepairReceipt(trigger, inputId, 0, contents, List.of(results));
    history.deliveries().add(new Delivery(receipt, invocationId, ++nowUs));
  }

  private void emitDeadLetter(int inputId, String... callIds) {
    history.deadLetters().add(new DeadLetterEmit(inputId, inputId, List.of(callIds), ++nowUs));
  }

  private void attemptCall(
      String callId, int inputId, int callIndex, String response, String... previousResults) {
    var request = new RepairRequest("0", inputId, callIndex, 0, List.of(previousResults), 0);
    history.callAttempts().add(new CallAttempt(callId, request, response, ++nowUs));
  }

  private void sendCommand(Action action, int inputId, Answer answer) {
    history
        .commands()
        .add(new Command(action, Integer.toString(inputId), "", advanceTime(), answer));
  }

  private void resolveCall(String callId, String result, Answer answer) {
    history.commands().add(new Command(Action.RESOLVE, callId, result, advanceTime(), answer));
  }

  private void holdPause(Runnable action) {
    long startUs = ++nowUs;
    action.run();
    history.pauses().add(new Pause(new Interval(startUs, ++nowUs), /* isPausedAtEnd= */ true));
  }

  private void listDeadLetters(long invocationId) {
    history.finalStates().add(new FinalState(EMPTY, List.of(invocationId)));
  }

  private Interval advanceTime() {
    nowUs += 2;
    return new Interval(nowUs - 1, nowUs);
  }

  private List<String> findViolations() {
    run.repairs().put("0", history);
    Violations violations = new Violations();
    Promise.checkAll(new HistoryIndex(run), violations);
    return violations.getExamples();
  }

  private void assertViolation(Promise promise, String problem) {
    assertThat(findViolations())
        .singleElement()
        .asString()
        .startsWith(promise.name())
        .contains(problem);
  }
}
