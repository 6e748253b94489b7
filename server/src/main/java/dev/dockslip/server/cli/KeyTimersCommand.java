package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import dev.dockslip.protocol.message.Response;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** Prints a linearizable read of one key's timers. */
@Command(name = "timers", description = "Show a key's earliest 100 timers.")
final class KeyTimersCommand extends SingleKeyCommand {
  record Timer(String name, String dueTime) {}

  static List<Timer> convertTimers(Response.KeyState state) {
    return state.timers().stream()
        .map(
            timer ->
                new Timer(timer.name(), Instant.ofEpochMilli(timer.dueTimeMillis()).toString()))
        .toList();
  }

  @Override
  void execute(DockslipClient client) {
    List<Timer> timers = convertTimers(client.getStateReader().readKey(keyType, key).join());
    output.printResult(
        Map.of("timers", timers),
        OutputFormat.formatTable(
            List.of("DUE", "TIMER"),
            timers.stream().map(timer -> List.of(timer.dueTime(), timer.name())).toList()));
  }
}
