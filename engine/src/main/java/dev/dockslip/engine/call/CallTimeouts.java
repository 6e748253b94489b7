package dev.dockslip.engine.call;

import dev.dockslip.engine.invocation.Execution;
import dev.dockslip.engine.journal.KeyId;
import dev.dockslip.engine.journal.Table;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.LeaderContext;
import dev.dockslip.engine.processor.RequestException;
import dev.dockslip.engine.timer.TimeIndex;
import dev.dockslip.protocol.message.ErrorCode;
import dev.dockslip.protocol.message.Response;
import dev.dockslip.raft.Timeouts;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Ends the waits for calls that get no result: a handler's bounded wait, and an operator's wait for
 * the last attempt of a stopped call. Both times are stored, so any leader can end them.
 */
public final class CallTimeouts {
  private final LeaderContext context;
  private final LeaderClock clock;
  private final CallTable table;
  private final CallQueues queues;
  private final CallResults results;

  /** No earlier leader starts an attempt after this, because its lease has ended. */
  private final long leaseStartNanos;

  CallTimeouts(LeaderContext context, CallTable table, CallQueues queues, CallResults results) {
    this.context = context;
    this.clock = context.clock();
    this.table = table;
    this.queues = queues;
    this.results = results;
    leaseStartNanos = clock.getNanoTime() + Timeouts.MAX_LEASE_DELAY;
  }

  /**
   * Stops the attempts of a call, which becomes unresolved once none can be in flight. A definite
   * result that arrives before then is recorded as usual.
   */
  public Response.CallStopped stopCall(KeyId keyId, String callId) {
    if (!results.isUnresolved(keyId, callId)) {
      byte[] rowKey = table.findRowKey(keyId, callId);
      if (rowKey == null || !queues.isCommitted(rowKey)) {
        throw new RequestException(
            ErrorCode.CONFLICT,
            "key %s has no open call %s; a call that has got its result is in the key's journal"
                .formatted(keyId, callId));
      }
      stopAttempts(rowKey);
    }
    return new Response.CallStopped(results.isUnresolved(keyId, callId));
  }

  /** Returns the time of the next timeout, or {@link TimeIndex#NO_TIME}. */
  public long getFirstTime() {
    return table.getTimeouts().getFirstTime();
  }

  public boolean hasDueTimeout() {
    return getFirstTime() <= clock.getTime();
  }

  /** Handles the first timeout, which needs no handler run. Requires {@link #hasDueTimeout}. */
  public @Nullable Execution handleNextTimeout() {
    byte[] rowKey = table.getTimeouts().getFirstSuffix();
    StoredCall call = table.get(rowKey);

    if (call.waitEndTime() <= call.stopTime()) {
      table.replace(rowKey, results.addMissingVersion(call).toLate());
      results.recordWaitTimeout(call);
    } else if (!finishStop(rowKey, call)) {
      putStopTime(rowKey, call);
    }
    return null;
  }

  /** Like {@link #stopCall}, for a committed {@link Table#CALL} row. */
  public void stopAttempts(byte[] rowKey) {
    StoredCall call = table.get(rowKey);
    if (call.isStopped()) {
      finishStop(rowKey, call);
    } else {
      putStopTime(rowKey, call);
      queues.stopAttempts(rowKey, () -> finishStop(rowKey, call));
    }
  }

  /** Makes a stopped call unresolved, or returns false if an attempt can still be in flight. */
  private boolean finishStop(byte[] rowKey, StoredCall call) {
    Duration leaseAge = Duration.ofNanos(clock.getNanoTime() - leaseStartNanos);
    if (queues.isActive(rowKey)
        || (queues.isInherited(rowKey) && leaseAge.compareTo(getAttemptTimeout(call)) < 0)) {
      return false;
    }

    results.recordStop(table.remove(rowKey));
    return true;
  }

  private void putStopTime(byte[] rowKey, StoredCall call) {
    table.replace(rowKey, call.withStopTime(clock.computeEndTime(getAttemptTimeout(call))));
  }

  private Duration getAttemptTimeout(StoredCall call) {
    return context.services().getMaxTimeout(call.request().service(), call.origin());
  }
}
