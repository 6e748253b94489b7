package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import picocli.CommandLine.Command;

/** The commands for partitions that have lost a majority of their replicas for good. */
final class RecoveryCommands {
  private RecoveryCommands() {}

  @Command(
      name = "enable-calls",
      description = "Let partitions make outside calls again after 'recover' or 'restore'.")
  static final class EnableCalls extends AdminCommand {
    @Override
    void execute(DockslipClient client) {
      awaitCommand(client.getAdmin().enableCalls(), "Calls are enabled on every partition");
    }
  }
}
