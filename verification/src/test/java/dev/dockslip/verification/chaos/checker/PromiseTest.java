package dev.dockslip.verification.chaos.checker;

import static dev.dockslip.verification.chaos.application.Invocation.NO_RESULT;
import static dev.dockslip.verification.chaos.checker.SampleHistory.KEY;
import static dev.dockslip.verification.chaos.checker.SampleHistory.OTHER_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.InterfaceHistory.JournalPage;
import dev.dockslip.verification.chaos.history.Interval;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each test scripts one bug, and expects exactly the checkers that must catch it. */
class PromiseTest {
  private final SampleHistory sample = new SampleHistory();
  private final History history = sample.history;

  @Test
  void acceptsCorrectHistory() {
    sample.processCount();
    sample.recordRead(sample.getLedger(KEY));
    Event put = sample.processEvent(sample.submitEvent(Operation.PUT_ENTRY, 1));
    sample.processEvent(sample.submitEvent(Operation.PUT_ENTRY, 1), put.inputId());
    Event call = sample.submitEvent(Operation.CALL, 2);
    sample.attemptCall("a", call, 0, NO_RESULT, NO_RESULT);
    sample.attemptCall("a", call, 0, NO_RESULT, 11);
    sample.attemptCall("b", call, 1, 11, 12);
    sample.processEvent(call, 12);
    sample.commitInvocation(KEY, Trigger.CALL_RESULT, startAsyncCall(), 13);
    sample.receiveMessage(sendMessage());
    sample.setTimer(0, 1500);
    sample.fireTimer(sample.setTimer(0, 2000), 2000);
    sample.setTimer(1, 3000);
    sample.processEvent(sample.submitEvent(Operation.CANCEL_TIMER, 1));
    Event failure = sample.submitEvent(Operation.FAIL, 0);
    sample.receiveDeadLetter(failure);
    sample.acknowledgeEvent(failure, Status.FAILED, null);
    sample.acknowledgeEvent(sample.submitEvent(Operation.COUNT, 0), Status.UNKNOWN, null);
    sample.acknowledgeEvent(sample.submitEvent(Operation.COUNT, 0), Status.NOT_APPLIED, null);
    assertViolated();
  }

  @Test
  void detectsLostInput() {
    sample.acknowledgeEvent(sample.submitEvent(Operation.COUNT, 0), Status.ACCEPTED, null);
    assertViolated(Promise.DURABLE_ACKNOWLEDGEMENT);
  }

  @Test
  void detectsDuplicateInput() {
    sample.commitInvocation(KEY, Trigger.EVENT, sample.processCount(), NO_RESULT);
    assertViolated(Promise.INPUT_AT_MOST_ONCE);
  }

  @Test
  void detectsRefusedInputThatWasApplied() {
    Event event = sample.submitEvent(Operation.COUNT, 0);
    sample.commitInvocation(KEY, Trigger.EVENT, event, NO_RESULT);
    sample.acknowledgeEvent(event, Status.NOT_APPLIED, null);
    assertViolated(Promise.INPUT_AT_MOST_ONCE);
  }

  @Test
  void detectsReorderedInputs() {
    Event first = sample.submitEvent(Operation.COUNT, 0);
    sample.processCount();
    sample.processEvent(first);
    assertViolated(Promise.INPUT_ORDER);
  }

  @Test
  void detectsGapInInputs() {
    sample.acknowledgeEvent(sample.submitEvent(Operation.COUNT, 0), Status.UNKNOWN, null);
    sample.processCount();
    assertViolated(Promise.INPUT_ORDER);
  }

  @Test
  void detectsStaleReply() {
    sample.acknowledgeEvent(sample.processCount(), Status.PROCESSED, new Ledger(1, 99));
    assertViolated(Promise.COMMITTED_REPLY);
  }

  @Test
  void detectsMissingReply() {
    sample.acknowledgeEvent(sample.processCount(), Status.PROCESSED, null);
    assertViolated(Promise.COMMITTED_REPLY);
  }

  @Test
  void detectsLostLastEmit() {
    sample.commitInvocation(KEY, Trigger.EVENT, sample.submitEvent(Operation.COUNT, 0), NO_RESULT);
    history.deliveries().clear();
    assertViolated(Promise.EMIT_EXACTLY_ONCE, Promise.ATOMIC_INVOCATION);
  }

