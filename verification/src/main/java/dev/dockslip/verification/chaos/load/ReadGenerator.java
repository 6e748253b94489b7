package dev.dockslip.verification.chaos.load;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.StateReader;
import dev.dockslip.verification.chaos.application.ChaosApplication;
import dev.dockslip.verification.chaos.application.Ledger;
import dev.dockslip.verification.chaos.history.History;
import dev.dockslip.verification.chaos.history.HistoryRecorder;
import dev.dockslip.verification.chaos.history.Interval;
import dev.dockslip.verification.chaos.history.RunClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntSupplier;

/** Reads keys at a fixed rate on its own thread. A read that fails promises nothing. */
public final class ReadGenerator implements AutoCloseable {
  private final AtomicLong pendingCount = new AtomicLong();
  private volatile boolean isClosed;

  /** Starts a read per {@code interval}, unless {@code maxPendingCount} reads have no response. */
  public ReadGenerator(
      DockslipClient client,
      IntSupplier keys,
      Duration interval,
      long maxPendingCount,
      HistoryRecorder recorder) {
    Thread.ofPlatform()
        .name("reader")
        .daemon()
        .start(
            () -> {
              while (!isClosed) {
                if (pendingCount.get() < maxPendingCount) {
                  readKey(client.getStateReader(), keys.getAsInt(), recorder);
                }
                RunClock.sleepFor(interval);
              }
            });
  }

  /** Starts no further reads. */
  @Override
  public void close() {
    isClosed = true;
  }

  private void readKey(StateReader reader, int key, HistoryRecorder recorder) {
    long startUs = RunClock.getTimeUs();
    pendingCount.incrementAndGet();
    var _ =
        reader
            .readValue(ChaosApplication.LEDGERS, Integer.toString(key), ChaosApplication.LEDGER)
            .thenAccept(
                ledger ->
                    recorder.recordRead(
                        new History.Read(
                            key,
                            new Interval(startUs, RunClock.getTimeUs()),
                            ledger.orElse(Ledger.EMPTY))))
            .whenComplete((_, _) -> pendingCount.decrementAndGet());
  }
}
