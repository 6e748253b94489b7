package dev.dockslip.engine.admin;

import dev.dockslip.engine.call.CallQueues;
import dev.dockslip.engine.call.CallResults;
import dev.dockslip.engine.call.Calls;
import dev.dockslip.engine.history.StoredRecord;
import dev.dockslip.engine.input.IdempotencyTable;
import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.InvocationRecorder;
import dev.dockslip.engine.invocation.JournaledCall;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.scheduler.RunnableKeys;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import dev.dockslip.protocol.message.Response.CommandResult;
import java.util.List;
import java.util.UUID;

/** Carries out operators' commands on keys. They commit like any other write. */
public final class KeyCommands {
  private final KeyStore keys;
  private final RunnableKeys runQueue;
  private final InvocationRecorder recorder;
  private final CallResults callResults;
  private final CallQueues callQueues;
  private final DeadLetters deadLetters;
  private final IdempotencyTable idempotencyKeys;

  public KeyCommands(
      KeyStore keys,
      RunnableKeys runQueue,
      InvocationRecorder recorder,
      Calls calls,
      DeadLetters deadLetters,
      IdempotencyTable idempotencyKeys) {
    this.keys = keys;
    this.runQueue = runQueue;
    this.recorder = recorder;
    callResults = calls.results();
    callQueues = calls.queues();
    this.deadLetters = deadLetters;
    this.idempotencyKeys = idempotencyKeys;
  }

  static long checkCommandId(long commandId) {
    if (commandId <= 0) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST, "commandId " + commandId + " is not positive");
    }
    return commandId;
  }

  public CommandResult controlKey(KeyId keyId, Request.ControlKey request) {
    checkCommandId(request.commandId());
    KeyRow row = keys.load(keyId);
    boolean isForLetter =
        request.action() == Request.KeyAction.REDRIVE
            || request.action() == Request.KeyAction.DISCARD;
    if (isForLetter && idempotencyKeys.hasLetterCommand(keyId, request.commandId())) {
      return CommandResult.APPLIED;
    }
    long version =
        isForLetter
            ? deadLetters.getVersion(keyId, request.invocationId())
            : idempotencyKeys.findLastCommandId(row);
    if (!isForLetter && version == request.commandId()) {
      return CommandResult.APPLIED;
    }
    if (version != request.expectedVersion()) {
      return new CommandResult(/* applied= */ false, version);
    }
    switch (request.action()) {
      case PAUSE -> pauseKey(row);
      case RETRY -> retryKey(row);
      case FORCE_RETRY -> forceRetry(row);
      case SKIP -> skipInvocation(row, request.invocationId(), /* abandonsCalls= */ false);
      case SKIP_AND_ABANDON_CALLS ->
          skipInvocation(row, request.invocationId(), /* abandonsCalls= */ true);
      case REDRIVE -> redriveDeadLetter(row, request.invocationId());
      case DISCARD -> deadLetters.remove(keyId, request.invocationId());
    }
    if (isForLetter) {
      idempotencyKeys.putLetterCommand(keyId, request.commandId());
    } else {
      idempotencyKeys.putLastCommandId(keyId, request.commandId());
    }
    return CommandResult.APPLIED;
  }

  /**
   * Resolves a call. That can resume the key, so it changes the key's version like any command. A
   * call is resolved once, so its id serves as the command's.
   */
  public void resolveCall(KeyId keyId, Request.ResolveCall request) {
    callResults.resolveCall(keyId, request, runQueue.isHeld(keyId));
    long callIdBits = UUID.fromString(request.callId()).getMostSignificantBits();
    idempotencyKeys.putLastCommandId(keyId, (callIdBits >>> 1) | 1);
  }

  private void pauseKey(KeyRow row) {
    row.isPausedUntilCommand = true;
    row.isPausedByOperator = true;
    keys.save(row);
  }

  private void retryKey(KeyRow row) {
    if (row.expiredCallCount > 0) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "key "
              + row.id
              + " has a call that is stopped or past its deadline; resolve the call first");
    }
    if (row.hasOpenInvocation) {
      Invocation invocation = keys.getOpenInvocation(row);
      recorder.allowRetry(row.id, invocation);
      keys.putOpenInvocation(row, invocation.withFailureCount(0));
    }
    row.isPausedUntilCommand = false;
    row.isPausedByOperator = false;
    row.error = "";
    runQueue.cancelBackoff(row.id);
    keys.save(row);
  }

  private void forceRetry(KeyRow row) {
    if (row.hasOpenInvocation && row.expiredCallCount == 0) {
      recorder.getCallIdGuard().forceInvocation(row.id, keys.getOpenInvocation(row).id());
    }
    retryKey(row);
  }

  private void skipInvocation(KeyRow row, long invocationId, boolean abandonsCalls) {
    Invocation invocation = row.hasOpenInvocation ? keys.getOpenInvocation(row) : null;
    if (invocation == null || invocation.id() != invocationId) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "invocation " + invocationId + " is not the open invocation of key " + row.id);
    }
    if (row.isWaitingForCall) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "invocation "
              + invocationId
              + " of key "
              + row.id
              + " waits for a call that may have taken effect; it needs a result first, so stop and resolve the call");
    }
    List<JournaledCall> calls = invocation.listCallsWithEffect();
    if (!abandonsCalls && !calls.isEmpty()) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "invocation %d of key %s is not skipped, because %s%s, and the key's state would not show that; retry the key, or compensate at the service and skip with --abandon-calls (abandon_calls=true over HTTP)"
              .formatted(
                  invocationId,
                  row.id,
                  calls.getFirst().describeEffect(),
                  calls.size() == 1 ? "" : " (1 of " + calls.size() + " such calls)"));
    }
    runQueue.cancelRun(row.id);
    if (!row.isPausedUntilCommand || row.isPausedByOperator) {
      // A failure that pauses the key has already chosen the version of the next run.
      invocation = invocation.withFailedVersion(invocation.pin().version());
    }
    String error = row.describeError();
    row.isPausedUntilCommand = false;
    row.isPausedByOperator = false;
    if (row.expiredCallCount > 0) {
      row.error = callResults.describeFirstUnresolvedCall(row);
    }
    recorder.recordFailure(
        row,
        invocation,
        Execution.Source.OPEN_INVOCATION,
        StoredRecord.SKIP_PREFIX + (error.isEmpty() ? "" : ": " + error));
  }

  private void redriveDeadLetter(KeyRow row, long invocationId) {
    Invocation letter = deadLetters.remove(row.id, invocationId);
    if (callQueues.repeatUnroutedCall(row.id, letter)) {
      return;
    }
    Invocation invocation = letter.withoutUnroutedCall().toRedriven();
    recorder.allowRetry(row.id, invocation);
    keys.appendUnqueuedInput(row, invocation);
    keys.save(row);
    recorder.reportRedriven(row.id, invocation);
  }
}
