package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.call.CallQueries;
import dev.dockslip.engine.journal.PartitionHeader;
import dev.dockslip.engine.key.KeyRow;
import dev.dockslip.engine.message.RecoveredSenders;
import dev.dockslip.engine.processor.LeaderClock;
import dev.dockslip.engine.processor.LeaderContext;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Deletes idle keys, through a reserved timer that each record postpones. Its firing runs no
 * handler, and the leader decides afterwards, so a replay needs to know nothing. See
 * journal/idle-expiry.md.
 */
public final class IdleExpiry {
  /** The timer's payload is the time from the key's last use to its due time, in milliseconds. */
  static final String TIMER_NAME = "@idle-timeout";

  private static final int RETRIES_PER_TIMEOUT = 8;

  private record Timeout(long millis, byte[] payload) {}

  private final LeaderClock clock;
  private final PartitionHeader header;
  private final CallQueries calls;
  private final RecoveredSenders senders;
  private final Map<String, Timeout> timeoutsByKeyType = new HashMap<>();

  public IdleExpiry(LeaderContext context, CallQueries calls, RecoveredSenders senders) {
    this.senders = senders;
    clock = context.clock();
    header = context.journal().getHeader();
    this.calls = calls;
    context
        .application()
        .keyTypes()
        .forEach(
            (name, binding) ->
                binding
                    .idleTimeout()
                    .map(Duration::toMillis)
                    .ifPresent(
                        millis ->
                            timeoutsByKeyType.put(
                                name, new Timeout(millis, encodeMillis(millis)))));
  }

  public void tick(long nowNanos) {
    if (!timeoutsByKeyType.isEmpty()) {
      senders.sendQueryIfDue(nowNanos);
    }
  }

  /** Before data format 4, the name was not reserved, so a handler may have set such a timer. */
  static boolean isIdleTimer(Trigger trigger) {
    return trigger instanceof Trigger.Timer timer
        && timer.name().equals(TIMER_NAME)
        && timer.payload().length > 0
        && !timer.isLegacy();
  }

  /** Deletes the key of a finished invocation, or restarts its timeout, within that record. */
  void updateKey(KeyRow row, Invocation invocation) {
    Timeout timeout =
        timeoutsByKeyType.isEmpty() ? null : timeoutsByKeyType.get(row.id.getKeyType());
    Trigger.Timer armedTimer = row.data.getTimer(TIMER_NAME);
    if (armedTimer != null && !isIdleTimer(armedTimer)) {
      return;
    }
    if (timeout == null || row.lastRecordIndex == 0) {
      // After a rollback, another version's timer would claim that the key has had no use since.
      if (armedTimer != null) {
        row.data.removeTimer(TIMER_NAME);
      }
      return;
    }
    // A redriven firing tells nothing about the uses since its failure.
    if (isIdleTimer(invocation.trigger()) && !invocation.redriven() && isUnused(row)) {
      expireKey(row, (Trigger.Timer) invocation.trigger(), timeout.millis());
    } else {
      long dueTime = clock.getTime() + clock.getUncertainty() + timeout.millis();
      row.data.setTimer(new Trigger.Timer(TIMER_NAME, dueTime, timeout.payload()));
    }
  }

  /**
   * Deletes the key once all input from before its deadline has run, or else checks again later.
   */
  private void expireKey(KeyRow row, Trigger.Timer timer, long timeoutMillis) {
    long lastUseTime = timer.dueTime() - Long.parseLong(new String(timer.payload(), UTF_8));
    // A deployment may have changed the timeout since the timer was set.
    long deadline = lastUseTime + timeoutMillis;
    // Until a loss is accepted, producers may still have to resend the key's lost inputs.
    if (timer.inputWatermark() >= deadline
        && !header.areCallsSuspended
        && !senders.mayHaveSuspendedMessages()) {
      row.data.clear();
      row.clearJournal();
    } else {
      long dueTime =
          Math.max(deadline, clock.getTime() + Math.ceilDiv(timeoutMillis, RETRIES_PER_TIMEOUT));
      row.data.setTimer(
          new Trigger.Timer(TIMER_NAME, dueTime, encodeMillis(dueTime - lastUseTime)));
    }
  }

  private static byte[] encodeMillis(long millis) {
    return Long.toString(millis).getBytes(UTF_8);
  }

  private boolean isUnused(KeyRow row) {
    return !row.isBusy()
        && row.data.getFirstDueTime() == KeyData.NO_DUE_TIME
        && !calls.hasQueuedCall(row.id);
  }
}
