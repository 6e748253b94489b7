package dev.dockslip.verification.chaos.checker;

import dev.dockslip.client.Outcome.Status;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.Acknowledgement;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.History.Input;
import dev.dockslip.verification.chaos.history.History.Source;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Compares what producers were told with what was processed. */
final class InputCheckers {
  private record KeySource(int key, Source source) {
    static KeySource of(Input input) {
      return new KeySource(input.event().key(), input.source());
    }
  }

  private InputCheckers() {}

  /** An input that was reported as durable has been processed, with the reported status. */
  static void checkDurableAcknowledgement(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    BitSet consumedInputs = findConsumedInputs(index);
    for (Acknowledgement acknowledgement : history.acknowledgements()) {
      Event event = history.getEvent(acknowledgement.inputId());
      boolean fails = event.operation() == Operation.FAIL;
      if (acknowledgement.isDurable() && !consumedInputs.get(event.inputId())) {
        reporter.report("an acknowledged input is lost", acknowledgement, event);
      } else if (acknowledgement.status() == (fails ? Status.PROCESSED : Status.FAILED)) {
        reporter.report("the status contradicts the invocation", acknowledgement, event);
      }
    }
    for (int inputId : history.interfaces().publishedInputs()) {
      if (!consumedInputs.get(inputId)) {
        reporter.report("an input in Kafka is lost", history.getEvent(inputId));
      }
    }
  }

  /** An input is processed at most once, by its own key, and never if it was "not applied". */
  static void checkAtMostOnce(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    BitSet refusedInputs = new BitSet();
    history
        .acknowledgements()
        .forEach(acknowledgement -> refusedInputs.set(acknowledgement.inputId()));
    history.acknowledgements().stream()
        .filter(acknowledgement -> acknowledgement.status() != Status.NOT_APPLIED)
        .forEach(acknowledgement -> refusedInputs.clear(acknowledgement.inputId()));

    BitSet consumedInputs = new BitSet();
    for (int inputId : listConsumptions(history)) {
      if (consumedInputs.get(inputId)) {
        reporter.report("an input was processed twice", history.inputs().get(inputId));
      } else if (refusedInputs.get(inputId)) {
        reporter.report("an input was processed after NOT_APPLIED", history.inputs().get(inputId));
      }
      consumedInputs.set(inputId);
    }
    for (int inputId : history.interfaces().forbiddenInputs()) {
      if (consumedInputs.get(inputId)) {
        reporter.report(
            "an input with a used identity or an aborted transaction was processed",
            history.getEvent(inputId));
      }
    }
    for (Delivery delivery : history.deliveries()) {
      Event event = history.getEvent(delivery.getInvocation().inputId());
      if (delivery.getInvocation().trigger() != Trigger.MESSAGE
          && delivery.receipt().key() != event.key()) {
        reporter.report("an input reached another key", delivery, event);
      }
    }
  }

  /** A key processes a prefix of each source's inputs, in submission order. */
  static void checkOrder(HistoryIndex index, Reporter reporter) {
    BitSet consumedInputs = findConsumedInputs(index);
    Map<KeySource, Input> firstMissingInputs = new HashMap<>();
    Map<KeySource, Delivery> lastDeliveries = new HashMap<>();
    for (Input input : index.getHistory().inputs()) {
      KeySource keySource = KeySource.of(input);
      Delivery delivery = index.findDelivery(Trigger.EVENT, input.event().inputId());
      if (!consumedInputs.get(input.event().inputId())) {
        firstMissingInputs.putIfAbsent(keySource, input);
      } else if (firstMissingInputs.containsKey(keySource)) {
        reporter.report(
            "an input overtook one that was never processed",
            input,
            firstMissingInputs.get(keySource));
      } else if (delivery != null) {
        Delivery previous = lastDeliveries.put(keySource, delivery);
        if (previous != null && previous.getVersion() >= delivery.getVersion()) {
          reporter.report("an input overtook an earlier one", delivery, previous);
        }
      }
    }
  }

  /** A processed input's acknowledgement has the reply of the committed invocation. */
  static void checkReplies(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    for (Acknowledgement acknowledgement : history.acknowledgements()) {
      Delivery delivery = index.findDelivery(Trigger.EVENT, acknowledgement.inputId());
      Ledger reply = acknowledgement.reply();
      if (reply != null) {
        if (delivery == null || !reply.equals(delivery.receipt().ledger())) {
          reporter.report(
              "the reply is not that of the committed invocation", acknowledgement, delivery);
        }
      } else if (acknowledgement.status() == Status.PROCESSED
          && history.getEvent(acknowledgement.inputId()).expectsReply()) {
        reporter.report(
            "the reply is missing",
            acknowledgement,
            history.inputs().get(acknowledgement.inputId()));
      }
    }
  }

  /** Returns the input id of each event's receipt and of each dead letter. */
  private static int[] listConsumptions(History history) {
    IntStream processedInputIds =
        history.deliveries().parallelStream()
            .map(Delivery::getInvocation)
            .filter(invocation -> invocation.trigger() == Trigger.EVENT)
            .mapToInt(Invocation::inputId);
    return IntStream.concat(
            processedInputIds,
            history.deadLetters().stream().mapToInt(History.DeadLetterDelivery::inputId))
        .toArray();
  }

  private static BitSet findConsumedInputs(HistoryIndex index) {
    BitSet consumedInputs = new BitSet();
    Arrays.stream(listConsumptions(index.getHistory())).forEach(consumedInputs::set);
    return consumedInputs;
  }
}
