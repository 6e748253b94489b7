package dev.dockslip.engine.leader;

import dev.dockslip.engine.invocation.CallRequest;
import dev.dockslip.engine.invocation.Invocation;
import dev.dockslip.engine.invocation.Trigger;
import dev.dockslip.engine.journal.Journal;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.spi.AttemptResult;
import dev.dockslip.protocol.ByteReader;
import dev.dockslip.protocol.ByteWriter;
import dev.dockslip.protocol.Limits;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Request;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the results of calls to their keys, and keeps expired calls for an operator. */
final class CallResults {
  private static final Logger LOGGER = LoggerFactory.getLogger(CallResults.class);
  private static final int MAX_LISTED_CALL_COUNT = 100;

  private final LeaderContext context;
  private final Journal journal;
  private final KeyStore keys;

  CallResults(LeaderContext context, KeyStore keys) {
    this.context = context;
    this.journal = context.journal();
    this.keys = keys;
  }

  /** Records a definite result, or the expiry of a call whose last result was ambiguous. */
  void recordResult(StoredCall call, AttemptResult result) {
    KeyRow row = keys.load(call.keyId());
    CallRequest request = call.request();
    switch (result) {
      case AttemptResult.Definite definite -> deliverResult(row, call, definite);
      case AttemptResult.Ambiguous ambiguous -> {
        String error =
            "call '%s' to service '%s' with id %s reached its deadline with an unknown outcome (%s), and must be resolved"
                .formatted(request.name(), request.service(), request.callId(), ambiguous.reason());
        journal.putBacklog(
            createExpiredKey(row.id, request.callId()), call.writeTo(new ByteWriter()));
        journal.afterCommit(
            () ->
                KeyLogging.addKey(LOGGER.atWarn(), call.keyId())
                    .log("Paused key {}: {}", call.keyId(), error));
        row.expiredCallCount++;
        row.error = error;
      }
    }
    keys.save(row);
  }

  /** Records an operator's result. Before the deadline, a node could still be sending the call. */
  void resolveCall(KeyId keyId, Request.ResolveCall request) {
    RequestException.validate(() -> Limits.checkPayload("the call's result", request.body()));
    byte[] key = createExpiredKey(keyId, request.callId());
    if (journal.get(key) == null) {
      throw new RequestException(
          ErrorCode.CONFLICT,
          "key "
              + keyId
              + " has no unresolved call "
              + request.callId()
              + " that is past its deadline");
    }
    StoredCall call = StoredCall.readFrom(new ByteReader(journal.removeBacklog(key)));
    KeyRow row = keys.load(keyId);
    row.expiredCallCount--;
    if (!row.isPaused()) {
      row.error = "";
    }
    deliverResult(row, call, new AttemptResult.Definite(request.refusalStatus(), request.body()));
    keys.save(row);
  }

  /** Returns the ids of the call that the key waits for and of its expired calls. */
  List<String> listOpenCallIds(KeyRow row) {
    Set<String> callIds = new LinkedHashSet<>();
    if (row.isWaitingForCall) {
      callIds.add(keys.getOpenInvocation(row).calls().getLast().request().callId());
    }
    if (row.expiredCallCount > 0) {
      byte[] prefix = Table.EXPIRED_CALL.startKey(row.id).toByteArray();
      journal.scan(
          prefix,
          prefix,
          (_, value) -> {
            callIds.add(StoredCall.readFrom(new ByteReader(value)).request().callId());
            return callIds.size() < MAX_LISTED_CALL_COUNT;
          });
    }
    return List.copyOf(callIds);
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
      long arrivalTime = context.clock().getTimerTime(context.clock().getNanoTime());
      keys.appendToInbox(
          row, new KeyStore.InboxItem(arrivalTime, Invocation.createUnstarted(trigger)));
    } else {
      keys.putOpenInvocation(
          row, keys.getOpenInvocation(row).withCallResult(request.callId(), result));
      row.isWaitingForCall = false;
    }
  }

  private static byte[] createExpiredKey(KeyId keyId, String callId) {
    return Table.EXPIRED_CALL.startKey(keyId).writeString(callId).toByteArray();
  }
}
