package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;

/** Prints the number of a type's keys. */
@Command(name = "count", description = "Count the keys of a type.")
final class KeyCountCommand extends KeyQueryCommand {
  @Override
  void execute(DockslipClient client) {
    long count = client.getKeyReader().countKeys(createQuery()).join();
    output.printResult(Map.of("count", count), List.of(Long.toString(count)));
  }
}
