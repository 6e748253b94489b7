package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** Prints a linearizable read of one key's timers. */
@Command(name = "timers", description = "Show a key's earliest 100 timers.")
final class KeyTimersCommand extends SingleKeyCommand {
  record Timer(String name, String dueTime) {}

  @Override
  void execute(DockslipClient client) {
    List<Timer> timers =
        client.getStateReader().readKey(keyType, key).join().timers().stream()
            .map(
                timer ->
                    new Timer(timer.name(), Instant.ofEpochMilli(timer.dueTimeMillis()).toString()))
            .toList();
    output.printResult(
        Map.of("timers", timers),
        OutputFormat.formatTable(
            List.of("DUE", "TIMER"),
            timers.stream().map(timer -> List.of(timer.dueTime(), timer.name())).toList()));
  }
}