  @Test
  void detectsReorderedEmits() {
    sample.processCount();
    sample.processCount();
    Collections.reverse(history.deliveries());
    assertViolated(Promise.EMIT_EXACTLY_ONCE, Promise.SINGLE_WRITER, Promise.ATOMIC_INVOCATION);
  }

  @Test
  void detectsCommitFromStaleState() {
    sample.processCount();
    history.finalStates().put(KEY, new Ledger(1, 99));
    sample.processCount();
    assertViolated(Promise.SINGLE_WRITER);
  }

  @Test
  void detectsReusedInvocationId() {
    sample.processCount();
    sample.processCount();
    history
        .deliveries()
        .replaceAll(delivery -> new Delivery(delivery.receipt(), 1, delivery.timeUs()));
    assertViolated(Promise.SINGLE_WRITER);
  }

  @Test
  void detectsLostMapEntry() {
    sample.processEvent(sample.submitEvent(Operation.PUT_ENTRY, 1));
    sample.processEvent(sample.submitEvent(Operation.PUT_ENTRY, 1));
    assertViolated(Promise.ATOMIC_INVOCATION);
  }

  @Test
  void detectsEffectOfFailedInvocation() {
    sample.commitInvocation(KEY, Trigger.EVENT, sample.submitEvent(Operation.FAIL, 0), NO_RESULT);
    assertViolated(Promise.ATOMIC_INVOCATION);
  }

  @Test
  void detectsStaleRead() {
    sample.processCount();
    sample.recordRead(Ledger.EMPTY);
    assertViolated(Promise.LINEARIZABLE_READ);
  }

  @Test
  void detectsUncommittedRead() {
    sample.processCount();
    sample.recordRead(new Ledger(1, 99));
    assertViolated(Promise.LINEARIZABLE_READ);
  }

  @Test
  void detectsLostMessage() {
    sendMessage();
    assertViolated(Promise.MESSAGE_EXACTLY_ONCE);
  }

  @Test
  void detectsReorderedMessages() {
    Event first = sendMessage();
    sample.receiveMessage(sendMessage());
    sample.receiveMessage(first);
    assertViolated(Promise.MESSAGE_EXACTLY_ONCE);
  }

  @Test
  void detectsSecondCallId() {
    Event call = sample.submitEvent(Operation.CALL, 1);
    sample.attemptCall("a", call, 0, NO_RESULT, NO_RESULT);
    sample.attemptCall("b", call, 0, NO_RESULT, 11);
    sample.processEvent(call, 11);
    assertViolated(Promise.STABLE_CALL_ID);
  }

  @Test
  void detectsSecondBody() {
    Event call = sample.submitEvent(Operation.CALL, 2);
    sample.attemptCall("a", call, 0, NO_RESULT, 11);
    sample.attemptCall("a", call, 1, 11, 11);
    sample.processEvent(call, 11);
    assertViolated(Promise.STABLE_CALL_ID);
  }

  @Test
  void detectsCallWithoutInvocation() {
    sample.attemptCall("a", sample.submitEvent(Operation.CALL, 1), 0, NO_RESULT, 11);
    assertViolated(Promise.COMMITTED_CALL);
  }

  @Test
  void detectsCallFromOvertakenInvocation() {
    Event earlier = sample.submitEvent(Operation.COUNT, 0);
    Event call = sample.submitEvent(Operation.CALL, 1);
    long callTimeMs = sample.nowMs;
    sample.attemptCall("a", call, 0, NO_RESULT, 11);
    sample.processEvent(earlier);
    sample.nowMs = callTimeMs;
    sample.processEvent(call, 11);
    assertViolated(Promise.COMMITTED_CALL);
  }

  @Test
  void detectsWrongCallResult() {
    Event call = sample.submitEvent(Operation.CALL, 1);
    sample.attemptCall("a", call, 0, NO_RESULT, 11);
    sample.processEvent(call, 12);
    assertViolated(Promise.JOURNALED_CALL_RESULT);
  }

