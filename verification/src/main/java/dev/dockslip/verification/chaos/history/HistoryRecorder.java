package dev.dockslip.verification.chaos.history;

import dev.dockslip.api.DeadLetter;
import dev.dockslip.api.Service;
import dev.dockslip.client.Emitted;
import dev.dockslip.client.Outcome;
import dev.dockslip.examples.freight.mock.AttemptLog;
import dev.dockslip.examples.freight.mock.ServiceName;
import dev.dockslip.verification.chaos.application.CallRequest;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Confirmation;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Receipt;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Input;
import dev.dockslip.verification.chaos.history.History.Source;
import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Collects a {@link History}, and tracks which effects are still to come. Thread-safe. */
public final class HistoryRecorder {
  private final PackedList<Input> inputs = new PackedList<>(HistoryFormats.createInputFormat());
  private final PackedList<Acknowledgement> acknowledgements =
      new PackedList<>(HistoryFormats.ACKNOWLEDGEMENT);
  private final PackedList<Delivery> deliveries = new PackedList<>(HistoryFormats.DELIVERY);
  private final PackedList<Integer> publishedInputs = new PackedList<>(HistoryFormats.INPUT_ID);
  private final Map<String, PackedList<Receipt>> subscriptions = new HashMap<>();

  /** The other observations. */
  private final History history;

  private final BitSet keys = new BitSet();
  private final BitSet acknowledgedInputs = new BitSet();
  private final BitSet unfinishedInputs = new BitSet();
  private final BitSet finishedInputs = new BitSet();
  private final BitSet armedTimers = new BitSet();
  private long pendingInvocationCount;
  private long durableCount;
  private int lastAcknowledgedKey;
  private final Map<String, Long> maxDeliveryLatenciesUs = new HashMap<>();

  public HistoryRecorder(long clockToleranceUs) {
    history = History.createEmpty(clockToleranceUs);
  }

  /** Records the event that {@code eventFactory} creates for the next input id. */
  public synchronized Event recordInput(
      IntFunction<Event> eventFactory, Source source, long submitUs) {
    Event event = eventFactory.apply(inputs.size());
    inputs.add(new Input(event, source, submitUs));
    keys.set(event.key());
    return event;
  }

  public void recordOutcome(Event event, Outcome outcome) {
    recordOutcome(event, outcome, Acknowledgement.NOT_BUFFERED);
  }

  /** Records the outcome of an event that a Java producer had taken by {@code bufferedUs}. */
  public void recordOutcome(Event event, Outcome outcome, long bufferedUs) {
    Ledger reply = outcome.decodeReply(ChaosApplication.REPLY_CODEC).orElse(null);
    synchronized (this) {
      acknowledgements.add(
          new Acknowledgement(
              event.inputId(), outcome.status(), bufferedUs, RunClock.getTimeUs(), reply));
      if (outcome.isDurable()) {
        durableCount++;
        acknowledgedInputs.set(event.inputId());
        lastAcknowledgedKey = event.key();
        unfinishedInputs.set(event.inputId());
      }
    }
  }

  public synchronized void recordDelivery(Receipt receipt, long invocationId) {
    long timeUs = RunClock.getTimeUs();
    deliveries.add(new Delivery(receipt, invocationId, timeUs));
    keys.set(receipt.key());
    Input input = inputs.get(receipt.invocation().inputId());
    Event event = input.event();
    switch (receipt.invocation().trigger()) {
      case EVENT -> {
        trackEffects(event);
        maxDeliveryLatenciesUs.merge(input.source().name(), timeUs - input.submitUs(), Math::max);
      }
      case TIMER -> armedTimers.clear(getTimerIndex(event));
      case CALL_RESULT, MESSAGE -> pendingInvocationCount--;
    }
  }

  public synchronized void recordDeadLetter(DeadLetter letter) {
    if (letter.keyType().equals(RepairHandler.KEY_TYPE.name())) {
      int inputId = RepairHandler.KEY_TYPE.eventCodec().decode(letter.payload()).inputId();
      getRepairHistory(letter.key())
          .deadLetters()
          .add(
              new RepairHistory.DeadLetterEmit(
                  inputId, letter.invocationId(), letter.callIds(), RunClock.getTimeUs()));
    } else {
      int inputId = ChaosApplication.LEDGERS.eventCodec().decode(letter.payload()).inputId();
      history.deadLetters().add(new History.DeadLetterDelivery(inputId, RunClock.getTimeUs()));
      finishedInputs.set(inputId);
    }
  }

  public synchronized void recordRead(History.Read read) {
    history.reads().add(read);
  }

  public synchronized void recordPublishedInput(Event event) {
    publishedInputs.add(event.inputId());
    unfinishedInputs.set(event.inputId());
  }

  public synchronized void recordForbiddenInput(Event event) {
    history.interfaces().forbiddenInputs().add(event.inputId());
  }

  public synchronized void recordSubscribedReceipts(String subscription, List<Receipt> receipts) {
    subscriptions
        .computeIfAbsent(subscription, _ -> new PackedList<>(HistoryFormats.RECEIPT))
        .addAll(receipts);
  }

  public synchronized void recordJournalPage(InterfaceHistory.JournalPage page) {
    history.interfaces().journalPages().add(page);
  }

