package dev.dockslip.benchmarks.workload;

import dev.dockslip.api.Context;
import dev.dockslip.api.FiredTimer;
import dev.dockslip.api.KeyedHandler;
import java.time.Instant;

/** Sets a timer for the time in its event, and emits its key, a number, when the timer fires. */
public final class ReminderHandler implements KeyedHandler<Long> {
  @Override
  public void onEvent(Context context, Long dueTime) {
    context.timers().set("reminder", Instant.ofEpochMilli(dueTime));
  }

  @Override
  public void onTimer(Context context, FiredTimer timer) {
    context.emit(WorkloadApplication.FIRED_REMINDERS, Integer.valueOf(context.key()));
  }
}