  @Test
  void detectsLostAsyncResult() {
    startAsyncCall();
    assertViolated(Promise.JOURNALED_CALL_RESULT);
  }

  @Test
  void detectsDuplicateAsyncResult() {
    Event call = startAsyncCall();
    sample.commitInvocation(KEY, Trigger.CALL_RESULT, call, 13);
    sample.commitInvocation(KEY, Trigger.CALL_RESULT, call, 13);
    assertViolated(Promise.JOURNALED_CALL_RESULT);
  }

  @Test
  void detectsLostTimer() {
    sample.setTimer(0, 2000);
    assertViolated(Promise.TIMER_EXACTLY_ONCE);
  }

  @Test
  void detectsDuplicateTimer() {
    Event timer = sample.setTimer(0, 2000);
    sample.fireTimer(timer, 2000);
    sample.fireTimer(timer, 2001);
    assertViolated(Promise.TIMER_EXACTLY_ONCE);
  }

  @Test
  void detectsCancelledTimerThatFired() {
    Event timer = sample.setTimer(0, 2000);
    sample.processEvent(sample.submitEvent(Operation.CANCEL_TIMER, 0));
    sample.fireTimer(timer, 2000);
    assertViolated(Promise.TIMER_EXACTLY_ONCE);
  }

  @Test
  void detectsTimerFiredByClockThatIsAhead() {
    sample.fireTimer(sample.setTimer(0, 2000), 2000);
    Delivery firing = history.deliveries().removeLast();
    history.deliveries().add(new Delivery(firing.receipt(), firing.invocationId(), 1_999_999));
    assertViolated(Promise.TIMER_NEVER_EARLY);
  }

  @Test
  void detectsTimerSetByClockThatIsBehind() {
    // The sample uses the delay of 2,000 ms as the due time, although it is already 1,000 ms.
    sample.fireTimer(sample.processEvent(sample.submitEvent(Operation.SET_TIMER, 0, 2000)), 2000);
    assertViolated(Promise.TIMER_NEVER_EARLY);
  }

  @Test
  void detectsReorderedTimers() {
    Event first = sample.setTimer(0, 2000);
    sample.fireTimer(sample.setTimer(1, 2500), 2500);
    sample.fireTimer(first, 2501);
    assertViolated(Promise.TIMER_ORDER);
  }

  @Test
  void detectsErasedDeadline() {
    sample.setTimer(0, 2000);
    sample.nowMs = 3000;
    sample.processEvent(sample.submitEvent(Operation.CANCEL_TIMER, 0));
    assertViolated(Promise.TIMER_ORDER);
  }

  @Test
  void detectsErasedDeadlineDuringAFault() {
    history.faults().add(Interval.ALL);
    sample.setTimer(0, 2000);
    sample.nowMs = 4000;
    sample.processEvent(sample.submitEvent(Operation.CANCEL_TIMER, 0));
    assertViolated(Promise.TIMER_ORDER);
  }

  @Test
  void allowsForTheErrorOfAWrongClockOnlyWhileItLasts() {
    history.faults().add(Interval.ALL);
    sample.setTimer(0, 2000);
    sample.nowMs = 4000;
    sample.processEvent(sample.submitEvent(Operation.CANCEL_TIMER, 0));
    history.clockErrors().add(new History.ClockError(new Interval(0, 3_000_000), 2_000_000));
    history.clockErrors().add(new History.ClockError(Interval.ALL, 500_000));
    assertViolated(Promise.TIMER_ORDER);
    history.clockErrors().add(new History.ClockError(Interval.ALL, 2_000_000));
    assertViolated();
  }

  @Test
  void detectsTimerThatOvertakesABufferedInputUnlessFaultOverlaps() {
    sample.watermarkMs = 0;
    overtakeBufferedInput();
    assertViolated(Promise.TIMER_ORDER);
    history.faults().add(Interval.ALL);
    assertViolated();
  }

  @Test
  void detectsWrongWatermarkDuringAFault() {
    history.faults().add(Interval.ALL);
    overtakeBufferedInput();
    assertViolated(Promise.TIMER_ORDER);
  }