  public synchronized void recordStalledResponse(Interval request) {
    history.interfaces().stalledResponses().add(request);
  }

  /** Returns the history of a repaired {@code key}, to which its observers append. */
  public synchronized RepairHistory getRepairHistory(String key) {
    return history.repairs().computeIfAbsent(key, _ -> RepairHistory.createEmpty());
  }

  public void recordRepairDelivery(Emitted<RepairReceipt> emit) {
    getRepairHistory(emit.key())
        .deliveries()
        .add(new RepairHistory.Delivery(emit.value(), emit.invocationId(), RunClock.getTimeUs()));
  }

  public synchronized void recordFinalState(int key, Ledger ledger) {
    history.finalStates().put(key, ledger);
  }

  public synchronized void recordFault(Interval interval) {
    history.faults().add(interval);
  }

  public synchronized void recordClockError(History.ClockError error) {
    history.clockErrors().add(error);
  }

  public synchronized void recordCatchUp(Interval interval) {
    history.catchUps().add(interval);
  }

  /** Records every request in the mock services' logs. */
  public synchronized void recordCallAttempts(Path logDirectory) throws IOException {
    for (ServiceName name : ServiceName.values()) {
      Service<CallRequest, Confirmation> service = ChaosApplication.getService(name);
      AttemptLog.forEachAttempt(
          logDirectory,
          name,
          attempt -> {
            long result =
                attempt.response().isEmpty()
                    ? Invocation.NO_RESULT
                    : attempt.decodeResponse(service).parseNumber();
            history
                .callAttempts()
                .add(
                    new History.CallAttempt(
                        attempt.id(),
                        attempt.decodeRequest(service),
                        result,
                        attempt.timeMs() * 1000));
          });
    }
  }

  public synchronized long getDurableCount() {
    return durableCount;
  }

  /** Counts the inputs below {@code endInputId} that have no durable acknowledgement. */
  public synchronized int countUnacknowledgedInputs(int endInputId) {
    return endInputId - acknowledgedInputs.get(0, endInputId).cardinality();
  }

  /** Returns the key of each acknowledged input of {@code load}, from {@code firstInputId} on. */
  public synchronized int[] listAcknowledgedKeys(String load, int firstInputId) {
    return IntStream.range(firstInputId, inputs.size())
        .filter(acknowledgedInputs::get)
        .mapToObj(inputs::get)
        .filter(input -> input.source().name().equals(load))
        .mapToInt(input -> input.event().key())
        .toArray();
  }

  public synchronized int getInputCount() {
    return inputs.size();
  }

  public synchronized Input getInput(int inputId) {
    return inputs.get(inputId);
  }

  public synchronized int getDeliveryCount() {
    return deliveries.size();
  }

  public synchronized int getLastAcknowledgedKey() {
    return lastAcknowledgedKey;
  }

  /** Returns whether a timer of {@code firstKey} or a higher key has yet to fire. */
  public synchronized boolean hasArmedTimer(int firstKey) {
    return armedTimers.length() > firstKey * Event.TIMER_COUNT;
  }

  /** Returns the longest time from input to receipt of {@code load} since the last call, if any. */
  public synchronized Optional<Long> takeMaxDeliveryLatencyUs(String load) {
    return Optional.ofNullable(maxDeliveryLatenciesUs.remove(load));
  }

  /** Returns the keys that have had an input or an invocation. */
  public synchronized int[] getKeys() {
    return keys.stream().toArray();
  }

  /** Returns the number of receipts and dead letters that must still arrive, as far as is known. */
  public synchronized long countPendingEffects() {
    unfinishedInputs.andNot(finishedInputs);
    return Math.max(0, pendingInvocationCount)
        + unfinishedInputs.cardinality()
        + armedTimers.cardinality();
  }

  public synchronized History copyHistory() {
    Map<String, List<Receipt>> subscriptionSnapshots = new TreeMap<>();
    subscriptions.forEach(
        (name, receipts) -> subscriptionSnapshots.put(name, receipts.createSnapshot()));
    return new History(
        inputs.createSnapshot(),
        acknowledgements.createSnapshot(),
        deliveries.createSnapshot(),
        List.copyOf(history.deadLetters()),
        List.copyOf(history.reads()),
        List.copyOf(history.callAttempts()),
        new HashMap<>(history.finalStates()),
        List.copyOf(history.faults()),
        List.copyOf(history.catchUps()),
        List.copyOf(history.clockErrors()),
        new InterfaceHistory(
            publishedInputs.createSnapshot(),
            List.copyOf(history.interfaces().forbiddenInputs()),
            subscriptionSnapshots,
            List.copyOf(history.interfaces().journalPages()),
            List.copyOf(history.interfaces().stalledResponses())),
        Map.copyOf(history.repairs()),
        history.clockToleranceUs());
  }

  private void trackEffects(Event event) {
    finishedInputs.set(event.inputId());
    switch (event.operation()) {
      case SET_TIMER, SET_TIMER_AT -> armedTimers.set(getTimerIndex(event));
      case CANCEL_TIMER -> armedTimers.clear(getTimerIndex(event));
      case CALL_ASYNC, SEND -> pendingInvocationCount++;
      default -> {}
    }
  }

  private static int getTimerIndex(Event event) {
    return event.key() * Event.TIMER_COUNT + event.operand();
  }
}
