package dev.dockslip.verification.chaos.load.operator;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.Admin;
import dev.dockslip.client.DockslipException;
import dev.dockslip.verification.chaos.application.RepairHandler;
import dev.dockslip.verification.chaos.application.RepairReceipt;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RepairHistory;
import dev.dockslip.verification.chaos.history.RepairHistory.Action;
import dev.dockslip.verification.chaos.history.RepairHistory.Answer;
import dev.dockslip.verification.chaos.history.RepairHistory.Command;
import dev.dockslip.verification.chaos.history.RunClock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends the commands for one key, and records their answers. */
final class KeyCommands {
  private static final String KEY_TYPE = RepairHandler.KEY_TYPE.name();
  private static final int REFUSAL_STATUS = 422;

  private final Admin admin;
  private final String key;
  private final RepairHistory history;
  private int resolutionCount;

  KeyCommands(Admin admin, String key, RepairHistory history) {
    this.admin = admin;
    this.key = key;
    this.history = history;
  }

  CompletableFuture<Answer> pauseKey() {
    return sendCommand(Action.PAUSE, "", "", () -> admin.pauseKey(KEY_TYPE, key));
  }

  CompletableFuture<Answer> retryKey() {
    return sendCommand(Action.RETRY, "", "", () -> admin.retryKey(KEY_TYPE, key));
  }

  CompletableFuture<Answer> skipInvocation(long invocationId) {
    return sendCommand(
        Action.SKIP,
        invocationId,
        "",
        () -> admin.skipInvocationAndAbandonCalls(KEY_TYPE, key, invocationId));
  }

  CompletableFuture<Answer> redriveDeadLetter(long invocationId) {
    return sendCommand(
        Action.REDRIVE,
        invocationId,
        "",
        () -> admin.redriveDeadLetter(KEY_TYPE, key, invocationId));
  }

  CompletableFuture<Answer> discardDeadLetter(long invocationId) {
    return sendCommand(
        Action.DISCARD,
        invocationId,
        "",
        () -> admin.discardDeadLetter(KEY_TYPE, key, invocationId));
  }

  /** Resolves {@code callId} with a body that no other resolution of this key has. */
  CompletableFuture<Answer> resolveCall(String callId, boolean isRefusal) {
    String body = "resolution-" + ++resolutionCount;
    byte[] bytes = body.getBytes(UTF_8);
    return isRefusal
        ? sendCommand(
            Action.RESOLVE,
            callId,
            RepairReceipt.formatRefusal(REFUSAL_STATUS, body),
            () -> admin.resolveCallAsRefused(KEY_TYPE, key, callId, REFUSAL_STATUS, bytes))
        : sendCommand(
            Action.RESOLVE, callId, body, () -> admin.resolveCall(KEY_TYPE, key, callId, bytes));
  }

  private CompletableFuture<Answer> sendCommand(
      Action action, Object target, String result, Supplier<CompletableFuture<Void>> request) {
    long startUs = RunClock.getTimeUs();
    return request
        .get()
        .handle(
            (_, failure) -> {
              Answer answer = classifyAnswer(failure);
              var interval = new Interval(startUs, RunClock.getTimeUs());
              history
                  .commands()
                  .add(new Command(action, target.toString(), result, interval, answer));
              return answer;
            });
  }

  /** A conflict's message says if an earlier attempt may have taken effect (docs/clients.md). */
  private static Answer classifyAnswer(@Nullable Throwable failure) {
    if (failure == null) {
      return Answer.SUCCEEDED;
    }
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof DockslipException exception
        && exception.getReason() == DockslipException.Reason.CONFLICT) {
      return String.valueOf(exception.getMessage()).contains("may have taken effect")
          ? Answer.UNKNOWN
          : Answer.REFUSED;
    }
    throw new CompletionException(failure);
  }
}
