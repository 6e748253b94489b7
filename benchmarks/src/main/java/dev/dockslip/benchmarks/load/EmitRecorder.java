package dev.dockslip.benchmarks.load;

import java.time.Duration;

/** Records the arrival of checked emits, for their latency. Thread-safe. */
public interface EmitRecorder {
  /** Records the emit of the event with {@code sequence}. */
  void recordEmit(int sequence);

  /** Records the emit of the reminder that the event with {@code sequence} set. */
  void recordReminder(int sequence);

  /** Records the emit of a timer that was due {@code lateness} ago. */
  void recordFiring(Duration lateness);
}
