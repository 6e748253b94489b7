package dev.dockslip.server.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.client.DockslipException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Sends one event to all keys of a type. */
@Command(
    name = "broadcast",
    description = "Send an event to every key of a type, exactly once. Run it again to resume.")
final class KeyBroadcastCommand extends AdminCommand {
  @Parameters(index = "0", paramLabel = "TYPE", description = "The key type.")
  String keyType = "";

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "Identifies the broadcast across runs.")
  String name = "";

  @Option(names = "--event", required = true, paramLabel = "JSON", description = "The event.")
  String event = "";

  @Override
  void execute(DockslipClient client) {
    AtomicLong progress = new AtomicLong();
    long count;
    try (var _ =
        new ProgressReporter(output, () -> "Sent the event to " + progress.get() + " keys")) {
      count =
          client
              .getAdmin()
              .broadcastPayload(keyType, name, event.getBytes(UTF_8), progress::set)
              .join();
    } catch (CompletionException exception) {
      if (exception.getCause() instanceof DockslipException failure
          && failure.getReason() == DockslipException.Reason.TIMEOUT) {
        throw new IllegalStateException(
            failure.getMessage() + "; the broadcast is incomplete, and the same command resumes it",
            exception);
      }
      throw exception;
    }
    output.printResult(
        Map.of("count", count),
        List.of(
            "Broadcast '%s' is complete; this run sent the event to %d keys"
                .formatted(name, count)));
  }
}
