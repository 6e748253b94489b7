package dev.dockslip.server.cli;

import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints a line to standard error at intervals, until it is closed. */
final class ProgressReporter implements AutoCloseable {
  private static final long INTERVAL_SECONDS = 1;

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();

  ProgressReporter(OutputFormat output, Supplier<String> progress) {
    var _ =
        timer.scheduleWithFixedDelay(
            () -> output.printProgress(progress.get()),
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    timer.close();
  }
}
