package dev.dockslip.engine.invocation;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.engine.call.CallQueries;
import dev.dockslip.engine.key.KeyRow;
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
  /** The timer's payload is the timeout in milliseconds with which it was set. */
  static final String TIMER_NAME = "@idle-timeout";

  private record Timeout(long millis, byte[] payload) {}

  private final LeaderClock clock;
  private final CallQueries calls;
  private final Map<String, Timeout> timeoutsByKeyType = new HashMap<>();

  public IdleExpiry(LeaderContext context, CallQueries calls) {
    clock = context.clock();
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
                                name, new Timeout(millis, Long.toString(millis).getBytes(UTF_8)))));
  }

  /** Deletes the key of a finished invocation, or restarts its timeout, within that record. */
  void updateKey(KeyRow row, Trigger trigger) {
    Timeout timeout =
        timeoutsByKeyType.isEmpty() ? null : timeoutsByKeyType.get(row.id.getKeyType());
    if (timeout == null || row.lastRecordIndex == 0) {
      return;
    }
    long dueTime = clock.getTime() + clock.getUncertainty() + timeout.millis();
    if (trigger instanceof Trigger.Timer timer
        && timer.name().equals(TIMER_NAME)
        && isUnused(row)) {
      // A deployment may have raised the timeout since the timer was set.
      dueTime =
          timer.dueTime() - Long.parseLong(new String(timer.payload(), UTF_8)) + timeout.millis();
      if (dueTime <= timer.dueTime()) {
        row.data.clear();
        row.clearJournal();
        return;
      }
    }
    row.data.setTimer(new Trigger.Timer(TIMER_NAME, dueTime, timeout.payload()));
  }

  private boolean isUnused(KeyRow row) {
    return !row.isBusy()
        && row.data.getFirstDueTime() == KeyData.NO_DUE_TIME
        && !calls.hasQueuedCall(row.id);
  }
}
