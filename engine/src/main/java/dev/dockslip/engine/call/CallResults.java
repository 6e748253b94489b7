package dev.dockslip.engine.call;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.invocation.VersionPin;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyLogging;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.engine.spi.Violation;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the results of calls to their keys, and keeps the <em>unresolved</em> calls, which have
 * expired or were stopped, for an operator.
 */
public final class CallResults {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallResults.class);
  private static final String STOP_CAUSE = "was stopped by an operator";
  private static final int MAX_REASON_LENGTH = 1024;

  private final Journal journal;
  private final KeyStore keys;

  CallResults(LeaderContext context, KeyStore keys) {
    this.journal = context.journal();
    this.keys = keys;
  }

  /** Records a definite result, or the expiry of a call whose last result was ambiguous. */
  void recordResult(StoredCall call, AttemptResult.CallOutcome result) {
    switch (result) {
      case AttemptResult.Definite definite ->
          deliverResult(keys.load(call.keyId()), call, definite);
      case AttemptResult.Ambiguous ambiguous ->
          addUnresolvedCall(call, "reached its deadline", ambiguous.reason());
      case AttemptResult.Violated(Violation violation) ->
          addUnresolvedCall(call, "was quarantined", violation.error().toString());
    }
  }

  /** Records that the last attempt of a stopped call has ended without a definite result. */
  void recordStop(StoredCall call) {
    addUnresolvedCall(call, STOP_CAUSE, call.attempts().lastError());
  }

  /** Lets the invocation that waits for {@code call} continue without its result. */
  void recordWaitTimeout(StoredCall call) {
    KeyRow row = keys.load(call.keyId());
    keys.putOpenInvocation(
        row, keys.getOpenInvocation(row).withWaitTimeout(call.request().callId()));
    row.isWaitingForCall = false;
    keys.save(row);
    keys.expediteKey(call.keyId());
  }

  /** Gives an awaited call whose row has no version the one that its invocation is pinned to. */
  StoredCall addMissingVersion(StoredCall call) {
    if (call.isAsync() || !call.origin().version().isEmpty()) {
      return call;
    }
    VersionPin pin = keys.getOpenInvocation(keys.load(call.keyId())).pin();
    return call.withOrigin(call.origin().withVersion(pin.version()));
  }

  /** Deletes one of the unresolved calls that {@code row} counts, without a result. */
  public StoredCall removeFirstUnresolvedCall(KeyRow row) {
    row.expiredCallCount--;
    return StoredCall.readFrom(new ByteReader(journal.removeBacklog(findFirstExpiredKey(row))));
  }

  private byte[] findFirstExpiredKey(KeyRow row) {
    byte[] prefix = Table.EXPIRED_CALL.startKey(row.id).toByteArray();
    List<byte[]> rowKeys = new ArrayList<>();
    journal.scan(
        prefix,
        prefix,
        (key, _) -> {
          rowKeys.add(key);
          return false;
        });
    return rowKeys.getFirst();
  }

  boolean isUnresolved(KeyId keyId, String callId) {
    return journal.get(createExpiredKey(keyId, callId)) != null;
  }

  /** Records an operator's result of an unresolved call. Any other call may still be sent. */
  public void resolveCall(KeyId keyId, Request.ResolveCall request) {
    RequestException.validate(() -> Limits.checkPayload("the call's result", request.body()));
    if (!isUnresolved(keyId, request.callId())) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "key %s has no unresolved call %s that is past its deadline or stopped; stop an open call first"
              .formatted(keyId, request.callId()));
    }

    StoredCall call =
        StoredCall.readFrom(
            new ByteReader(journal.removeBacklog(createExpiredKey(keyId, request.callId()))));
    KeyRow row = keys.load(keyId);
    row.expiredCallCount--;
    if (!isPausedByFailure(row)) {
      row.error = row.expiredCallCount == 0 ? "" : describeFirstUnresolvedCall(row);
    }
    deliverResult(row, call, new AttemptResult.Definite(request.refusalStatus(), request.body()));
  }

  /** Returns whether {@code row.error} is that of a failed run, which outlasts unresolved calls. */
  private boolean isPausedByFailure(KeyRow row) {
    return row.isSuspended
        && row.hasOpenInvocation
        && !row.isWaitingForCall
        && keys.getOpenInvocation(row).failureCount() > 0;
  }

  public String describeFirstUnresolvedCall(KeyRow row) {
    StoredCall call =
        StoredCall.readFrom(new ByteReader(journal.getExisting(findFirstExpiredKey(row))));
    return describeUnresolvedCall(
        call, call.isStopped() ? STOP_CAUSE : "has ended", call.attempts().lastError());
  }

  private static String describeUnresolvedCall(StoredCall call, String cause, String lastError) {
    String reason =
        lastError.isEmpty()
            ? "no failed attempt is recorded"
            : lastError.substring(0, Math.min(lastError.length(), MAX_REASON_LENGTH));
    return "%s %s with an unknown outcome (%s), and %s"
        .formatted(call.describe(), cause, reason, KeyRow.UNRESOLVED_CALL_SUFFIX);
  }

  private void addUnresolvedCall(StoredCall call, String cause, String lastError) {
    String error = describeUnresolvedCall(call, cause, lastError);
    KeyId keyId = call.keyId();
    journal.putBacklog(
        createExpiredKey(keyId, call.request().callId()), call.writeTo(new ByteWriter()), keyId);
    journal.afterCommit(
        () -> KeyLogging.addKey(LOGGER.atWarn(), keyId).log("Paused key {}: {}", keyId, error));

    KeyRow row = keys.load(keyId);
    row.expiredCallCount++;
    if (!isPausedByFailure(row)) {
      row.error = error;
    }
    keys.save(row);
  }

  private void deliverResult(KeyRow row, StoredCall call, AttemptResult.Definite result) {
    CallRequest request = call.request();
    if (call.isAsync()) {
      Trigger trigger =
          new Trigger.AsyncResult(
              request.name(),
              request.callId(),
              result.refusalStatus(),
              result.body(),
              call.traceContext());
      String version = call.origin().version();
      VersionPin pin =
          version.isEmpty() ? VersionPin.NONE : new VersionPin(version, /* isReleased= */ false);
      keys.appendUnqueuedInput(row, Invocation.createUnstarted(trigger, pin));
    } else {
      keys.putOpenInvocation(
          row, keys.getOpenInvocation(row).withCallResult(request.callId(), result));
      row.isWaitingForCall = false;
    }
    keys.save(row);
    keys.expediteKey(call.keyId());
  }

  static byte[] createExpiredKey(KeyId keyId, String callId) {
    return Table.EXPIRED_CALL.startKey(keyId).writeString(callId).toByteArray();
  }
}
