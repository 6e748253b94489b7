package dev.dockslip.engine.call;

import dev.dockslip.api.Application;
import dev.dockslip.api.Codec;
import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.JournaledCall;
import dev.dockslip.engine.invocation.RunResult;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.invocation.VersionPin;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.key.KeyLogging;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.key.KeyStore;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.LeaderHost;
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

  /** The first format version with {@link Trigger.AsyncResult#unroutedRequest}. */
  private static final int UNROUTED_REQUEST_FORMAT_VERSION = 5;

  private final LeaderHost host;
  private final Journal journal;
  private final KeyStore keys;
  private final ServiceBindings services;

  CallResults(LeaderContext context, KeyStore keys) {
    host = context.host();
    this.journal = context.journal();
    this.keys = keys;
    services = context.services();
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

  /**
   * Records an operator's result of an unresolved call, or of the call whose unknown outcome has
   * paused the key. Any other call may still be sent, or has a result that a handler has acted on.
   *
   * @param isRunPending whether the key has a detached run or a backoff, as an operator's pause
   *     allows
   */
  public void resolveCall(KeyId keyId, Request.ResolveCall request, boolean isRunPending) {
    RequestException.validate(() -> Limits.checkPayload("the call's result", request.body()));
    AttemptResult.Definite result =
        new AttemptResult.Definite(request.refusalStatus(), request.body());
    KeyRow row = keys.load(keyId);
    byte[] rowKey = createExpiredKey(keyId, request.callId());
    byte[] value = journal.get(rowKey);
    if (value == null) {
      resolveUnknownOutcome(row, request.callId(), result, isRunPending);
      return;
    }

    StoredCall call = StoredCall.readFrom(new ByteReader(value));
    checkDecodable(call.request().service(), call.origin(), result);
    journal.removeBacklog(rowKey);
    row.expiredCallCount--;
    if (!isPausedByFailure(row) && !row.hasLostCalls()) {
      row.error = row.expiredCallCount == 0 ? "" : describeFirstUnresolvedCall(row);
    }
    deliverResult(row, call, result);
  }

  private void resolveUnknownOutcome(
      KeyRow row, String callId, AttemptResult.Definite result, boolean isRunPending) {
    Invocation invocation =
        isPausedByFailure(row) && !isRunPending ? keys.getOpenInvocation(row) : null;
    JournaledCall call = invocation == null ? null : invocation.findLastCall();
    if (invocation == null
        || call == null
        || !call.isOutcomeUnknown()
        || !call.request().callId().equals(callId)) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "key %s has no unresolved call %s that is past its deadline or stopped, or whose unknown outcome has paused the key; stop an open call first"
              .formatted(row.id, callId));
    }

    checkDecodable(
        call.request().service(),
        CallOrigin.UNKNOWN.withVersion(invocation.pin().version()),
        result);
    keys.putOpenInvocation(row, invocation.withLastCallResult(result).withFailureCount(0));
    row.isPausedUntilCommand = row.isPausedByOperator;
    if (!row.hasLostCalls()) {
      row.error = row.expiredCallCount == 0 ? "" : describeFirstUnresolvedCall(row);
    }
    keys.save(row);
  }

  /**
   * A journaled result never changes, so a response that the handler cannot read is refused. Only
   * the handler knows the type of a REST operation, which may be any JSON or empty.
   */
  private void checkDecodable(String service, CallOrigin origin, AttemptResult.Definite result) {
    Application.ServiceBinding binding = services.selectBinding(service, origin);
    if (binding == null
        || result.refusalStatus() != 0
        || (binding.isRest() && isJsonOrEmpty(result.body()))) {
      return;
    }
    try {
      var _ = binding.responseCodec().decode(result.body());
    } catch (Throwable failure) {
      throw new RequestException(
          ErrorCode.INVALID_REQUEST,
          "the response cannot be decoded by the codec of service '%s', and the call stays unresolved: %s"
              .formatted(service, RunResult.describeThrowable(failure)));
    }
  }

  private static boolean isJsonOrEmpty(byte[] body) {
    try {
      if (body.length > 0) {
        var _ = Codec.json(Object.class).decode(body);
      }
      return true;
    } catch (RuntimeException notJson) {
      return false;
    }
  }

  /** Returns whether {@code row.error} is that of a failed run, which outlasts unresolved calls. */
  private boolean isPausedByFailure(KeyRow row) {
    return row.isPausedUntilCommand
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
    if (!isPausedByFailure(row) && !row.hasLostCalls()) {
      row.error = error;
    }
    keys.save(row);
  }

  private void deliverResult(KeyRow row, StoredCall call, AttemptResult.Definite result) {
    CallRequest request = call.request();
    if (call.isAsync()) {
      boolean keepsRequest =
          result.hasFoundNoRoute()
              && host.getPlacement().formatVersion() >= UNROUTED_REQUEST_FORMAT_VERSION;
      Trigger trigger =
          new Trigger.AsyncResult(
              request.service(),
              call.mode() == StoredCall.Mode.LATE,
              request.name(),
              request.callId(),
              result.refusalStatus(),
              result.body(),
              call.traceContext(),
              /* needsHandler= */ call.mode() == StoredCall.Mode.ASYNC_WITH_HANDLER,
              keepsRequest ? request.body() : null);
      String version = call.origin().version();
      VersionPin pin =
          version.isEmpty() ? VersionPin.NONE : new VersionPin(version, call.origin().isReleased());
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
