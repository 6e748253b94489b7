package dev.dockslip.server.cli;

import dev.dockslip.client.DockslipClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** The {@code output} commands. */
@Command(
    name = "output",
    description = "Manage the emits that outputs keep.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = OutputCommands.Discard.class)
final class OutputCommands {
  private OutputCommands() {}

  @Command(
      name = "discard",
      description = "Delete the emits of a current or removed output that has no subscription.")
  static final class Discard extends AdminCommand {
    @Parameters(paramLabel = "OUTPUT", description = "The output's name, or dead-letters.")
    String outputName = "";

    @Override
    void execute(DockslipClient client) {
      awaitDeletion(client.getAdmin().discardEmits(outputName), "emits of output " + outputName);
    }
  }
}
