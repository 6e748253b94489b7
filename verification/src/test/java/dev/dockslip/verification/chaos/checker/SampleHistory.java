package dev.dockslip.verification.chaos.checker;

import static dev.dockslip.examples.freight.mock.ServiceName.PAYMENTS;
import static dev.dockslip.verification.chaos.application.Invocation.NO_RESULT;

import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.CallRequest;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.CallAttempt;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import dev.dockslip.verification.chaos.history.Interval;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Builds the history of a serial system in which each step takes one millisecond. It keeps the
 * ledgers consistent, so a test can script a wrong step that breaks only one promise.
 */
final class SampleHistory {
  static final int KEY = 7;
  static final int OTHER_KEY = 8;

  private static final History.Source SOURCE = new History.Source("test", 0);

  final History history = History.createEmpty(0);
  long nowMs = 1000;

  /** Limits the input watermark of the following firings. */
  long watermarkMs = Long.MAX_VALUE;

  Event submitEvent(Operation operation, int operand) {
    return submitEvent(operation, operand, 0);
  }

  Event submitEvent(Operation operation, int operand, long timeMs) {
    Event event =
        new Event(
            history.inputs().size(),
            KEY,
            operation,
            operand,
            timeMs,
            operation.setsTimer() ? null : PAYMENTS);
    history.inputs().add(new History.Input(event, SOURCE, advanceTimeUs()));
    return event;
  }

  /** Commits {@code event} and acknowledges it. */
  Event processEvent(Event event) {
    return processEvent(event, NO_RESULT);
  }

  Event processEvent(Event event, long result) {
    Ledger ledger = commitInvocation(KEY, Trigger.EVENT, event, result);
    acknowledgeEvent(event, Status.PROCESSED, event.expectsReply() ? ledger : null);
    return event;
  }

  Event processCount() {
    return processEvent(submitEvent(Operation.COUNT, 0));
  }

  void processCountOfOtherKey() {
    Event event = new Event(history.inputs().size(), OTHER_KEY, Operation.COUNT, 0, 0, PAYMENTS);
    history.inputs().add(new History.Input(event, SOURCE, advanceTimeUs()));
    Ledger ledger = commitInvocation(OTHER_KEY, Trigger.EVENT, event, NO_RESULT);
    acknowledgeEvent(event, Status.PROCESSED, event.expectsReply() ? ledger : null);
  }

  Event submitFromOtherSource(Operation operation) {
    Event event = new Event(history.inputs().size(), KEY, operation, 1, 0, PAYMENTS);
    history.inputs().add(new History.Input(event, new History.Source("other", 0), advanceTimeUs()));
    return event;
  }

  void receiveDeadLetter(Event event) {
    history.deadLetters().add(new History.DeadLetterDelivery(event.inputId(), advanceTimeUs()));
  }

  Event setTimer(int name, long dueTimeMs) {
    return processEvent(submitEvent(Operation.SET_TIMER_AT, name, dueTimeMs));
  }

  void fireTimer(Event event, long timeMs) {
    nowMs = timeMs;
    commitInvocation(KEY, Trigger.TIMER, event, NO_RESULT);
  }

  void receiveMessage(Event event) {
    commitInvocation(OTHER_KEY, Trigger.MESSAGE, event, NO_RESULT);
  }

  Ledger commitInvocation(int key, Trigger trigger, Event event, long result) {
    var invocation =
        new Invocation(
            trigger,
            event.inputId(),
            nowMs,
            event.timeMs(),
            result,
            trigger == Trigger.TIMER ? Math.min(event.timeMs(), watermarkMs) : 0);
    Ledger ledger = getLedger(key).append(invocation);
    history.finalStates().put(key, ledger);
    history
        .deliveries()
        .add(
            new Delivery(
                new Receipt(key, invocation, ledger),
                history.deliveries().size(),
                advanceTimeUs()));
    return ledger;
  }

  /**
   * Commits {@code event}, which a Java producer took at {@code bufferedMs}, and acknowledges it.
   */
  void processBufferedEvent(Event event, long bufferedMs) {
    commitInvocation(KEY, Trigger.EVENT, event, NO_RESULT);
    history
        .acknowledgements()
        .add(
            new Acknowledgement(
                event.inputId(), Status.PROCESSED, bufferedMs * 1000, advanceTimeUs(), null));
  }

  void acknowledgeEvent(Event event, Status status, @Nullable Ledger reply) {
    history
        .acknowledgements()
        .add(new Acknowledgement(event.inputId(), status, advanceTimeUs(), reply));
  }

  /** Records a request of the invocation that commits next. */
  void attemptCall(String callId, Event event, int callIndex, long previousResult, long result) {
    var request =
        new CallRequest(event.inputId(), callIndex, getLedger(KEY), nowMs, previousResult, 0);
    history.callAttempts().add(new CallAttempt(callId, request, result, nowMs * 1000));
  }

  void recordRead(Ledger ledger) {
    history
        .reads()
        .add(new History.Read(KEY, new Interval(advanceTimeUs(), advanceTimeUs()), ledger));
  }

  Ledger getLedger(int key) {
    return history.finalStates().getOrDefault(key, Ledger.EMPTY);
  }

  Set<String> findViolatedPromises() {
    Violations violations = new Violations();
    Promise.checkAll(new HistoryIndex(history), violations);
    return violations.getCounts().keySet();
  }

  private long advanceTimeUs() {
    return ++nowMs * 1000;
  }
}
