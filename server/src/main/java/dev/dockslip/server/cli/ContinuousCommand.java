package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A command that runs until it fails or the process is told to terminate. */
public abstract class ContinuousCommand extends AdminCommand {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(8);

  /** Does the work, and returns soon after {@code stopRequest} completes. */
  protected abstract void runUntilStopped(
      DockslipClient client, CompletableFuture<Void> stopRequest);

  /** Prints {@code result} as one line of JSON, or else {@code line}. */
  protected final void printLine(Object result, String line) {
    output.printResult(result, List.of(line));
  }

  @Override
  final void execute(DockslipClient client) {
    CompletableFuture<Void> stopRequest = new CompletableFuture<>();
    CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    Runnable shutdownHook =
        () -> {
          stopRequest.complete(null);
          stopped.completeOnTimeout(false, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdownHook, "command-shutdown"));
    try {
      runUntilStopped(client, stopRequest);
    } finally {
      stopped.complete(true);
    }
  }
}