  @Test
  void countsTheDeadlineFromTheKeysLastEarlierInput() {
    Event timer = sample.setTimer(0, 2000);
    Event earlier = sample.submitEvent(Operation.CANCEL_TIMER, 1);
    sample.nowMs = 20_000;
    sample.processEvent(earlier);
    sample.fireTimer(timer, 24_000);
    assertViolated();
    sample.fireTimer(sample.setTimer(0, 25_000), 30_001);
    assertViolated(Promise.TIMER_DEADLINE);
  }

  @Test
  void timerWaitsForABufferedInputWhileItsProducerAdvances() {
    Event timer = sample.setTimer(0, 2000);
    Event earlier = sample.submitEvent(Operation.CANCEL_TIMER, 1);
    sample.nowMs = 6000;
    sample.processCountOfOtherKey();
    fireThroughOtherSource(timer, 10_900, earlier);
    assertViolated();
  }

  @Test
  void detectsTimerThatWaitsForAStalledProducer() {
    Event timer = sample.setTimer(0, 2000);
    Event earlier = sample.submitEvent(Operation.CANCEL_TIMER, 1);
    sample.nowMs = 6000;
    sample.processCountOfOtherKey();
    fireThroughOtherSource(timer, 11_200, earlier);
    assertViolated(Promise.TIMER_DEADLINE);
  }

  @Test
  void detectsTimerThatStillWaitsAfterALaterInputWasAccepted() {
    Event timer = sample.setTimer(0, 2000);
    Event earlier = sample.submitEvent(Operation.CANCEL_TIMER, 1);
    sample.nowMs = 3000;
    Event later = sample.submitFromOtherSource(Operation.CANCEL_TIMER);
    sample.acknowledgeEvent(later, Status.ACCEPTED, null);
    sample.nowMs = 6000;
    sample.processCountOfOtherKey();
    sample.watermarkMs = 1000;
    sample.fireTimer(timer, 9000);
    sample.processEvent(later);
    sample.processBufferedEvent(earlier, 1500);
    assertViolated(Promise.TIMER_DEADLINE);
  }

  @Test
  void deadLetterWithoutOutcomeDelaysATimerOnlyUntilItsDelivery() {
    Event timer = sample.setTimer(0, 2000);
    Event failure = sample.submitEvent(Operation.FAIL, 0);
    sample.nowMs = 6000;
    sample.receiveDeadLetter(failure);
    sample.fireTimer(timer, 10_000);
    assertViolated();
    sample.fireTimer(sample.setTimer(0, 11_000), 16_001);
    assertViolated(Promise.TIMER_DEADLINE);
  }

  @ParameterizedTest
  @CsvSource({"1500, true", "2500, false"})
  void onlyADeadLetterFromAfterTheDueTimeFiresATimer(long bufferedMs, boolean isViolation) {
    Event timer = sample.setTimer(0, 2000);
    Event earlier = sample.submitEvent(Operation.CANCEL_TIMER, 1);
    Event failure = sample.submitFromOtherSource(Operation.FAIL);
    sample.watermarkMs = 1000;
    sample.fireTimer(timer, 3000);
    sample.receiveDeadLetter(failure);
    history
        .acknowledgements()
        .add(
            new History.Acknowledgement(
                failure.inputId(), Status.FAILED, bufferedMs * 1000, 3_100_000, null));
    sample.processBufferedEvent(earlier, 1500);
    assertViolated(isViolation ? new Promise[] {Promise.TIMER_ORDER} : new Promise[0]);
  }

  private void fireThroughOtherSource(Event timer, long timeMs, Event earlier) {
    sample.nowMs = timeMs - 1;
    Event later = sample.submitFromOtherSource(Operation.CANCEL_TIMER);
    sample.watermarkMs = 1000;
    sample.fireTimer(timer, timeMs);
    sample.processEvent(later);
    sample.processBufferedEvent(earlier, 1500);
  }

  private void overtakeBufferedInput() {
    Event timer = sample.setTimer(0, 2000);
    Event ping = sample.submitEvent(Operation.CANCEL_TIMER, 0);
    sample.fireTimer(timer, 3000);
    sample.processBufferedEvent(ping, 1500);
  }

