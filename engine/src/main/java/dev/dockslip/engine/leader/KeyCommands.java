package dev.dockslip.engine.leader;

import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;

/** Carries out operators' commands on keys. They commit like any other write. */
final class KeyCommands {
  private final LeaderClock clock;
  private final KeyStore keys;
  private final RunQueue runQueue;
  private final InvocationRecorder recorder;
  private final DeadLetters deadLetters;

  KeyCommands(
      LeaderClock clock,
      KeyStore keys,
      RunQueue runQueue,
      InvocationRecorder recorder,
      DeadLetters deadLetters) {
    this.clock = clock;
    this.keys = keys;
    this.runQueue = runQueue;
    this.recorder = recorder;
    this.deadLetters = deadLetters;
  }

  void controlKey(KeyId keyId, Request.ControlKey request) {
    KeyRow row = keys.load(keyId);
    switch (request.action()) {
      case PAUSE -> pauseKey(row);
      case RETRY -> retryKey(row);
      case SKIP -> skipInvocation(row, request.invocationId());
      case REDRIVE -> redriveDeadLetter(row, request.invocationId());
      case DISCARD -> deadLetters.remove(keyId, request.invocationId());
    }
  }

  private void pauseKey(KeyRow row) {
    row.isSuspended = true;
    row.markOperatorPause();
    keys.save(row);
  }

  private void retryKey(KeyRow row) {
    if (row.expiredCallCount > 0) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "key " + row.id + " has a call past its deadline; resolve the call first");
    }
    if (row.hasOpenInvocation) {
      keys.putOpenInvocation(row, keys.getOpenInvocation(row).withFailureCount(0));
    }
    row.isSuspended = false;
    row.error = "";
    runQueue.cancelBackoff(row.id);
    keys.save(row);
  }

  private void skipInvocation(KeyRow row, long invocationId) {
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
              + " waits for a call that may have taken effect; it needs a result first");
    }
    Execution detachedRun = runQueue.removeDetachedRun(row.id);
    if (detachedRun != null) {
      detachedRun.abandon();
    }
    runQueue.cancelBackoff(row.id);
    row.isSuspended = false;
    recorder.recordFailure(
        row,
        invocation,
        Execution.Source.OPEN_INVOCATION,
        StoredRecord.SKIP_PREFIX + (row.error.isEmpty() ? "" : ": " + row.error));
  }

  private void redriveDeadLetter(KeyRow row, long invocationId) {
    Invocation invocation = deadLetters.remove(row.id, invocationId).toRedriven();
    keys.appendToInbox(
        row, new KeyStore.InboxItem(clock.getTimerTime(clock.getNanoTime()), invocation));
    keys.save(row);
  }
}
