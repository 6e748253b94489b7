package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.CallRequest;
import dev.dockslip.verification.chaos.application.Event;
import dev.dockslip.verification.chaos.application.Invocation;
import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.Operation;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.History.CallAttempt;
import dev.dockslip.verification.chaos.history.History.Delivery;
import dev.dockslip.verification.chaos.history.HistoryIndex;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Compares the services' logs with the committed invocations. */
final class CallCheckers {
  /** One call of the application, whatever id the runtime gave it. */
  private record Call(int inputId, int callIndex) {
    static Call of(CallAttempt attempt) {
      return new Call(attempt.request().inputId(), attempt.request().callIndex());
    }
  }

  private CallCheckers() {}

  /** Each call has one id, and each id has one body. */
  static void checkStableIds(HistoryIndex index, Reporter reporter) {
    Map<Call, CallAttempt> firstAttemptsByCall = new HashMap<>();
    Map<String, CallAttempt> firstAttemptsById = new HashMap<>();
    for (CallAttempt attempt : index.getHistory().callAttempts()) {
      CallAttempt sameCall = firstAttemptsByCall.computeIfAbsent(Call.of(attempt), _ -> attempt);
      CallAttempt sameId = firstAttemptsById.computeIfAbsent(attempt.callId(), _ -> attempt);
      if (!attempt.callId().equals(sameCall.callId())) {
        reporter.report("a call has two ids", sameCall, attempt);
      } else if (!attempt.request().equals(sameId.request())) {
        reporter.report("an id has two bodies", sameId, attempt);
      }
    }
  }

  /** Every request came from an invocation that committed, with the same state and time. */
  static void checkCallsAreCommitted(HistoryIndex index, Reporter reporter) {
    for (CallAttempt attempt : index.getHistory().callAttempts()) {
      CallRequest request = attempt.request();
      boolean isFromTimer = index.getHistory().getEvent(request.inputId()).operation().setsTimer();
      Delivery delivery =
          index.findDelivery(isFromTimer ? Trigger.TIMER : Trigger.EVENT, request.inputId());
      if (delivery == null
          || request.nowMs() != delivery.getInvocation().nowMs()
          || !request
              .ledger()
              .append(delivery.getInvocation())
              .equals(delivery.receipt().ledger())) {
        reporter.report("a request matches no committed invocation", attempt, delivery);
      }
    }
  }

  /** Every committed call was executed, and handlers saw the service's result, once. */
  static void checkResults(HistoryIndex index, Reporter reporter) {
    History history = index.getHistory();
    Map<Call, Long> results = new HashMap<>();
    for (CallAttempt attempt : history.callAttempts()) {
      if (attempt.result() != Invocation.NO_RESULT) {
        results.putIfAbsent(Call.of(attempt), attempt.result());
      }
      CallRequest request = attempt.request();
      Long previousResult = results.get(new Call(request.inputId(), request.callIndex() - 1));
      if (request.callIndex() > 0 && !Objects.equals(previousResult, request.previousResult())) {
        reporter.report("a replay saw a result other than " + previousResult, attempt);
      }
    }
    BitSet completedAsyncCalls = new BitSet();
    for (Delivery delivery : history.deliveries()) {
      Invocation invocation = delivery.getInvocation();
      Event event = history.getEvent(invocation.inputId());
      int resultCount = countResults(invocation, event);
      Long result = results.get(new Call(event.inputId(), resultCount - 1));
      if (resultCount > 0 && !Objects.equals(result, invocation.result())) {
        reporter.report("a handler saw a result other than " + result, delivery);
      }
      if (invocation.trigger() == Trigger.CALL_RESULT) {
        if (completedAsyncCalls.get(event.inputId())) {
          reporter.report("an asynchronous call has two results", delivery);
        }
        completedAsyncCalls.set(event.inputId());
      } else if (event.operation() == Operation.CALL_ASYNC
          && index.findDelivery(Trigger.CALL_RESULT, event.inputId()) == null) {
        reporter.report("an asynchronous call has no result", delivery);
      }
    }
  }

  /** Returns the number of call results that {@code invocation} received. */
  private static int countResults(Invocation invocation, Event event) {
    return switch (invocation.trigger()) {
      case EVENT -> event.operation() == Operation.CALL ? event.operand() : 0;
      case TIMER -> event.service() == null ? 0 : 1;
      case CALL_RESULT -> 1;
      case MESSAGE -> 0;
    };
  }
}