  @Test
  void detectsLateTimerUnlessFaultOverlaps() {
    sample.fireTimer(sample.setTimer(0, 2000), 7001);
    assertViolated(Promise.TIMER_DEADLINE);
    history.faults().add(new Interval(3_000_000, 4_000_000));
    assertViolated();
  }

  @Test
  void detectsLateTimerWhileClientsCatchUp() {
    sample.fireTimer(sample.setTimer(0, 2000), 7001);
    history.catchUps().add(new Interval(1_000_000, 9_000_000));
    assertViolated(Promise.TIMER_DEADLINE);
  }

  @Test
  void detectsLateReceiptOfTimelyTimerUnlessClientsCatchUp() {
    sample.fireTimer(sample.setTimer(0, 2000), 2000);
    History.Delivery timely = history.deliveries().removeLast();
    history
        .deliveries()
        .add(new History.Delivery(timely.receipt(), timely.invocationId(), 7_001_000));
    assertViolated(Promise.TIMER_DEADLINE);
    history.catchUps().add(new Interval(1_000_000, 9_000_000));
    assertViolated();
  }

  @Test
  void detectsLostKafkaRecord() {
    history.interfaces().publishedInputs().add(sample.processCount().inputId());
    assertViolated();
    history.interfaces().publishedInputs().add(sample.submitEvent(Operation.COUNT, 0).inputId());
    assertViolated(Promise.DURABLE_ACKNOWLEDGEMENT);
  }

  @Test
  void detectsResponseThatStallsWithoutAFault() {
    history.interfaces().stalledResponses().add(new Interval(1_000_000, 13_000_000));
    assertViolated(Promise.COMPLETE_RESPONSE);
    history.faults().add(new Interval(1_100_000, 2_000_000));
    assertViolated();
  }

  @Test
  void detectsForbiddenInputThatWasApplied() {
    history.interfaces().forbiddenInputs().add(sample.processCount().inputId());
    assertViolated(Promise.INPUT_AT_MOST_ONCE);
  }

  @Test
  void detectsSubscriptionThatLosesRepeatsOrReordersEmits() {
    Receipt first = commitReceipt();
    Receipt second = commitReceipt();
    history.interfaces().subscriptions().put("other", List.of(first, second));
    assertViolated();
    for (List<Receipt> receipts :
        List.of(
            List.<Receipt>of(),
            List.of(first),
            List.of(second),
            List.of(second, first),
            List.of(first, second, second))) {
      history.interfaces().subscriptions().put("other", receipts);
      assertViolated(Promise.SAME_EMITS);
    }
  }

  @Test
  void detectsJournalWithMissingOrUncommittedRecords() {
    Receipt first = commitReceipt();
    Receipt second = commitReceipt();
    Receipt third = commitReceipt();
    List<JournalPage> pages = history.interfaces().journalPages();
    pages.add(new JournalPage(KEY, List.of(third, second, first), true));
    pages.add(new JournalPage(KEY, List.of(third, second), false));
    assertViolated();
    for (JournalPage page :
        List.of(
            new JournalPage(KEY, List.of(third, first), false),
            new JournalPage(KEY, List.of(third, second), true),
            new JournalPage(KEY, List.of(first, first), false),
            new JournalPage(
                KEY, List.of(new Receipt(KEY, third.invocation(), new Ledger(3, 99))), false),
            new JournalPage(
                KEY, List.of(new Receipt(KEY, third.invocation(), new Ledger(4, 99))), false))) {
      pages.set(0, page);
      assertViolated(Promise.COMMITTED_JOURNAL);
    }
  }

  private Receipt commitReceipt() {
    sample.processCount();
    return history.deliveries().getLast().receipt();
  }

  private Event sendMessage() {
    return sample.processEvent(sample.submitEvent(Operation.SEND, OTHER_KEY));
  }

  private Event startAsyncCall() {
    Event call = sample.submitEvent(Operation.CALL_ASYNC, 0);
    sample.attemptCall("async", call, 0, NO_RESULT, 13);
    return sample.processEvent(call);
  }

  private void assertViolated(Promise... promises) {
    assertThat(sample.findViolatedPromises())
        .containsExactlyInAnyOrderElementsOf(Arrays.stream(promises).map(Promise::name).toList());
  }
}
