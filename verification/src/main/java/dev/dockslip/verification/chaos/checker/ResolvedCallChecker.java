package dev.dockslip.verification.chaos.checker;

import dev.dockslip.verification.chaos.application.Invocation.Trigger;
import dev.dockslip.verification.chaos.application.RepairEvent.Effect;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.application.RepairRequest;
import dev.dockslip.verification.chaos.checker.Violations.Reporter;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RepairHistory.CallAttempt;
import dev.dockslip.verification.chaos.history.RepairHistory.Command;
import dev.dockslip.verification.chaos.history.RepairHistory.DeadLetterEmit;
import dev.dockslip.verification.chaos.history.RepairHistory.Delivery;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the calls of a repaired key through retries, resolutions, skips and redrives. */
final class ResolvedCallChecker {
  private static final long WINDOW_US =
      RepairHandler.SERVICE_POLICY.idempotencyWindow().toMillis() * 1000;
  private static final long DEADLINE_US = WINDOW_US * 9 / 10;

  /** One call of the application, whatever id the runtime gave it. */
  private record Call(int inputId, int callIndex) {}

  private final RepairIndex index;
  private final RepairHistory history;
  private final Reporter reporter;
  private final Map<Call, String> idsByCall = new HashMap<>();
  private final Map<String, CallAttempt> firstAttemptsById = new HashMap<>();

  /** The id of the call for which the service or an operator gave each result. */
  private final Map<String, String> idsByResult = new HashMap<>();

  /** The result that a handler saw, or that a successful resolution set. */
  private final Map<String, String> journaledResultsById = new HashMap<>();

  private ResolvedCallChecker(RepairIndex index, Reporter reporter) {
    this.index = index;
    this.reporter = reporter;
    history = index.key();
  }

  /** A call keeps one id, body and result, and is resolved only after its deadline. */
  static void checkCalls(RepairIndex index, Reporter reporter) {
    var checker = new ResolvedCallChecker(index, reporter);
    RepairHistory history = index.key();
    history.commands().forEach(checker::addResolution);
    history.callAttempts().forEach(checker::checkAttempt);
    history.deliveries().forEach(delivery -> checker.checkReceipt(delivery.receipt()));
    checker.idsByCall.forEach(checker::checkResolutionTime);
    history.inputs().forEach(input -> checker.checkAsyncResult(input.event().inputId()));
  }

  private void addResolution(Command command) {
    if (command.action() == Action.RESOLVE && command.answer() != Answer.REFUSED) {
      idsByResult.put(command.result(), command.target());
      if (command.answer() == Answer.SUCCEEDED) {
        checkSameResult(command.target(), command.result(), command);
      }
    }
  }

  private void checkAttempt(CallAttempt attempt) {
    RepairRequest request = attempt.request();
    if (!attempt.response().isEmpty()) {
      idsByResult.put(attempt.response(), attempt.callId());
    }
    checkSameId(new Call(request.inputId(), request.callIndex()), attempt.callId(), attempt);
    CallAttempt first = firstAttemptsById.computeIfAbsent(attempt.callId(), _ -> attempt);
    if (!request.equals(first.request())) {
      reporter.report("an id has two bodies", first, attempt);
    }
    // A fault can hold a request that left in time (docs/guarantees.md).
    var window = new Interval(first.timeUs(), first.timeUs() + WINDOW_US);
    if (attempt.timeUs() > window.endUs() && index.run().isHealthyDuring(window)) {
      reporter.report("an attempt follows the idempotency window", first, attempt);
    }
    for (int callIndex = 0; callIndex < request.previousResults().size(); callIndex++) {
      String result = request.previousResults().get(callIndex);
      checkResult(new Call(request.inputId(), callIndex), result, attempt);
    }
    checkOrigin(attempt);
  }

  /** A request belongs to a commit. A synchronous one may instead be listed by a dead letter. */
  private void checkOrigin(CallAttempt attempt) {
    RepairRequest request = attempt.request();
    List<Delivery> commits = index.findDeliveries(Trigger.EVENT, request.inputId());
    List<DeadLetterEmit> letters = index.findDeadLetters(request.inputId());
    boolean hasOrigin =
        commits.isEmpty()
            ? request.callIndex() != RepairRequest.ASYNC_CALL_INDEX
                && !letters.isEmpty()
                && letters.getLast().callIds().contains(attempt.callId())
            : commits.getFirst().receipt().nowMs() == request.nowMs();
    if (!hasOrigin) {
      reporter.report("a request matches no commit or dead letter", attempt, commits, letters);
    }
  }

  private void checkReceipt(RepairReceipt receipt) {
    for (int resultIndex = 0; resultIndex < receipt.results().size(); resultIndex++) {
      int callIndex =
          receipt.trigger() == Trigger.CALL_RESULT ? RepairRequest.ASYNC_CALL_INDEX : resultIndex;
      String result = receipt.results().get(resultIndex);
      checkResult(new Call(receipt.inputId(), callIndex), result, receipt);
    }
  }

  private void checkResult(Call call, String result, Object evidence) {
    String callId = idsByResult.get(result);
    if (callId == null) {
      reporter.report("neither the service nor a resolution gave the result " + result, evidence);
    } else {
      checkSameId(call, callId, evidence);
      checkSameResult(callId, result, evidence);
    }
  }

  private void checkResolutionTime(Call call, String callId) {
    long submitUs = history.inputs().get(call.inputId()).interval().startUs();
    for (Command command : history.findSuccessfulCommands(Action.RESOLVE, callId)) {
      if (command.interval().endUs() + index.run().clockToleranceUs() < submitUs + DEADLINE_US) {
        reporter.report("a call was resolved before its deadline", command, submitUs);
      }
    }
  }

  private void checkAsyncResult(int inputId) {
    boolean hasCall =
        index.getEvent(inputId).effects().contains(Effect.CALL_ASYNC)
            && !index.findDeliveries(Trigger.EVENT, inputId).isEmpty();
    List<Delivery> results = index.findDeliveries(Trigger.CALL_RESULT, inputId);
    if (results.size() != (hasCall ? 1 : 0)) {
      reporter.report(
          "an input has " + results.size() + " asynchronous results", index.getEvent(inputId));
    }
  }

  private void checkSameId(Call call, String callId, Object evidence) {
    String expected = idsByCall.computeIfAbsent(call, _ -> callId);
    if (!callId.equals(expected)) {
      reporter.report("a call has the ids " + expected + " and " + callId, evidence);
    }
  }

  private void checkSameResult(String callId, String result, Object evidence) {
    String expected = journaledResultsById.computeIfAbsent(callId, _ -> result);
    if (!result.equals(expected)) {
      reporter.report("a call has the results " + expected + " and " + result, evidence);
    }
  }
}
